// Which routers own which addresses. Immutable, and independent of routes, so that it changes only when
// prefixes do. Copies are cheap.
#pragma once

#include <span>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/forward/prefix_owners.hpp"
#include "core/forward/prefix_trie.hpp"

namespace plantain {

struct OwnedPrefix {
  IpPrefix prefix;
  RouterId owner{};
  PrefixGroup group{};

  auto operator<=>(const OwnedPrefix&) const = default;
};

class PrefixTable {
 public:
  // In any order, those of `self` included. A prefix may have several owners.
  PrefixTable(const std::vector<OwnedPrefix>& prefixes, RouterId self);

  // Takes time in proportion to the change. A prefix that is added twice for one owner must be removed twice.
  PrefixTable changed(std::span<const OwnedPrefix> added, std::span<const OwnedPrefix> removed) const;
  struct Difference {
    std::vector<OwnedPrefix> added;
    std::vector<OwnedPrefix> removed;
  };
  // So does this, if the table was made from `before`.
  Difference since(const PrefixTable& before) const;
  PrefixTable with_owners(PrefixOwners owners) const;
  RouterId self() const { return self_; }
  const PrefixOwners& owners() const { return *owners_; }
  bool is_withholding(RouterId owner) const { return owners_->standing_of(owner).groups.withholding; }

  // The nearest reachable owner of the longest prefix that has one (the lowest id among equals), as far as
  // owners() allow, or kNone.
  RouterId egress_for(const IpAddress& destination, const RouteTable& routes) const;
  // For a packet whose egress the host has named (rule T12). With kNone it has not.
  RouterId egress_for(const IpAddress& destination, const RouteTable& routes, RouterId named) const;
  // Then it gets every packet that names it.
  bool is_sound(RouterId named, const RouteTable& routes) const;
  // An owner of the longest prefix, whether or not it can be reached, or kNone.
  RouterId owner_of(const IpAddress& address) const;
  // Whether it has a longest prefix, and `router` does not claim that, in whatever state.
  bool belongs_to_others(const IpAddress& address, RouterId router) const;
  // Whether any other router claims its longest prefix.
  bool has_another_owner(const IpAddress& address) const;
  // All that claim exactly this prefix, in whatever state, the highest id first.
  std::vector<RouterId> owners_of(const IpPrefix& prefix) const;
  // Whether this router has a prefix, of any length, that holds the address.
  bool owns(const IpAddress& address) const;

  struct Way {
    RouterId owner{};             // kNone: there is none.
    Cost cost = 0;                // Not clean if the route or the owner is a last resort.
    bool is_last_resort = false;  // The owner.
    bool is_awaited = false;      // There is none, but there will be.
    bool stands_in = false;       // A border has learnt it, for when BGP's choice fails.
  };
  // To the best owner of exactly this prefix, which is this router if that is one of them.
  Way way_to(const IpPrefix& prefix, const RouteTable& routes) const;

  struct Admission {
    bool owns_source = false;
    RouterId egress{};
  };
  // For up to kLookupBatch well-formed IP packets; much quicker than one by one when the table is large.
  void look_up(std::span<const MutableByteView> packets, const RouteTable& routes, Admission* results) const;
  struct Ownership {
    bool source;
    bool destination;
  };
  // The same for owns().
  void find_owned(std::span<const ByteView> packets, Ownership* results) const;

 private:
  template <typename Key>
  struct Family {
    PrefixTrie<Key> all;
    PrefixTrie<Key> own;  // Only as large as this router's own prefixes make it.
  };
  struct Selection;
  struct Choice;

  template <typename Key>
  void change_family(Family<Key>& family, std::span<const OwnedPrefix> added,
                     std::span<const OwnedPrefix> removed) const;
  template <typename Key>
  RouterId egress_by(const PrefixTrie<Key>& trie, Key key, const typename PrefixTrie<Key>::Claim* claim,
                     const RouteTable& routes) const;
  template <typename Key>
  Choice choose(const PrefixTrie<Key>& trie, const IpAddress& address,
                const typename PrefixTrie<Key>::Claim* claim, const RouteTable& routes) const;
  RouterId allow_for_newcomers(Choice choice, const IpAddress& address, const RouteTable& routes) const;
  template <typename Key>
  RouterId first_owner(const PrefixTrie<Key>& trie, const typename PrefixTrie<Key>::Claim* claim) const;
  template <typename Claim>
  Way way_by(const Claim* claim, const RouteTable& routes) const;
  bool can_reach(RouterId owner, const RouteTable& routes) const {
    return owner == self_ || reaches(routes, owner);
  }
  template <typename Key>
  void look_up_family(const Family<Key>& family, std::span<const MutableByteView> packets,
                      const Selection& selection, const RouteTable& routes, Admission* results) const;
  template <typename Key>
  void find_owned_in(const PrefixTrie<Key>& own, std::span<const ByteView> packets,
                     const Selection& selection, Ownership* results) const;
  template <typename Key>
  bool is_in_force(const PrefixTrie<Key>& own, const typename PrefixTrie<Key>::Claim* claim) const {
    return claim != nullptr && (owners_->is_ordinary(self_) || first_owner(own, claim) == self_);
  }
  // Calls `visit` with the address's family and key.
  template <typename Visit>
  auto in_family_of(const IpAddress& address, const Visit& visit) const;

  RouterId self_;
  Family<std::uint32_t> v4_;
  Family<Ipv6Key> v6_;
  std::shared_ptr<const PrefixOwners> owners_ = std::make_shared<PrefixOwners>();
};

}  // namespace plantain
