#include "core/forward/prefix_table.hpp"

#include <algorithm>
#include <array>

#include "core/forward/ip_packet.hpp"
#include "core/forward/prefix_keys.hpp"
#include "core/routing/graph.hpp"

namespace plantain {
namespace {

// Worse than any working route, and better than a suspect one.
constexpr Cost kLastResortPenalty = kSuspectPenalty / 2;

// From the last claim on a prefix back through its owners, and then through those of each shorter one.
template <typename Key>
auto claim_after(const PrefixTrie<Key>& trie, const typename PrefixTrie<Key>::Claim* claim) {
  return claim->is_first ? trie.find(claim->key, claim->length) : claim - 1;
}

// Those of the key's family, and of `only` unless that is kNone.
template <typename Key>
auto claims_of(std::span<const OwnedPrefix> prefixes, RouterId only) {
  typename PrefixTrie<Key>::Claims claims;
  for (const auto& [prefix, owner, group] : prefixes) {
    if (prefix.address.bits() != PrefixTrie<Key>::kBits || (only != RouterId::kNone && owner != only))
      continue;
    claims.push_back(
        {.key = key_of<Key>(prefix.address), .length = prefix.length, .group = raw(group), .owner = owner});
  }
  return claims;
}

}  // namespace

// The packets of a batch that are of one family.
struct PrefixTable::Selection {
  // IPv4's, then IPv6's.
  template <typename View>
  static std::array<Selection, 2> of(std::span<const View> packets) {
    std::array<Selection, 2> both;
    auto& [v4, v6] = both;
    for (std::size_t i = 0; i < packets.size(); ++i) {
      v4.indexes[v4.count] = v6.indexes[v6.count] = i;
      v4.count += is_ipv4(packets[i]);
      v6.count += !is_ipv4(packets[i]);
    }
    return both;
  }

  // The destination address follows the source in both kinds of header.
  template <typename View, typename Key>
  void read_keys(std::span<const View> packets, Key* sources, Key* destinations) const {
    for (std::size_t i = 0; i < count; ++i) {
      const std::uint8_t* addresses =
          &packets[indexes[i]][sizeof(Key) == 4 ? kIpv4SourceOffset : kIpv6SourceOffset];
      sources[i] = key_at<Key>(addresses);
      destinations[i] = key_at<Key>(addresses + sizeof(Key));
    }
  }

  std::array<std::uint8_t, kLookupBatch> indexes;
  std::size_t count = 0;
};

struct PrefixTable::Choice {
  RouterId owner{};
  std::uint8_t length = 0;
  Cost cost = kUnusable;
  bool is_awaited = false;  // There is no owner, but there will be.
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

PrefixTable::Difference PrefixTable::since(const PrefixTable& before) const {
  Difference difference;
  const auto list = [](const auto& claims, std::vector<OwnedPrefix>& prefixes) {
    for (const auto& claim : claims)
      prefixes.push_back({prefix_of(claim), claim.owner, PrefixGroup{claim.group}});
  };
  const auto compare = [&]<typename Trie>(const Trie& old, const Trie& now) {
    typename Trie::Claims added;
    typename Trie::Claims removed;
    now.compare(old, added, removed);
    list(added, difference.added);
    list(removed, difference.removed);
  };
  compare(before.v4_.all, v4_.all);
  compare(before.v6_.all, v6_.all);
  return difference;
}

PrefixTable PrefixTable::with_owners(PrefixOwners owners) const {
  PrefixTable next = *this;
  next.owners_ = std::make_shared<PrefixOwners>(std::move(owners));
  return next;
}

template <typename Key>
[[gnu::always_inline]] inline RouterId PrefixTable::egress_by(const PrefixTrie<Key>& trie, Key key,
                                                              const typename PrefixTrie<Key>::Claim* claim,
                                                              const RouteTable& routes) const {
  if (claim != nullptr && claim->is_first && claim->group != raw(PrefixGroup::kImpaired) &&
      owners_->is_ordinary(claim->owner) && owners_->is_settled() && can_reach(claim->owner, routes))
    return claim->owner;
  const IpAddress address = address_of(key);
  const Choice choice = choose(trie, address, claim, routes);
  return owners_->is_settled() ? choice.owner : allow_for_newcomers(choice, address, routes);
}

// Rule T5.
template <typename Key>
[[gnu::noinline]] PrefixTable::Choice PrefixTable::choose(const PrefixTrie<Key>& trie,
                                                          const IpAddress& address,
                                                          const typename PrefixTrie<Key>::Claim* claim,
                                                          const RouteTable& routes) const {
  using enum PrefixOwners::State;
  Choice sound;
  Choice impaired;
  bool is_awaited = false;
  for (; claim != nullptr; claim = claim_after(trie, claim)) {
    const RouterId owner = claim->owner;
    const auto state = owners_->state_of(owner, PrefixGroup{claim->group}, address, can_reach(owner, routes));
    if (state <= kImpaired) {
      const Cost distance = owner == self_ ? 0 : routes[raw(owner)].distance;
      const Choice choice{owner, claim->length, distance + (state == kLastResort ? kLastResortPenalty : 0)};
      Choice& best = state == kImpaired ? impaired : sound;
      if (choice.length >= best.length && choice.cost <= best.cost) best = choice;
    }
    is_awaited |= state == kAwaited;
    if (claim->is_first && (is_awaited || sound.owner != RouterId::kNone)) break;
  }
  const bool is_no_better = sound.owner == RouterId::kNone || (sound.length == 0 && impaired.length > 0);
  Choice choice = is_no_better ? impaired : sound;
  if (choice.owner == RouterId::kNone && is_awaited) choice = {.length = claim->length, .is_awaited = true};
  return choice;
}

// Rules T8 and T9. A newcomer takes nothing from the routers that were in use before it came. Of the others'
// packets it gets those for which it can have no shorter prefix, and it drops any that are not its own.
RouterId PrefixTable::allow_for_newcomers(Choice choice, const IpAddress& address,
                                          const RouteTable& routes) const {
  const Aggregates::Range anything{.longest = static_cast<std::uint8_t>(address.bits())};
  const bool is_claimed = choice.owner != RouterId::kNone;
  const Aggregates::Range* rival = nullptr;
  RouterId egress = choice.owner;
  std::uint8_t longest_known = choice.length;  // That its owner may have.
  for (const auto& [owner, aggregates] : owners_->newcomers) {
    const Aggregates::Range* range = aggregates ? aggregates->find(address) : &anything;
    if (range != nullptr && owner == choice.owner) longest_known = std::max(longest_known, range->longest);
    if (range == nullptr || owner == choice.owner) continue;
    if (is_claimed &&
        (range->longest <= choice.length || owners_->turn_of(choice.owner) < owners_->turn_of(owner)))
      continue;
    if (rival != nullptr || !aggregates || !can_reach(owner, routes)) return RouterId::kNone;
    rival = range;
    egress = owner;
  }
  if (rival != nullptr && longest_known >= rival->shortest && (is_claimed || choice.is_awaited))
    return RouterId::kNone;
  const bool is_waiting = owners_->start.is_waiting && !owners_->start.has_woken;
  const bool is_cold = owners_->start.is_cold;
  if (is_waiting && (egress == self_ || (is_cold && rival == nullptr && choice.length == 0)))
    return RouterId::kNone;
  return egress;
}

template <typename Key>
RouterId PrefixTable::first_owner(const PrefixTrie<Key>& trie,
                                  const typename PrefixTrie<Key>::Claim* claim) const {
  for (; claim != nullptr; claim = claim_after(trie, claim)) {
    const GroupStates& groups = owners_->standing_of(claim->owner).groups;
    if (!groups.withholding && !groups.withdrawn[claim->group]) return claim->owner;
  }
  return RouterId::kNone;
}

RouterId PrefixTable::egress_for(const IpAddress& destination, const RouteTable& routes) const {
  return in_family_of(destination, [&](const auto& family, auto key) {
    return egress_by(family.all, key, family.all.find(key), routes);
  });
}

bool PrefixTable::is_sound(RouterId named, const RouteTable& routes) const {
  return reaches(routes, named) && routes[raw(named)].distance < kSuspectPenalty &&
         owners_->is_ordinary(named);
}

// Rule T12. An owner of the same flooded prefix has said that it can stand in. A shorter prefix's owner may
// only discard the packet or send it upstream, so that is left until the named router is lost.
RouterId PrefixTable::egress_for(const IpAddress& destination, const RouteTable& routes,
                                 RouterId named) const {
  const RouterId flooded = egress_for(destination, routes);
  if (named == RouterId::kNone || named == self_) return flooded;
  const bool is_reachable = reaches(routes, named);
  const auto claimed = in_family_of(destination, [&](const auto& family, auto key) {
    const auto* claim = family.all.find(key);
    while (claim != nullptr && claim->owner != named) claim = claim->is_first ? nullptr : claim - 1;
    return claim != nullptr ? std::optional(std::pair(+claim->length, PrefixGroup{claim->group}))
                            : std::nullopt;
  });
  const PrefixOwners::Standing& standing = owners_->standing_of(named);
  if (standing.groups.withholding) return flooded;
  if (!is_reachable) {
    const PrefixOwners::Start& start = owners_->start;
    if (start.is_waiting && !start.has_woken) return RouterId::kNone;
    return claimed || !(standing.is_expected || start.is_waiting) ? flooded : RouterId::kNone;
  }
  if (!claimed) return named;
  // The host's route is then the installed one, which has yet to follow.
  if (const auto [length, group] = *claimed;
      length > 0 && owners_->state_of(named, group, destination, true) >= PrefixOwners::State::kImpaired)
    return flooded;
  const auto is_suspect = [&](RouterId router) {
    return router != self_ && (!reaches(routes, router) || routes[raw(router)].distance >= kSuspectPenalty);
  };
  return is_suspect(named) && !is_suspect(flooded) ? flooded : named;
}

// Among the owners of the claim's prefix alone.
template <typename Claim>
PrefixTable::Way PrefixTable::way_by(const Claim* claim, const RouteTable& routes) const {
  using enum PrefixOwners::State;
  Way best;
  for (; claim != nullptr; claim = claim->is_first ? nullptr : claim - 1) {
    const RouterId owner = claim->owner;
    const auto state = owners_->state_of(owner, PrefixGroup{claim->group}, address_of(+claim->key),
                                         can_reach(owner, routes));
    const bool stands_in = claim->group != raw(PrefixGroup::kConfigured) && owners_->borders.contains(owner);
    if (state == kAwaited && best.owner == RouterId::kNone)
      best = {.is_awaited = true, .stands_in = stands_in};
    if (state > kImpaired) continue;
    if (owner == self_) return {owner};
    const Cost cost = routes[raw(owner)].distance + (state == kActive ? 0 : kLastResortPenalty);
    if (best.owner == RouterId::kNone || cost <= best.cost)
      best = {owner, cost, state != kActive, false, stands_in};
  }
  return best;
}

PrefixTable::Way PrefixTable::way_to(const IpPrefix& prefix, const RouteTable& routes) const {
  return in_family_of(prefix.address, [&](const auto& family, auto key) {
    const auto* claim = family.all.find(key, prefix.length + 1);
    return claim != nullptr && claim->length == prefix.length ? way_by(claim, routes) : Way{};
  });
}

RouterId PrefixTable::owner_of(const IpAddress& address) const {
  return in_family_of(
      address, [&](const auto& family, auto key) { return first_owner(family.all, family.all.find(key)); });
}

bool PrefixTable::belongs_to_others(const IpAddress& address, RouterId router) const {
  return in_family_of(address, [&](const auto& family, auto key) {
    const auto* claim = family.all.find(key);
    if (claim == nullptr) return false;
    while (claim->owner != router && !claim->is_first) --claim;
    return claim->owner != router;
  });
}

bool PrefixTable::has_another_owner(const IpAddress& address) const {
  return in_family_of(address, [&](const auto& family, auto key) {
    const auto* claim = family.all.find(key);
    if (claim == nullptr) return false;
    while (claim->owner == self_ && !claim->is_first) --claim;
    return claim->owner != self_;
  });
}

std::vector<RouterId> PrefixTable::owners_of(const IpPrefix& prefix) const {
  return in_family_of(prefix.address, [&](const auto& family, auto key) {
    std::vector<RouterId> owners;
    for (const auto* claim = family.all.find(key, prefix.length + 1);
         claim != nullptr && claim->length == prefix.length; claim = claim->is_first ? nullptr : claim - 1)
      owners.push_back(RouterId{claim->owner});
    return owners;
  });
}

bool PrefixTable::owns(const IpAddress& address) const {
  return in_family_of(address, [this](const auto& family, auto key) {
    return owners_->is_ordinary(self_) ? family.own.covers(key)
                                       : first_owner(family.own, family.own.find(key)) == self_;
  });
}

template <typename Key>
void PrefixTable::look_up_family(const Family<Key>& family, std::span<const MutableByteView> packets,
                                 const Selection& selection, const RouteTable& routes,
                                 Admission* results) const {
  std::array<Key, kLookupBatch> sources;
  std::array<Key, kLookupBatch> destinations;
  selection.read_keys(packets, sources.data(), destinations.data());
  std::array<const typename PrefixTrie<Key>::Claim*, kLookupBatch> on_source;
  std::array<const typename PrefixTrie<Key>::Claim*, kLookupBatch> on_destination;
  family.all.find_all({destinations.data(), selection.count}, on_destination.data());
  for (std::size_t i = 0; i < selection.count; ++i) {
    if (on_destination[i] != nullptr) __builtin_prefetch(on_destination[i]);
  }
  family.own.find_all({sources.data(), selection.count}, on_source.data());
  for (std::size_t i = 0; i < selection.count; ++i) {
    results[selection.indexes[i]] = {is_in_force(family.own, on_source[i]),
                                     egress_by(family.all, destinations[i], on_destination[i], routes)};
  }
}

void PrefixTable::look_up(std::span<const MutableByteView> packets, const RouteTable& routes,
                          Admission* results) const {
  const auto [v4, v6] = Selection::of(packets);
  if (v4.count > 0) look_up_family(v4_, packets, v4, routes, results);
  if (v6.count > 0) look_up_family(v6_, packets, v6, routes, results);
}

template <typename Key>
void PrefixTable::find_owned_in(const PrefixTrie<Key>& own, std::span<const ByteView> packets,
                                const Selection& selection, Ownership* results) const {
  std::array<std::array<Key, kLookupBatch>, 2> keys;
  selection.read_keys(packets, keys[0].data(), keys[1].data());
  std::array<std::array<const typename PrefixTrie<Key>::Claim*, kLookupBatch>, 2> claims;
  for (const std::size_t end : {0, 1}) own.find_all({keys[end].data(), selection.count}, claims[end].data());
  for (std::size_t i = 0; i < selection.count; ++i)
    results[selection.indexes[i]] = {is_in_force(own, claims[0][i]), is_in_force(own, claims[1][i])};
}

void PrefixTable::find_owned(std::span<const ByteView> packets, Ownership* results) const {
  const auto [v4, v6] = Selection::of(packets);
  if (v4.count > 0) find_owned_in(v4_.own, packets, v4, results);
  if (v6.count > 0) find_owned_in(v6_.own, packets, v6, results);
}

}  // namespace plantain
