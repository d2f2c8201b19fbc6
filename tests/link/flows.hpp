// Several flows at once over the two-ends model.
#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

#include "core/link/base/link_constants.hpp"
#include "link/two_ends.hpp"

namespace plantain {

inline constexpr std::uint8_t kVoiceTos = outer_tos(TrafficClass::kExpedited);

struct Flow {
  double mbps = 0;
  std::size_t size = 1000;
  std::uint8_t tos = 0;
  int from = 0;
  int clump = 1;  // So many packets leave together, at even intervals.
  std::optional<unsigned> worker;
};

inline void play(TwoEnds& pair, const std::vector<Flow>& flows, Duration time,
                 const std::function<void()>& each_step = {}) {
  std::vector<Instant> due;
  const auto interval = [](const Flow& flow) {
    return time_to_send(static_cast<double>(flow.size) * flow.clump, flow.mbps * 1e6 / 8);
  };
  due.reserve(flows.size());
  for (const Flow& flow : flows) due.push_back(pair.now + pair.random.between(0ns, interval(flow)));
  pair.offer(0, time, 1, 0, [&] {
    for (std::size_t index = 0; index < flows.size(); ++index) {
      for (const Flow& flow = flows[index]; due[index] <= pair.now; due[index] += interval(flow)) {
        for (int count = 0; count < flow.clump; ++count) {
          flow.worker ? pair.send_by(*flow.worker, flow.size, flow.tos, flow.from)
                      : pair.send(flow.size, flow.tos, flow.from);
        }
      }
    }
    if (each_step) each_step();
  });
}

// What a delay that swings smoothly adds after this time.
inline Duration waver(Duration swing, Duration period, Duration time) {
  const double phase = 2 * std::numbers::pi * (time / 1.0s) / (period / 1.0s);
  return std::chrono::duration_cast<Duration>(swing / 2.0 * (1 - std::cos(phase)));
}

// 0 Mbit/s: not told.
inline void tell_capacity(TwoEnds::End& end, double mbps) {
  end.terms.capacity = mbps > 0 ? mbps * 1e6 / 8 : kUnpaced;
  end.install();
}

inline void stall_hosts(TwoEnds& pair, double per_second, Duration longest) {
  for (TwoEnds::End& end : pair.ends) {
    end.stalls_per_second = per_second;
    end.longest_stall = longest;
  }
}

// Until the link is up and its round trip is known. It forgets the verdicts so far.
inline void settle(TwoEnds& pair) {
  pair.run_for(1s + 4 * pair.ends[0].fibre.delay);
  for (TwoEnds::End& end : pair.ends) end.verdicts.clear();
}

// Of the packets sent from `from` on, once they have had time to arrive. One that took over a second is lost.
inline std::ptrdiff_t lost_since(TwoEnds& pair, Instant from, std::optional<std::uint8_t> tos = {}) {
  pair.run_for(1s + 3 * pair.ends[0].fibre.delay);
  return std::ranges::count_if(pair.packets, [&](const TwoEnds::Packet& packet) {
    return packet.sent >= from && packet.tos == tos.value_or(packet.tos) &&
           (packet.arrivals == 0 || packet.delay > 1s);
  });
}

}  // namespace plantain
