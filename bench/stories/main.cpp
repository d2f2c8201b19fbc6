// Plays drawn stories and prints a line for each, so that two builds can be compared seed by seed:
//   stories ways|noisy|mesh FIRST_SEED COUNT [SECONDS_AFTER_THE_LAST_STEP]
// `ways` are those of tests/sim/load/drawn_stories.cpp. With a count of 0 it plays one story, with its log.
#include <fmt/format.h>

#include <algorithm>
#include <iostream>

#include "common/base/parallel.hpp"
#include "lab/sim/draws.hpp"
#include "sim/load/drawn_stories.hpp"

namespace plantain::sim {
namespace {

constexpr std::size_t kMeshDemands = 8;

// In Mbit/s, by link and side, on default routes.
std::vector<std::array<double, 2>> loads_of(const LoadStory& story, const std::vector<double>& traffic) {
  std::vector<std::array<double, 2>> loads(story.links.size());
  for (std::size_t demand = 0; demand < traffic.size(); ++demand) {
    const RouterIndex owner = story.demands[demand].owners[0];
    std::vector<double> distance(story.modes.size(), 1e9);
    std::vector<LinkIndex> next(story.modes.size());
    distance[owner] = 0;
    for (std::size_t round = 0; round < story.modes.size(); ++round) {
      for (LinkIndex index = 0; index < story.links.size(); ++index) {
        const LoadStory::Link& link = story.links[index];
        for (const auto& [from, to] : {std::pair(link.a, link.b), std::pair(link.b, link.a)}) {
          if (distance[to] + link.cost >= distance[from]) continue;
          distance[from] = distance[to] + link.cost;
          next[from] = index;
        }
      }
    }
    for (RouterIndex at = story.demands[demand].source; at != owner;) {
      const LoadStory::Link& link = story.links[next[at]];
      loads[next[at]][link.a == at ? 0 : 1] += kWireFactor * traffic[demand];
      at = link.a == at ? link.b : link.a;
    }
  }
  return loads;
}

// A ring with chords, whose eight demands share links. Default routes fill none past 70% at first. Nothing
// says that there is room after the faults, so these stories only compare designs. Surges are not judged.
LoadStory draw_mesh(std::uint64_t seed) {
  Random random(seed);
  const auto between = [&](double low, double high) { return low + (high - low) * random.fraction(); };
  LoadStory story{.seed = seed};
  const std::size_t routers = 8 + random.below(5);
  const double upgraded = one_of(random, {0.0, 0.3, 0.7});
  const double stated = one_of(random, {0.0, 0.6, 1.0, 1.0});
  const auto add_link = [&](std::size_t a, std::size_t b) {
    story.links.push_back({RouterIndex(a), RouterIndex(b % routers), 0, random.chance(stated),
                           std::uint32_t(100 + random.below(200)), one_of(random, {2ms, 2ms, 10ms, 40ms})});
  };
  for (std::size_t router = 0; router < routers; ++router) {
    story.modes.push_back(random.chance(upgraded) ? Mode::kMultipath : Mode::kLegacy);
    add_link(router, router + 1);
    if (random.chance(0.6)) add_link(router, router + 2 + random.below(routers - 3));
  }
  std::vector<double> traffic;
  while (traffic.size() < kMeshDemands) {
    const std::size_t source = random.below(routers);
    story.demands.push_back(
        {RouterIndex(source), {RouterIndex((source + 1 + random.below(routers - 1)) % routers)}});
    story.steps.push_back({0s, LoadStory::Offer{traffic.size(), between(1, 4)}});
    traffic.push_back(std::get<LoadStory::Offer>(story.steps.back().action).mbps);
  }
  auto loads = loads_of(story, traffic);
  std::vector<LinkIndex> used;
  for (LinkIndex index = 0; index < story.links.size(); ++index) {
    LoadStory::Link& link = story.links[index];
    if (loads[index][1] > loads[index][0]) std::swap(link.a, link.b);
    std::ranges::sort(loads[index], std::greater());
    link.mbps = std::max(loads[index][0] / between(0.25, 0.7), between(3, 15));
    if (loads[index][0] > 0) used.push_back(index);
  }
  Duration now{};
  std::vector<LinkIndex> struck;
  for (std::uint64_t left = 1 + random.below(4); left > 0; --left) {
    now += random.between(Duration(3s), Duration(6s));
    const LinkIndex index = pick(random, used);
    const LoadStory::Link& link = story.links[index];
    const std::uint64_t kind = random.below(8);
    if (kind < 3) {
      story.steps.push_back(
          {now, LoadStory::SetRate{index, std::max(1.0, loads[index][0] * between(0.3, 0.7))}});
      struck.push_back(index);
    } else if (kind < 5) {
      story.steps.push_back({now, LoadStory::SetLoss{index, one_of(random, {0.03, 0.4})}});
      struck.push_back(index);
    } else if (kind == 5 && !struck.empty()) {
      const LinkIndex mended = pick(random, struck);
      story.steps.push_back({now, LoadStory::SetRate{mended, story.links[mended].mbps}});
      story.steps.push_back({now, LoadStory::SetLoss{mended, 0}});
    } else {
      story.demands.push_back({link.a, {link.b}});
      const std::size_t surge = story.demands.size() - 1;
      story.steps.push_back({now, LoadStory::Offer{surge, std::min(link.mbps * between(1.3, 3), 30.0)}});
      if (random.chance(0.3)) continue;  // It lasts.
      now += random.between(Duration(1s), Duration(4s));
      story.steps.push_back({now, LoadStory::Offer{surge, 0}});
    }
  }
  return story;
}

// A spur at the owner, which the judged traffic never crosses, is overloaded in bursts until the end. A large
// network always has such a link somewhere.
void add_noise(LoadStory& story, Duration until) {
  Random random(story.seed, 1);
  const auto spur = static_cast<RouterIndex>(story.modes.size());
  story.modes.push_back(Mode::kLegacy);
  story.links.push_back({spur, 1, 3});
  story.demands.push_back({spur, {1}});
  bool is_on = false;
  for (Duration at = 500ms; at < until; at += random.between(Duration(700ms), Duration(2500ms))) {
    is_on = !is_on;
    story.steps.push_back(
        {at, LoadStory::Offer{story.demands.size() - 1, is_on ? 4 + 8 * random.fraction() : 0}});
  }
  std::ranges::stable_sort(story.steps, {}, &LoadStory::Step::at);
}

struct Tally {
  const StoryRecord& record;
  std::size_t judged;

  StoryRecord::Bin between(Duration from, Duration to) const {
    StoryRecord::Bin sum;
    for (std::size_t demand = 0; demand < judged; ++demand) {
      const auto& bins = record.demands[demand];
      for (auto bin = (from + StoryRecord::kBin - 1ns) / StoryRecord::kBin;
           bin < std::min(to / StoryRecord::kBin, std::ssize(bins)); ++bin) {
        sum.sent += bins[bin].sent;
        sum.delivered += bins[bin].delivered;
      }
    }
    return sum;
  }
  double lost(Duration from, Duration to) const {
    return between(from, to).sent - between(from, to).delivered;
  }
  double share(Duration from, Duration to) const {
    return lost(from, to) / std::max(between(from, to).sent, 1.0);
  }
};

// Seed; the shares lost 2 to 5 s, 5 to 10 s and from 10 s after the last step; packets lost and sent in all;
// seconds from the last step to the last loss; changes of cost.
std::string line_for(LoadStory story, std::string_view kind, Duration after, std::ostream* log) {
  const Duration last = story.steps.back().at;
  if (kind == "noisy") add_noise(story, last + after);
  const StoryRecord record = record_of(story, last + after - story.steps.back().at, log);
  const Tally tally{record, kind == "mesh" ? kMeshDemands : 1};
  Duration settled = last + after;
  while (settled > last && tally.lost(settled - 2 * StoryRecord::kBin, settled) == 0)
    settled -= StoryRecord::kBin;
  for (Duration at{}; log != nullptr && at < last + after; at += 500ms)
    *log << fmt::format("LOST {:.1f} s: {}\n", to_seconds(at), tally.lost(at, at + 500ms));
  return fmt::format("{} {:.5f} {:.5f} {:.5f} {} {} {:.1f} {}\n", story.seed,
                     tally.share(last + 2s, last + 5s), tally.share(last + 5s, last + 10s),
                     tally.share(last + 10s, last + after), tally.lost(0s, last + after),
                     tally.between(0s, last + after).sent, to_seconds(settled - last), record.cost_changes);
}

}  // namespace
}  // namespace plantain::sim

int main(int count, char** words) {
  using namespace plantain;
  using namespace plantain::sim;
  if (count < 4) return 2;
  const std::string_view kind = words[1];
  const auto draw = kind == "mesh" ? draw_mesh : draw_story_with_room;
  const std::uint64_t first = std::stoull(words[2]);
  const Duration after = 1s * (count > 4 ? std::stoi(words[4]) : 10);
  std::vector<std::string> lines(std::stoull(words[3]));
  if (lines.empty()) {
    std::cout << to_string(draw(first)) << '\n';
    std::cout << line_for(draw(first), kind, after, &std::cout);
  }
  in_parallel(usable_cores(), lines.size(), [&](unsigned /*worker*/, std::size_t index) {
    lines[index] = line_for(draw(first + index), kind, after, nullptr);
  });
  for (const std::string& line : lines) std::cout << line;
}
