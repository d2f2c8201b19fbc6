// Which routers own which addresses. Immutable, and independent of routes, so that it is rebuilt only
// when prefixes change.
#pragma once

#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/forward/range_index.hpp"

namespace plantain {

struct OwnedPrefix {
  IpPrefix prefix;
  RouterId owner{};

  auto operator<=>(const OwnedPrefix&) const = default;
};

// What a router may do with an address.
enum class AddressRight : std::uint8_t {
  kNone,
  kDeliver,  // It owns a prefix that holds the address,
  kSend,     // and the longest one, too.
};

class PrefixTable {
 public:
  // Names the claims on an address.
  enum class Match : std::uint32_t { kNone = ~0U };

  // In any order, those of `self` included. A prefix may have several owners.
  PrefixTable(std::vector<OwnedPrefix> prefixes, RouterId self);

  // The nearest reachable owner of the longest prefix that has one (the lowest id among equals), or kNone.
  RouterId egress_for(Match match, const RouteTable& routes) const;
  RouterId egress_for(const IpAddress& destination, const RouteTable& routes) const;
  // An owner of the longest prefix, whether or not it can be reached, or kNone.
  RouterId owner_of(const IpAddress& address) const;
  AddressRight right_to(const IpAddress& address) const;
  // Advertisements do not age, so a longer prefix bars a source only while its owner can be reached.
  bool may_send(const IpAddress& source, const RouteTable& routes) const;

  struct Admission {
    AddressRight source{};
    Match destination{};
  };
  // For up to kLookupBatch well-formed IP packets; much quicker than one by one when the table is large.
  void look_up(std::span<const MutableByteView> packets, Admission* results) const;

 private:
  // The claims on an address form a chain: the owners of its longest prefix, then those of each shorter one.
  struct Claim {
    Match next;
    RouterId owner;
    bool last_of_prefix;
  };

  template <typename Key>
  struct Family {
    RangeIndex<Key> matches;
    RangeIndex<Key> rights;  // Only as large as this router's own prefixes make it.
  };

  template <typename Key>
  Family<Key> index_family(const std::vector<OwnedPrefix>& sorted, IpFamily family);
  Match match_for(const IpAddress& address) const;

  __extension__ using Key6 = unsigned __int128;

  RouterId self_;
  std::vector<Claim> claims_;
  Family<std::uint32_t> v4_;
  Family<Key6> v6_;
};

}  // namespace plantain
