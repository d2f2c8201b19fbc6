// Which routers own which addresses. Immutable, and independent of routes, so that it changes only when
// prefixes do. Copies are cheap.
#pragma once

#include <span>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/forward/prefix_trie.hpp"

namespace plantain {

struct OwnedPrefix {
  IpPrefix prefix;
  RouterId owner{};

  auto operator<=>(const OwnedPrefix&) const = default;
};

class PrefixTable {
 public:
  // In any order, those of `self` included. A prefix may have several owners.
  PrefixTable(const std::vector<OwnedPrefix>& prefixes, RouterId self);

  // Takes time in proportion to the change. A prefix that is added twice for one owner must be removed twice.
  PrefixTable changed(std::span<const OwnedPrefix> added, std::span<const OwnedPrefix> removed) const;
  // While a router withholds its prefixes, it owns none.
  PrefixTable with_withholding(RouterId owner, bool withholds) const;
  // Without it, an address whose egress would be this router has none.
  PrefixTable with_self_as_egress(bool allowed) const;
  bool has_self_as_egress() const { return own_egress_ == self_; }
  bool is_withholding(RouterId owner) const {
    return raw(owner) < withholding_.size() && withholding_[raw(owner)] != 0;
  }

  // The nearest reachable owner of the longest prefix that has one (the lowest id among equals), or kNone.
  RouterId egress_for(const IpAddress& destination, const RouteTable& routes) const;
  // An owner of the longest prefix, whether or not it can be reached, or kNone.
  RouterId owner_of(const IpAddress& address) const;
  // Whether this router has a prefix, of any length, that holds the address.
  bool owns(const IpAddress& address) const;

  struct Admission {
    bool owns_source = false;
    RouterId egress{};
  };
  // For up to kLookupBatch well-formed IP packets; much quicker than one by one when the table is large.
  void look_up(std::span<const MutableByteView> packets, const RouteTable& routes, Admission* results) const;

 private:
  template <typename Key>
  struct Family {
    PrefixTrie<Key> all;
    PrefixTrie<Key> own;  // Only as large as this router's own prefixes make it.
  };
  struct Selection;

  template <typename Key>
  void change_family(Family<Key>& family, std::span<const OwnedPrefix> added,
                     std::span<const OwnedPrefix> removed) const;
  template <typename Key>
  RouterId nearest_owner(const PrefixTrie<Key>& trie, const typename PrefixTrie<Key>::Claim* claim,
                         const RouteTable& routes) const;
  template <typename Key>
  void look_up_family(const Family<Key>& family, std::span<const MutableByteView> packets,
                      const Selection& selection, const RouteTable& routes, Admission* results) const;
  // Calls `visit` with the address's family and key.
  template <typename Visit>
  auto in_family_of(const IpAddress& address, const Visit& visit) const;

  RouterId self_;
  RouterId own_egress_ = self_;
  Family<std::uint32_t> v4_;
  Family<Ipv6Key> v6_;
  std::vector<std::uint8_t> withholding_;  // By router id.
};

}  // namespace plantain
