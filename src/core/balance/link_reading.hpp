// What the control plane reads of one direction of a link. Rates are in bytes a second, and 0 if unknown.
#pragma once

#include "common/base/time.hpp"
#include "core/link/base/link_stats.hpp"

namespace plantain {

// Beats come about every 100 ms, and a reading should not miss one by a hair.
inline constexpr Duration kShortestReadingInterval = 90ms;

struct LinkReading {
  double offered_bytes = 0;  // Since any time: sent, queued or refused.
  double refused_bytes = 0;
  double expedited_refusals = 0;  // In bytes.
  double assured_refusals = 0;
  double expedited_bytes = 0;  // Offered.
  double assured_bytes = 0;
  double rate = 0;
  double queued_bytes = 0;
  double delivered_bytes = 0;    // In this session.
  double undelivered_bytes = 0;  // Likewise: queued, on their way, or given up.
  double received_bytes = 0;     // Likewise, by the other direction.
  double repairs = 0;
  double stated_rate = 0;
  bool has_busy_host = false;
  bool waits_for_pace = false;
  bool waits_for_class_pace = false;
  bool sheds = false;     // See ShedLoad.
  bool is_lossy = false;  // And so costed out.
  Duration round_trip{};
  std::uint64_t probes_passed = 0;
  std::uint64_t probes_failed = 0;
};

inline LinkReading reading_of(const LinkStats& stats, double capacity_mbps) {
  const auto refused = static_cast<double>(stats.events(LinkEvent::kBytesRefused));
  const auto queued = static_cast<double>(stats.gauges(LinkGauge::kQueuedBytes));
  return {.offered_bytes = static_cast<double>(stats.events(LinkEvent::kBytesSent)) + queued + refused,
          .refused_bytes = refused,
          .expedited_refusals = static_cast<double>(stats.gauges(LinkGauge::kExpeditedRefusals)),
          .assured_refusals = static_cast<double>(stats.gauges(LinkGauge::kAssuredRefusals)),
          .expedited_bytes = static_cast<double>(stats.gauges(LinkGauge::kExpeditedBytes)),
          .assured_bytes = static_cast<double>(stats.gauges(LinkGauge::kAssuredBytes)),
          .rate = stats.rate(capacity_mbps),
          .queued_bytes = queued,
          .delivered_bytes = static_cast<double>(stats.gauges(LinkGauge::kDeliveredBytes)),
          .undelivered_bytes = static_cast<double>(stats.gauges(LinkGauge::kUndeliveredBytes)),
          .received_bytes = static_cast<double>(stats.gauges(LinkGauge::kReceivedBytes)),
          .repairs = static_cast<double>(stats.events(LinkEvent::kRepairs)),
          .stated_rate = capacity_mbps * 1e6 / 8,
          .has_busy_host = stats.gauges(LinkGauge::kBusyHosts) > 0,
          .waits_for_pace = stats.gauges(LinkGauge::kPacedBytes) > 0,
          .waits_for_class_pace = stats.gauges(LinkGauge::kClassPacedBytes) > 0,
          .round_trip = 1us * stats.gauges(LinkGauge::kRoundTripMicroseconds),
          .probes_passed = stats.events(LinkEvent::kProbesPassed),
          .probes_failed = stats.events(LinkEvent::kProbesFailed)};
}

}  // namespace plantain
