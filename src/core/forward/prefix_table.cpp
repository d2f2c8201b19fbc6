#include "core/forward/prefix_table.hpp"

#include <array>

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

// Those of the key's family, and of `only` unless that is kNone.
template <typename Key>
auto claims_of(std::span<const OwnedPrefix> prefixes, RouterId only) {
  typename PrefixTrie<Key>::Claims claims;
  for (const auto& [prefix, owner] : prefixes) {
    if (prefix.address.bits() != PrefixTrie<Key>::kBits || (only != RouterId::kNone && owner != only))
      continue;
    claims.push_back({.key = key_of<Key>(prefix.address), .length = prefix.length, .owner = owner});
  }
  return claims;
}

}  // namespace

// The packets of a batch that are of one family.
struct PrefixTable::Selection {
  std::array<std::uint8_t, kLookupBatch> indexes;
  std::size_t count = 0;
};

template <typename Key>
void PrefixTable::change_family(Family<Key>& family, std::span<const OwnedPrefix> added,
                                std::span<const OwnedPrefix> removed) const {
  family.all =
      family.all.changed(claims_of<Key>(added, RouterId::kNone), claims_of<Key>(removed, RouterId::kNone));
  family.own = family.own.changed(claims_of<Key>(added, self_), claims_of<Key>(removed, self_));
}

template <typename Visit>
auto PrefixTable::in_family_of(const IpAddress& address, const Visit& visit) const {
  return address.family == IpFamily::kV4 ? visit(v4_, key_of<std::uint32_t>(address))
                                         : visit(v6_, key_of<Ipv6Key>(address));
}

PrefixTable::PrefixTable(const std::vector<OwnedPrefix>& prefixes, RouterId self) : self_(self) {
  *this = changed(prefixes, {});
}

PrefixTable PrefixTable::changed(std::span<const OwnedPrefix> added,
                                 std::span<const OwnedPrefix> removed) const {
  PrefixTable next = *this;
  change_family(next.v4_, added, removed);
  change_family(next.v6_, added, removed);
  return next;
}

PrefixTable PrefixTable::with_withholding(RouterId owner, bool withholds) const {
  PrefixTable next = *this;
  if (raw(owner) >= withholding_.size()) next.withholding_.resize(raw(owner) + 1);
  next.withholding_[raw(owner)] = withholds;
  return next;
}

PrefixTable PrefixTable::with_self_as_egress(bool allowed) const {
  PrefixTable next = *this;
  next.own_egress_ = allowed ? self_ : RouterId::kNone;
  return next;
}

// From the last claim on a prefix back through its owners, and then through those of each shorter one.
template <typename Key>
[[gnu::always_inline]] inline RouterId PrefixTable::nearest_owner(
    const PrefixTrie<Key>& trie, const typename PrefixTrie<Key>::Claim* claim,
    const RouteTable& routes) const {
  RouterId nearest = RouterId::kNone;
  while (claim != nullptr) {
    const RouterId owner = claim->owner;
    if (!is_withholding(owner)) {
      if (owner == self_) return own_egress_;
      if (reaches(routes, owner) &&
          (nearest == RouterId::kNone || routes[raw(owner)].distance <= routes[raw(nearest)].distance))
        nearest = owner;
    }
    if (claim->is_first && nearest != RouterId::kNone) break;
    claim = claim->is_first ? trie.find(claim->key, claim->length) : claim - 1;
  }
  return nearest;
}

RouterId PrefixTable::egress_for(const IpAddress& destination, const RouteTable& routes) const {
  return in_family_of(destination, [&](const auto& family, auto key) {
    return nearest_owner(family.all, family.all.find(key), routes);
  });
}

RouterId PrefixTable::owner_of(const IpAddress& address) const {
  return in_family_of(address, [&](const auto& family, auto key) {
    const auto* claim = family.all.find(key);
    return claim == nullptr || is_withholding(claim->owner) ? RouterId::kNone : RouterId{claim->owner};
  });
}

bool PrefixTable::owns(const IpAddress& address) const {
  return !is_withholding(self_) &&
         in_family_of(address, [](const auto& family, auto key) { return family.own.covers(key); });
}

// The destination address follows the source in both kinds of header.
template <typename Key>
void PrefixTable::look_up_family(const Family<Key>& family, std::span<const MutableByteView> packets,
                                 const Selection& selection, const RouteTable& routes,
                                 Admission* results) const {
  std::array<Key, kLookupBatch> sources;
  std::array<Key, kLookupBatch> destinations;
  for (std::size_t i = 0; i < selection.count; ++i) {
    const std::uint8_t* addresses =
        &packets[selection.indexes[i]][sizeof(Key) == 4 ? kIpv4SourceOffset : kIpv6SourceOffset];
    sources[i] = key_at<Key>(addresses);
    destinations[i] = key_at<Key>(addresses + sizeof(Key));
  }
  std::array<const typename PrefixTrie<Key>::Claim*, kLookupBatch> on_source;
  std::array<const typename PrefixTrie<Key>::Claim*, kLookupBatch> on_destination;
  family.all.find_all({destinations.data(), selection.count}, on_destination.data());
  for (std::size_t i = 0; i < selection.count; ++i) {
    if (on_destination[i] != nullptr) __builtin_prefetch(on_destination[i]);
  }
  family.own.find_all({sources.data(), selection.count}, on_source.data());
  for (std::size_t i = 0; i < selection.count; ++i) {
    results[selection.indexes[i]] = {on_source[i] != nullptr && !is_withholding(self_),
                                     nearest_owner(family.all, on_destination[i], routes)};
  }
}

void PrefixTable::look_up(std::span<const MutableByteView> packets, const RouteTable& routes,
                          Admission* results) const {
  Selection v4;
  Selection v6;
  for (std::size_t i = 0; i < packets.size(); ++i) {
    v4.indexes[v4.count] = v6.indexes[v6.count] = i;
    v4.count += is_ipv4(packets[i]);
    v6.count += !is_ipv4(packets[i]);
  }
  look_up_family(v4_, packets, v4, routes, results);
  look_up_family(v6_, packets, v6, routes, results);
}

}  // namespace plantain
