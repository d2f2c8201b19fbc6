#include <cmath>
#include <sstream>

#include "link/suites.hpp"

namespace plantain {
namespace {

constexpr double kMostOfferedMbps = 12;

class Story {
 public:
  explicit Story(std::uint64_t seed)
      : pick_(seed, 1), pair(seed, {pick_({1U, 1U, 2U, 4U, 16U}), pick_({1U, 1U, 3U, 8U, 16U})}) {
    const Duration delay = pick_({0ms, 2ms, 10ms, 25ms, 75ms, 150ms, 300ms});
    told << "delay " << delay / 1ms;
    for (TwoEnds::End& end : pair.ends) draw_link(end, delay);
    settle(pair);
  }

  // Troubles that end, and then perhaps one that stays.
  void play_troubles() {
    const std::array<Fibre, 2> sound{pair.ends[0].fibre, pair.ends[1].fibre};
    std::vector<Flow> flows = draw_traffic();
    play(pair, flows, 500ms);
    for (int count = pick_({1, 2, 3}); count > 0; --count) draw_trouble(flows);
    play(pair, flows, pick_.between(300ms, 3s));
    for (int index = 0; index < 2; ++index) {
      Fibre& fibre = pair.ends[index].fibre;
      fibre.loss = 0;
      fibre.largest = SIZE_MAX;
      fibre.class_mbps = {};
      fibre.mbps = sound[index].mbps;
    }
    draw_change_of_delay();
  }

  void play_traffic_that_fits(Duration time) {
    const Instant start = pair.now;
    Fibre& fibre = pair.ends[0].fibre;
    play(pair, draw_traffic(), time,
         [&, least = fibre.delay] { fibre.delay = least + waver(swing_, period_, pair.now - start); });
  }

 private:
  void draw_link(TwoEnds::End& end, Duration delay) {
    Fibre& fibre = end.fibre;
    fibre = {.delay = delay,
             .duplicate = pick_({0.0, 0.0, 0.05}),
             .mbps = pick_({0.0, 0.0, 1.0, 2.0, 5.0, 20.0}),
             .queue = pick_({10ms, 50ms, 200ms, 1000ms}),
             .bucket_bytes = pick_({0U, 0U, 8192U})};
    if (fibre.mbps > 0) fibre.queue = std::max(fibre.queue, time_to_send(6000, fibre.mbps * 1e6 / 8));
    if (pick_.chance(0.25) && delay < 250ms) fibre.class_delay[pick_.below(kTrafficClasses)] = 40ms;
    const bool is_told = pick_.chance(0.5);
    if (is_told) tell_capacity(end, fibre.mbps > 0 ? fibre.mbps : 1000);
    told << "; " << end.workers.size() << " workers, " << fibre.mbps << " Mbit/s" << (is_told ? " told" : "")
         << ", queue " << fibre.queue / 1ms
         << (std::ranges::max(fibre.class_delay) > 0ns ? ", one class slower" : "");
  }

  // It leaves room for headers, and for the link's own shares.
  std::vector<Flow> draw_traffic() {
    std::vector<Flow> flows;
    for (const int from : {0, 1}) {
      const double rate = pair.ends[from].fibre.mbps;
      const double mbps =
          std::min(rate > 0 ? 0.55 * rate : kMostOfferedMbps, kMostOfferedMbps) * pick_({1.0, 1.0, 0.2});
      const int classes = pick_({1, 2, 4});
      for (int index = 0; index < classes; ++index) {
        Flow flow{mbps / classes, pick_({500U, 1000U, 1400U}), outer_tos(TrafficClass(index)), from};
        // What 100 ms bring.
        if (pick_.chance(0.3)) flow.clump = 1 + static_cast<int>(flow.mbps * 12'500 / flow.size);
        flows.push_back(flow);
      }
    }
    return flows;
  }

  void draw_trouble(std::vector<Flow>& flows) {
    const int from = pick_({0, 1});
    Fibre& fibre = pair.ends[from].fibre;
    told << "; at " << from << ": ";
    switch (pick_.below(6)) {
      case 0:
        flows.push_back(
            {.mbps = std::min(pick_({1.0, 4.0}) * std::max(fibre.mbps, 1.0), 30.0), .from = from});
        told << "surge " << flows.back().mbps;
        break;
      case 1:
        told << "loss " << (fibre.loss = pick_({0.02, 0.1, 0.3}));
        break;
      case 2:
        told << "dip " << (fibre.mbps = fibre.mbps > 0 ? std::max(fibre.mbps / 4, 1.0) : pick_({1.0, 5.0}));
        break;
      case 3:
        pair.ends[from].paused_until = pair.now + 200ms;
        told << "stall";
        break;
      case 4:
        told << "largest " << (fibre.largest = 1200);
        break;
      default:
        fibre.class_mbps[pick_.below(kTrafficClasses)] = 1;
        told << "policer";
    }
  }

  void draw_change_of_delay() {
    Fibre& fibre = pair.ends[0].fibre;
    const Duration room = 300ms - fibre.delay - std::ranges::max(fibre.class_delay);
    if (pick_.chance(0.2)) {
      fibre.delay += pick_.between(0ms, room);
      told << "; then a delay of " << fibre.delay / 1ms;
    } else if (pick_.chance(0.25)) {
      swing_ = std::min(room, pick_.between(20ms, 80ms));
      period_ = pick_.between(400ms, 2s);
      told << "; then a swing of " << swing_ / 1ms << " every " << period_ / 1ms;
    }
  }

  Picker pick_;
  Duration swing_{};
  Duration period_ = 1s;

 public:
  TwoEnds pair;
  std::ostringstream told;
};

bool is_misjudged(const TwoEnds::End& end) {
  std::map<unsigned, LaneStatus> by_worker;
  for (const auto& [time, verdict] : end.verdicts) by_worker[verdict.worker] = verdict;
  return std::ranges::any_of(by_worker, [](const auto& each) {
    return each.second.liveness != Liveness::kAlive || each.second.loss_grade != 0;
  });
}

}  // namespace

Outcome play_campaign(std::uint64_t seed) {
  Story story(seed);
  TwoEnds& pair = story.pair;
  story.play_troubles();
  const Instant changed = pair.now;
  story.play_traffic_that_fits(5s);
  const std::ptrdiff_t lost = lost_since(pair, changed + 2s);
  const bool misjudged = std::ranges::any_of(pair.ends, is_misjudged);
  const auto came_twice = [](const TwoEnds::Packet& packet) { return packet.arrivals > 1; };
  story.told << "; all ends after " << (changed - TwoEnds::kStart) / 1ms;
  return {{{"failed", lost > 0 || misjudged},
           {"lost", lost},
           {"misjudged", misjudged},
           {"unsafe", pair.reused_a_nonce || std::ranges::any_of(pair.packets, came_twice)}},
          story.told.str()};
}

}  // namespace plantain
