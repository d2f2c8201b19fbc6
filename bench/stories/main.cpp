// Plays drawn stories and prints a line for each, so that two builds can be compared seed by seed.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>

#include "common/base/parallel.hpp"
#include "sim/load/drawn_stories.hpp"
#include "stories/kinds.hpp"

namespace plantain::sim {
namespace {

// TCP that gets less of its access link's rate has lost the difference.
constexpr double kOwedToTransfers = 0.75;
constexpr double kPacketsPerMegabit = 125;
// Seeds that differ by a multiple of this give one story with other timings.
constexpr std::uint64_t kRedraw = 1'000'000'000;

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

LoadStory draw(std::string_view kind, std::uint64_t seed) {
  if (kind == "mesh") return draw_mesh(seed);
  if (kind == "harsh") return draw_harsh_story(seed);
  if (kind == "ways" || kind == "noisy") return draw_story_with_room(seed);
  LoadStory story = draw_wide_story(seed);
  for (std::uint64_t again = 1; kind == "tcp" && story.demands[0].owners.size() > 1; ++again)
    story = draw_wide_story(seed + (again << 32U));
  return story;
}

void judge_as_first_demand(StoryRecord& record, const Transfer& transfer, double mbps) {
  const std::vector<double>& got = record.transfers.back();
  std::vector<StoryRecord::Bin>& bins = record.demands[0];
  const double owed = kOwedToTransfers * mbps;
  const double packets = kPacketsPerMegabit * to_seconds(StoryRecord::kBin);
  for (std::size_t bin = (transfer.from + 1s) / StoryRecord::kBin; bin < bins.size(); ++bin) {
    const std::size_t second = bin * StoryRecord::kBin / 1s;
    if (second >= got.size() || 1s * (second + 1) > transfer.to) break;
    bins[bin] = {packets * owed, packets * std::min(got[second], owed)};
  }
}

// Seed; the shares lost 2 to 5 s, 5 to 10 s and from 10 s after the last step; packets lost and sent in all;
// seconds from the last step to the last loss; changes of cost.
std::string line_for(std::string_view kind, std::uint64_t seed, Duration after, std::ostream* log) {
  LoadStory story = draw(kind, seed % kRedraw);
  story.seed = seed;
  const Duration last = story.steps.back().at;
  if (kind == "noisy") add_noise(story, last + after);
  const double transfer_mbps = kind == "tcp" ? turn_into_transfer(story, last + after) : 0;
  if (log != nullptr) *log << to_string(story) << '\n';
  StoryRecord record = record_of(story, last + after - story.steps.back().at, log);
  if (kind == "tcp") judge_as_first_demand(record, story.transfers.back(), transfer_mbps);
  const Tally tally{record, kind == "mesh" ? kMeshDemands : 1};
  Duration settled = last + after;
  while (settled > last && tally.lost(settled - 2 * StoryRecord::kBin, settled) == 0)
    settled -= StoryRecord::kBin;
  for (Duration at{}; log != nullptr && at < last + after; at += 500ms)
    *log << fmt::format("LOST {:.1f} s: {:.0f}\n", to_seconds(at), tally.lost(at, at + 500ms));
  return fmt::format("{} {:.5f} {:.5f} {:.5f} {:.0f} {:.0f} {:.1f} {}\n", seed,
                     tally.share(last + 2s, last + 5s), tally.share(last + 5s, last + 10s),
                     tally.share(last + 10s, last + after), tally.lost(0s, last + after),
                     tally.between(0s, last + after).sent, to_seconds(settled - last), record.cost_changes);
}

int run(int argc, char** argv) {
  std::string kind;
  std::uint64_t first = 1;
  std::size_t count = 0;
  unsigned seconds = 10;
  std::vector<std::uint64_t> seeds;
  CLI::App app("Plays drawn stories of faults and surges in virtual time. sum.py sums up what it prints.");
  app.add_option("kind", kind)
      ->required()
      ->check(CLI::IsMember({"ways", "noisy", "mesh", "wide", "tcp", "harsh"}));
  app.add_option("first", first, "The first seed")->required();
  app.add_option("count", count, "How many. With 0, the first is played with its log")->required();
  app.add_option("seconds", seconds, "Played after the last step")->capture_default_str();
  app.add_option("--also", seeds, "Other seeds to play");
  CLI11_PARSE(app, argc, argv);
  if (count == 0) std::cout << line_for(kind, first, 1s * seconds, &std::cout);
  for (std::size_t index = 0; index < count; ++index) seeds.push_back(first + index);
  std::vector<std::string> lines(seeds.size());
  in_parallel(usable_cores(), seeds.size(), [&](unsigned /*worker*/, std::size_t index) {
    lines[index] = line_for(kind, seeds[index], 1s * seconds, nullptr);
  });
  for (const std::string& line : lines) std::cout << line;
  return 0;
}

}  // namespace
}  // namespace plantain::sim

int main(int argc, char** argv) {
  try {
    return plantain::sim::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}
