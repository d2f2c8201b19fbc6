#include "core/linkstate/urgency.hpp"

#include <algorithm>
#include <tuple>

#include "core/linkstate/goodbye.hpp"
#include "core/wire/port_labels.hpp"
#include "core/wire/prefix_groups.hpp"

namespace plantain {
namespace {

// The link as it counts, by rules T1 and T2, if `router` lists it so. Suspect differs from
// withdrawn: only a router that cannot be reached at all yields its prefixes to shorter ones (rule T5).
std::optional<AdvertLink> as_it_counts(RouterId router, std::optional<AdvertLink> link,
                                       const Lsdb& database) {
  const std::optional<AdvertLink> back = link ? database.listed_back(router, *link) : std::nullopt;
  if (!back) return std::nullopt;
  link->condition = std::max(link->condition, back->condition);
  if (database.lost().contains(router) || database.lost().contains(link->far_end.router))
    link->condition = LinkCondition::kSuspect;
  link->proof = {};
  return link;
}

bool is_open(const Advert& part) { return Generation::of(part).value_or(Generation{}).is_open; }

bool has_same_prefixes(const Advert& held, const Advert& advert) {
  return held.lists_the_same_as(advert) && group_of(held) == group_of(advert) &&
         (!is_open(held) || is_open(advert)) && decode_labels(held) == decode_labels(advert);
}

// Others go on dropping a router's packets for as long as it is said to be restarting (rule T10).
bool gives_up_on_a_restart(const Advert& held, const Advert& advert) {
  const std::vector<RouterId> still = restarting_in(advert);
  return std::ranges::any_of(restarting_in(held), [&](RouterId router) {
    for (const AdvertLink link : advert.links()) {
      if (router == link.far_end.router || router == advert.key().origin) return false;
    }
    return std::ranges::count(still, router) == 0;
  });
}

bool differs_beyond_links(const Advert& held, const Advert& advert) {
  for (const std::uint8_t type : {AdvertItem::kFeatures, AdvertItem::kStandby, AdvertItem::kLargestPacket}) {
    if (!std::ranges::equal(held.item(type), advert.item(type))) return true;
  }
  return held.mode() != advert.mode() || held.is_drained() != advert.is_drained() ||
         GroupStates::of(held) != GroupStates::of(advert) || held.is_retired() != advert.is_retired();
}

Effect::Kind kind_of(const std::optional<AdvertLink>& was, const std::optional<AdvertLink>& is) {
  using enum Effect::Kind;
  if (was && !is) return was->condition == LinkCondition::kSuspect ? kBurial : kFailure;
  return was && is->condition > std::max(was->condition, LinkCondition::kDrained) ? kFailure : kPlanned;
}

}  // namespace

Effect Effect::of(const Advert& advert, const Lsdb& database) {
  const AdvertKey key = advert.key();
  const Advert* held = database.find(key);
  if (held == nullptr) return {Kind::kOther};
  if (key.holds_prefixes()) return {has_same_prefixes(*held, advert) ? Kind::kNone : Kind::kOther};
  if (!key.holds_links()) return {held->says_the_same_as(advert) ? Kind::kNone : Kind::kLoads};
  if (differs_beyond_links(*held, advert) || gives_up_on_a_restart(*held, advert)) return {Kind::kOther};
  Effect effect;
  const auto compare = [&](std::optional<AdvertLink> was, std::optional<AdvertLink> is) {
    if (was == is) return;
    was = as_it_counts(key.origin, was, database);
    is = as_it_counts(key.origin, is, database);
    if (was == is) return;
    effect.kind = std::max(effect.kind, kind_of(was, is));
    effect.is_all_good &= is && (!was || (is->cost <= was->cost && is->condition <= was->condition));
    effect.ends.insert(effect.ends.end(), {key.origin, (was ? was : is)->far_end.router});
  };
  const AdvertLinks before = held->links();
  const AdvertLinks after = advert.links();
  for (const AdvertLink link : before) compare(link, after.find(link.port));
  for (const AdvertLink link : after) {
    if (!before.find(link.port)) compare(std::nullopt, link);
  }
  return effect;
}

Urgency Effect::urgency() const {
  if (kind == Kind::kNone) return Urgency::kAtNextBeat;
  return kind == Kind::kPlanned || kind == Kind::kLoads ? Urgency::kAtOnce : Urgency::kPressing;
}

void Neighborhood::forget(AdvertKey key) {
  if (!key.holds_links() || links_.erase(key.origin) == 0) return;
  bypassed_.clear();
  doubled_.clear();
}

void Neighborhood::forget_all() {
  links_.clear();
  bypassed_.clear();
  doubled_.clear();
}

const Neighborhood::Links& Neighborhood::links_of(RouterId router) {
  const auto [entry, is_new] = links_.try_emplace(router);
  for (std::uint16_t part = 0; is_new && part < kLinkParts; ++part) {
    const Advert* advert = database_.find({router, part});
    if (advert == nullptr) continue;
    Links& links = entry->second;
    if (part == 0) links.is_legacy = advert->mode() == Mode::kLegacy;
    links.has_last_resorts |= advert->is_drained() || !advert->item(AdvertItem::kStandby).empty();
    for (const AdvertLink link : advert->links()) {
      ++links.count;
      links.has_last_resorts |= link.condition == LinkCondition::kDrained;
      if (link.condition <= LinkCondition::kDrained && !database_.lost().contains(link.far_end.router))
        links.clean.push_back(link);
    }
  }
  return entry->second;
}

std::optional<std::uint32_t> Neighborhood::listed_cost(RouterId router, RouterId other) {
  for (const AdvertLink& link : links_of(router).clean) {
    if (link.far_end.router == other) return link.cost;
  }
  return std::nullopt;
}

bool Neighborhood::are_linked(RouterId a, RouterId b) { return listed_cost(a, b) && listed_cost(b, a); }

bool Neighborhood::can_do_without(RouterId stub, const Effect& effect) {
  if (effect.ends.empty() || !is_bypassed(stub)) return false;
  const Links& links = links_of(stub);
  return (links.is_legacy || effect.keeps_all_paths) && std::ranges::none_of(effect.ends, [&](RouterId end) {
           return end == stub || end == links.clean[0].far_end.router || end == links.clean[1].far_end.router;
         });
}

bool Neighborhood::keeps_all_paths(const Effect& effect) const {
  if (effect.kind != Effect::Kind::kPlanned || effect.ends.size() != 2) return false;
  Neighborhood afar(database_);  // This one would come to hold the whole network.
  return std::ranges::any_of(effect.ends, [&](RouterId end) {
    return afar.is_bypassed(end) && (effect.is_all_good || !afar.links_of(end).is_legacy);
  });
}

bool Neighborhood::is_doubled(RouterId a, RouterId b) {
  const auto [entry, is_new] = doubled_.try_emplace(std::minmax(a, b));
  if (is_new) entry->second = find_double(a, b);
  return entry->second;
}

bool Neighborhood::find_double(RouterId a, RouterId b) {
  constexpr std::uint64_t kMuchNearer = 4;
  constexpr std::uint64_t kUnlinked = UINT32_MAX;
  const auto cost = [this](RouterId x, RouterId y) -> std::uint64_t {
    return are_linked(x, y) ? listed_cost(x, y).value() + listed_cost(y, x).value() : kUnlinked;
  };
  const auto rank = [&](RouterId x, RouterId y) {
    return std::tuple(cost(x, y), std::min(x, y), std::max(x, y));
  };
  const std::uint64_t own = cost(a, b);
  if (own == kUnlinked) return false;
  const auto partners_of = [&](RouterId router) {
    std::vector<RouterId> partners;
    for (const AdvertLink& link : links_of(router).clean) {
      if (kMuchNearer * link.cost <= own) partners.push_back(link.far_end.router);
    }
    std::erase_if(partners,
                  [&](RouterId each) { return kMuchNearer * cost(router, each) > own || is_bypassed(each); });
    return partners;
  };
  const std::vector<RouterId> beside_b = partners_of(b);
  return std::ranges::any_of(partners_of(a), [&](RouterId x) {
    return std::ranges::any_of(beside_b, [&](RouterId y) { return rank(x, y) < rank(a, b); });
  });
}

bool Neighborhood::is_bypassed(RouterId stub) {
  const auto [entry, is_new] = bypassed_.try_emplace(stub);
  if (is_new) entry->second = find_bypass(stub);
  return entry->second;
}

bool Neighborhood::find_bypass(RouterId stub) {
  const Links& links = links_of(stub);
  if (links.count != 2 || links.clean.size() != 2) return false;
  const RouterId one = links.clean[0].far_end.router;
  const RouterId other = links.clean[1].far_end.router;
  for (const RouterId router : {stub, one, other}) {
    if (links_of(router).has_last_resorts) return false;
  }
  const auto passes_it_by = [&](RouterId from, RouterId to) {
    const auto direct = listed_cost(from, to);
    const auto in = listed_cost(from, stub);
    const auto out = listed_cost(stub, to);
    return direct && in && out && *direct < *in + *out;
  };
  return passes_it_by(one, other) && passes_it_by(other, one);
}

}  // namespace plantain
