#include "core/forward/prefix_table.hpp"

#include <algorithm>

#include "core/forward/ip_packet.hpp"

namespace plantain {
namespace {

template <typename Key>
Key key_at(const std::uint8_t* bytes) {
  if constexpr (sizeof(Key) == 4) {
    return __builtin_bswap32(load<std::uint32_t>(bytes));
  } else {
    return Key{__builtin_bswap64(load<std::uint64_t>(bytes))} << 64 |
           __builtin_bswap64(load<std::uint64_t>(bytes + 8));
  }
}

template <typename Key>
Key key_of(const IpAddress& address) {
  return key_at<Key>(address.bytes.data());
}

template <typename Key>
Key last_key_of(const IpPrefix& prefix) {
  const Key host_bits = prefix.length >= sizeof(Key) * 8 ? 0 : ~Key{0} >> prefix.length;
  return key_of<Key>(prefix.address) | host_bits;
}

// Collects ranges in rising order, and joins neighbours with one value.
template <typename Key>
struct RangeList {
  void start(Key key, std::uint32_t value) {
    if (!ranges.empty() && ranges.back().start == key) ranges.pop_back();
    if (ranges.empty() || ranges.back().value != value) ranges.push_back({key, value});
  }

  std::vector<typename RangeIndex<Key>::Range> ranges;
};

// The packets of a batch that are of one family.
struct Selection {
  std::array<std::uint8_t, kLookupBatch> indexes;
  std::size_t count = 0;
};

// The destination address follows the source in both kinds of header.
template <typename Key>
void look_up_family(const RangeIndex<Key>& rights, const RangeIndex<Key>& matches, std::size_t source_offset,
                    std::span<const MutableByteView> packets, const Selection& selection,
                    PrefixTable::Admission* results) {
  std::array<Key, kLookupBatch> sources;
  std::array<Key, kLookupBatch> destinations;
  for (std::size_t i = 0; i < selection.count; ++i) {
    const std::uint8_t* addresses = &packets[selection.indexes[i]][source_offset];
    sources[i] = key_at<Key>(addresses);
    destinations[i] = key_at<Key>(addresses + sizeof(Key));
  }
  std::array<std::uint32_t, kLookupBatch> right;
  std::array<std::uint32_t, kLookupBatch> match;
  rights.find_all({sources.data(), selection.count}, right.data());
  matches.find_all({destinations.data(), selection.count}, match.data());
  for (std::size_t i = 0; i < selection.count; ++i) {
    results[selection.indexes[i]] = {AddressRight(right[i]), PrefixTable::Match{match[i]}};
  }
}

}  // namespace

PrefixTable::PrefixTable(std::vector<OwnedPrefix> prefixes, RouterId self) : self_(self) {
  std::sort(prefixes.begin(), prefixes.end());
  claims_.resize(prefixes.size());
  v4_ = index_family<std::uint32_t>(prefixes, IpFamily::kV4);
  v6_ = index_family<Key6>(prefixes, IpFamily::kV6);
}

// In sorted order a prefix comes before those inside it, so a stack holds the ones that cover the present
// key.
template <typename Key>
PrefixTable::Family<Key> PrefixTable::index_family(const std::vector<OwnedPrefix>& sorted, IpFamily family) {
  struct Cover {
    Key last;
    Match match;
    AddressRight right;
  };
  std::vector<Cover> covers{{~Key{0}, Match::kNone, AddressRight::kNone}};
  RangeList<Key> matches;
  RangeList<Key> rights;
  const auto start_range = [&](Key start) {
    matches.start(start, raw(covers.back().match));
    rights.start(start, raw(covers.back().right));
  };
  const auto close_covers_before = [&](Key key) {
    while (covers.back().last < key) {
      const Key after = covers.back().last + 1;
      covers.pop_back();
      start_range(after);
    }
  };

  start_range(0);
  for (std::uint32_t first = 0, end = 0; first < sorted.size(); first = end) {
    const IpPrefix& prefix = sorted[first].prefix;
    while (end < sorted.size() && sorted[end].prefix == prefix) ++end;
    if (prefix.address.family != family) continue;
    close_covers_before(key_of<Key>(prefix.address));
    AddressRight right = std::min(covers.back().right, AddressRight::kDeliver);
    for (std::uint32_t claim = first; claim < end; ++claim) {
      const bool last = claim + 1 == end;
      claims_[claim] = {last ? covers.back().match : Match{claim + 1}, sorted[claim].owner, last};
      if (sorted[claim].owner == self_) right = AddressRight::kSend;
    }
    covers.push_back({last_key_of<Key>(prefix), Match{first}, right});
    start_range(key_of<Key>(prefix.address));
  }
  close_covers_before(~Key{0});
  return {RangeIndex<Key>(std::move(matches.ranges)), RangeIndex<Key>(std::move(rights.ranges))};
}

RouterId PrefixTable::egress_for(Match match, const RouteTable& routes) const {
  RouterId nearest = RouterId::kNone;
  while (match != Match::kNone) {
    const Claim& claim = claims_[raw(match)];
    if (claim.owner == self_) return self_;
    const std::size_t owner = raw(claim.owner);
    const bool reachable = owner < routes.size() && routes[owner].port != PortNumber::kNone;
    if (reachable && (nearest == RouterId::kNone || routes[owner].distance < routes[raw(nearest)].distance)) {
      nearest = claim.owner;
    }
    if (claim.last_of_prefix && nearest != RouterId::kNone) break;
    match = claim.next;
  }
  return nearest;
}

PrefixTable::Match PrefixTable::match_for(const IpAddress& address) const {
  return Match{address.family == IpFamily::kV4 ? v4_.matches.find(key_of<std::uint32_t>(address))
                                               : v6_.matches.find(key_of<Key6>(address))};
}

RouterId PrefixTable::egress_for(const IpAddress& destination, const RouteTable& routes) const {
  return egress_for(match_for(destination), routes);
}

RouterId PrefixTable::owner_of(const IpAddress& address) const {
  const Match match = match_for(address);
  return match == Match::kNone ? RouterId::kNone : claims_[raw(match)].owner;
}

AddressRight PrefixTable::right_to(const IpAddress& address) const {
  const bool v4 = address.family == IpFamily::kV4;
  return AddressRight(v4 ? v4_.rights.find(key_of<std::uint32_t>(address))
                         : v6_.rights.find(key_of<Key6>(address)));
}

bool PrefixTable::may_send(const IpAddress& source, const RouteTable& routes) const {
  return right_to(source) != AddressRight::kNone && egress_for(source, routes) == self_;
}

void PrefixTable::look_up(std::span<const MutableByteView> packets, Admission* results) const {
  Selection v4;
  Selection v6;
  for (std::size_t i = 0; i < packets.size(); ++i) {
    v4.indexes[v4.count] = v6.indexes[v6.count] = i;
    v4.count += is_ipv4(packets[i]);
    v6.count += !is_ipv4(packets[i]);
  }
  look_up_family(v4_.rights, v4_.matches, kIpv4SourceOffset, packets, v4, results);
  look_up_family(v6_.rights, v6_.matches, kIpv6SourceOffset, packets, v6, results);
  for (std::size_t i = 0; i < packets.size(); ++i) {
    if (results[i].destination != Match::kNone) __builtin_prefetch(&claims_[raw(results[i].destination)]);
  }
}

}  // namespace plantain
