#include "core/link/base/link_stats.hpp"

#include <algorithm>

namespace plantain {

std::string_view to_string(DatagramDrop reason) {
  return name_of(reason, "malformed", "wrong_version", "unknown_session", "unknown_key", "bad_tag",
                 "replayed", "wrong_worker");
}

std::string_view to_string(LinkEvent event) {
  return name_of(event, "datagrams_sent", "bytes_sent", "reports_sent", "repairs", "queue_drops",
                 "queue_marks", "quiet_spells", "inquiries", "size_reductions", "burst_reductions",
                 "bytes_refused", "probes_passed", "probes_failed", "ecn_failures", "marks_ignored");
}

double LinkStats::rate(double configured_mbps) const {
  double least = configured_mbps * 1e6 / 8;
  for (const LinkGauge gauge : {LinkGauge::kLearntBytesPerSecond, LinkGauge::kMixBytesPerSecond}) {
    const auto learnt = static_cast<double>(gauges(gauge));
    if (learnt > 0 && (learnt < least || least == 0)) least = learnt;
  }
  return least;
}

void LinkStats::add(const LinkStats& other) {
  events.add(other.events);
  for (auto gauge = LinkGauge::kNone; gauge < LinkGauge::kCount; gauge = LinkGauge(raw(gauge) + 1)) {
    const std::uint64_t ours = gauges(gauge);
    const std::uint64_t theirs = other.gauges(gauge);
    gauges[gauge].set(gauge < LinkGauge::kQueuedBytes ? std::max(ours, theirs) : ours + theirs);
  }
}

}  // namespace plantain
