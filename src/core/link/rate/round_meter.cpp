#include "core/link/rate/round_meter.hpp"

#include <numeric>

#include "common/base/ids.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

constexpr int kJitterMemory = 16;  // In samples.

}  // namespace

void RoundMeter::note_delivery(TrafficClass traffic_class, const Delivery& delivery) {
  if (!open_.first) return;
  open_.is_behind |= delivery.is_behind;
  open_.acknowledged[raw(traffic_class)] += delivery.bytes + delivery.header_bytes;
  open_.datagrams += static_cast<double>(delivery.datagrams);
  open_.report_bytes += static_cast<double>(delivery.report_bytes);
  open_.overtaken += static_cast<double>(delivery.overtaken);
  if (delivery.first_sent < counts_from_) return;
  open_.losses.count += static_cast<double>(delivery.in_time + delivery.missing);
  open_.losses.missing += static_cast<double>(delivery.missing);
}

// A host that was late has caught up when it answers a poll, and a queue has not.
Duration RoundMeter::note_poll(TrafficClass traffic_class, Duration round_trip) {
  const Duration delay = std::max(delays_[raw(traffic_class)].beyond_least(round_trip), 0ns);
  if (std::optional<Duration>& least = open_.least_delays[raw(traffic_class)])
    least = std::min(*least, delay);
  return delay;
}

Sample RoundMeter::measure(TrafficClass traffic_class, const Transit& transit, Instant now) {
  DelayGauge& gauge = delays_[raw(traffic_class)];
  const Duration delay = gauge.measure(transit, std::ranges::max(delays_, {}, &DelayGauge::lasting), now);
  jitter_ += (std::min(gauge.change(), kShortestRound) - jitter_) / kJitterMemory;
  return {traffic_class, transit.sent, delay, transit.odometer};
}

std::optional<Round> RoundMeter::add(const Sample& sample) {
  if (sample.sent < counts_from_) return std::nullopt;
  if (!open_.first) open_.first = sample;
  const Sample first = *open_.first;
  std::optional<Duration>& least = open_.least_delays[raw(sample.traffic_class)];
  least = std::min(least.value_or(sample.delay), sample.delay);
  if (sample.sent < first.sent || sample.sent + sample.delay < first.sent + first.delay + kShortestRound ||
      std::max(open_.datagrams, open_.losses.count) < kFewestInRound) {
    return std::nullopt;
  }
  return close(std::exchange(open_, {.first = sample}), sample);
}

Round RoundMeter::close(const OpenRound& open, const Sample& last) {
  const Sample first = open.first.value_or(last);
  const auto busiest = std::ranges::max_element(open.acknowledged) - open.acknowledged.begin();
  Round round{{},
              first,
              last,
              open.least_delays[busiest].value_or(last.delay),
              open.overtaken,
              open.had_pause,
              open.is_behind};
  round.sent = std::max(static_cast<std::int32_t>(last.odometer - first.odometer), 0);
  round.sending_seconds = (last.sent - first.sent) / 1.0s;
  round.arrived = count_arrived(open, round.sent);
  round.seconds = round.sending_seconds + (last.delay - first.delay) / 1.0s;
  round.losses = {open.losses.count, open.losses.missing - open.overtaken};
  return round;
}

// Streams are answered at different times, so what is acknowledged during a round is only roughly what
// arrived in it. While nothing is lost the odometer is exact, and corrects that within bounds.
double RoundMeter::count_arrived(const OpenRound& open, double sent) {
  const auto data = static_cast<double>(std::reduce(open.acknowledged.begin(), open.acknowledged.end()));
  // Nothing acknowledges a report, and those that follow a datagram into a full queue are the first to go.
  if (open.losses.missing > open.overtaken) return data + open.report_bytes * (1 - open.losses.share()) / 2;
  const double acknowledged = data + open.report_bytes;
  const auto classes =
      std::ranges::count_if(open.least_delays, [](const auto& delay) { return delay.has_value(); });
  const double streams = static_cast<double>(classes) * workers_;
  const double bound =
      (acknowledged + kFewestInRound * kUsualDatagram) / 2 * (1 - 1 / streams) + open.report_bytes;
  const double before =
      std::exchange(unacknowledged_, std::clamp(unacknowledged_ + sent - acknowledged, -bound, bound));
  return std::max(acknowledged + unacknowledged_ - before, 0.0);
}

void RoundMeter::restart(Instant now) {
  counts_from_ = now;
  open_ = {};
}

}  // namespace plantain
