#include "linkstate/urgency.hpp"

#include <algorithm>

namespace plantain {
namespace {

const AdvertLink* find_link(const AdvertContent& content, PortNumber port) {
  const auto link = std::find_if(content.links.begin(), content.links.end(),
                                 [port](const AdvertLink& each) { return each.port == port; });
  return link == content.links.end() ? nullptr : &*link;
}

// The link as it counts, by rules T1 and T2, if `router` lists it so.
std::optional<AdvertLink> as_it_counts(RouterId router, const AdvertLink* link, const Database& database) {
  if (link == nullptr) return std::nullopt;
  const std::optional<AdvertLink> back = database.listed_back(router, *link);
  if (!back) return std::nullopt;
  return AdvertLink{link->port, link->far_end, link->cost, std::max(link->condition, back->condition)};
}

}  // namespace

bool changes_nothing(const Advert& advert, const Database& database) {
  const AdvertKey key = advert.key();
  const Advert* held = database.find(key);
  if (!key.holds_links() || held == nullptr) return false;
  const AdvertContent before = held->content();
  const AdvertContent after = advert.content();
  if (before.mode != after.mode || before.drained != after.drained) return false;
  const auto counts_the_same = [&](const AdvertLink& link) {
    const AdvertLink* was = find_link(before, link.port);
    const AdvertLink* is = find_link(after, link.port);
    return (was != nullptr && is != nullptr && *was == *is) ||
           as_it_counts(key.origin, was, database) == as_it_counts(key.origin, is, database);
  };
  return std::all_of(before.links.begin(), before.links.end(), counts_the_same) &&
         std::all_of(after.links.begin(), after.links.end(), counts_the_same);
}

void Neighborhood::forget(AdvertKey key) {
  if (key.holds_links()) links_.erase(key.origin);
}

const Neighborhood::Links& Neighborhood::links_of(RouterId router) {
  const auto [entry, is_new] = links_.try_emplace(router);
  for (std::uint16_t part = 0; is_new && part < kLinkParts; ++part) {
    const Advert* advert = database_.find({router, part});
    if (advert == nullptr) continue;
    for (const AdvertLink& link : advert->content().links) {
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
