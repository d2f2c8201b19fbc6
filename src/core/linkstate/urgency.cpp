#include "core/linkstate/urgency.hpp"

#include <algorithm>

#include "core/wire/port_labels.hpp"
#include "core/wire/prefix_groups.hpp"

namespace plantain {
namespace {

// The link as it counts, by rules T1 and T2, if `router` lists it so. Suspect differs from
// withdrawn: only a router that cannot be reached at all yields its prefixes to shorter ones (rule T5).
std::optional<AdvertLink> as_it_counts(RouterId router, std::optional<AdvertLink> link,
                                       const Database& database) {
  const std::optional<AdvertLink> back = link ? database.listed_back(router, *link) : std::nullopt;
  if (!back) return std::nullopt;
  link->condition = std::max(link->condition, back->condition);
  return link;
}

bool is_open(const Advert& part) { return Generation::of(part).value_or(Generation{}).is_open; }

}  // namespace

bool changes_nothing(const Advert& advert, const Database& database) {
  const AdvertKey key = advert.key();
  const Advert* held = database.find(key);
  if (held == nullptr) return false;
  if (key.holds_prefixes()) {
    if (decode_labels(*held) != decode_labels(advert)) return false;
    return held->lists_the_same_as(advert) && group_of(*held) == group_of(advert) &&
           (!is_open(*held) || is_open(advert));
  }
  if (!key.holds_links()) return held->says_the_same_as(advert);
  if (held->mode() != advert.mode() || held->is_drained() != advert.is_drained() ||
      GroupStates::of(*held) != GroupStates::of(advert) || held->is_retired() != advert.is_retired())
    return false;
  for (const std::uint8_t type : {AdvertItem::kFeatures, AdvertItem::kStandby}) {
    if (!std::ranges::equal(held->item(type), advert.item(type))) return false;
  }
  for (const AdvertLinks links : {held->links(), advert.links()}) {
    for (const AdvertLink link : links) {
      const std::optional<AdvertLink> was = held->links().find(link.port);
      const std::optional<AdvertLink> is = advert.links().find(link.port);
      if (was != is && as_it_counts(key.origin, was, database) != as_it_counts(key.origin, is, database))
        return false;
    }
  }
  return true;
}

void Neighborhood::forget(AdvertKey key) {
  if (key.holds_links()) links_.erase(key.origin);
}

const Neighborhood::Links& Neighborhood::links_of(RouterId router) {
  const auto [entry, is_new] = links_.try_emplace(router);
  for (std::uint16_t part = 0; is_new && part < kLinkParts; ++part) {
    const Advert* advert = database_.find({router, part});
    if (advert == nullptr) continue;
    for (const AdvertLink link : advert->links()) {
      ++entry->second.count;
      if (link.condition <= LinkCondition::kDrained) entry->second.clean.push_back(link.far_end.router);
    }
  }
  return entry->second;
}

bool Neighborhood::lists(RouterId router, RouterId other) {
  const std::vector<RouterId>& clean = links_of(router).clean;
  return std::find(clean.begin(), clean.end(), other) != clean.end();
}

bool Neighborhood::are_linked(RouterId a, RouterId b) { return lists(a, b) && lists(b, a); }

}  // namespace plantain
