#include "daemon/history/prefix_tally.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kQuiet = 200ms;
constexpr std::size_t kMostPartsRead = 32;
constexpr std::size_t kMostNamed = 8;

std::vector<IpPrefix> sorted_prefixes(const Advert* part) {
  std::vector<IpPrefix> prefixes = part != nullptr ? part->content().prefixes : std::vector<IpPrefix>{};
  std::ranges::sort(prefixes);
  return prefixes;
}

}  // namespace

void PrefixTally::read(const Advert* held, const Advert& advert, Instant now) {
  if (held != nullptr ? held->lists_the_same_as(advert) : advert.lists_nothing()) return;
  Burst& burst = bursts_.try_emplace(advert.key().origin, Burst{{now}}).first->second;
  burst.last = now;
  burst.is_installed = false;
  burst.gained +=
      static_cast<int>(advert.prefix_count()) - static_cast<int>(held != nullptr ? held->prefix_count() : 0);
  if (++burst.parts > kMostPartsRead) return burst.balance.clear();
  const std::vector<IpPrefix> after = sorted_prefixes(&advert);
  std::vector<IpPrefix> changed;
  std::ranges::set_symmetric_difference(sorted_prefixes(held), after, std::back_inserter(changed));
  for (const IpPrefix& prefix : changed)
    burst.balance[prefix] += std::ranges::binary_search(after, prefix) ? 1 : -1;
}

void PrefixTally::note_installed(Instant now) {
  for (auto& [router, burst] : bursts_) {
    if (!std::exchange(burst.is_installed, true))
      burst.event.installed_after_ms = (now - burst.event.heard) / 1.0ms;
  }
}

void PrefixTally::Burst::add_events(RouterId router, std::vector<NetworkEvent>& events) const {
  const auto add = [&](std::optional<IpPrefix> prefix, std::int32_t count) {
    events.emplace_back(event).news = PrefixNews{router, prefix, count};
  };
  if (parts > kMostPartsRead) return add(std::nullopt, gained);
  for (const int sign : {-1, 1}) {
    std::vector<IpPrefix> prefixes;
    for (const auto& [prefix, count] : balance) {
      if (count * sign > 0) prefixes.push_back(prefix);
    }
    if (prefixes.size() > kMostNamed) {
      add(prefixes.front(), sign * static_cast<int>(prefixes.size()));
    } else {
      for (const IpPrefix& prefix : prefixes) add(prefix, sign);
    }
  }
}

std::vector<NetworkEvent> PrefixTally::take_finished(Instant now) {
  std::vector<NetworkEvent> events;
  absl::erase_if(bursts_, [&](const auto& entry) {
    const Burst& burst = entry.second;
    const bool is_over = now >= std::min(burst.last + kQuiet, burst.event.heard + kLongest);
    if (is_over) burst.add_events(entry.first, events);
    return is_over;
  });
  return events;
}

std::vector<NetworkEvent> PrefixTally::unfinished() const {
  std::vector<NetworkEvent> events;
  for (const auto& [router, burst] : bursts_) burst.add_events(router, events);
  return events;
}

}  // namespace plantain
