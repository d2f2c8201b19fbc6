#include "lab/trace/link_meter.hpp"

namespace plantain {

void LinkMeter::watch(std::size_t link, unsigned side, const EmulatedLink& direction) {
  watched_.push_back({&direction, {.link = static_cast<std::uint32_t>(link), .side = side}});
}

void LinkMeter::read(Instant now, Instant zero) {
  const Duration time = now - zero;
  for (Watched& each : watched_) {
    const QueueTotals before = std::exchange(each.totals, each.direction->totals(now));
    if (!last_reading_ || each.totals == before) continue;
    LinkUse use = each.name;
    use.from = *last_reading_;
    use.to = time;
    use.bytes = each.totals.bytes - before.bytes;
    use.busy_us = std::clamp(each.totals.busy - before.busy, Duration{}, use.to - use.from) / 1us;
    use.dropped = each.totals.dropped - before.dropped;
    log_.append(bytes_of(use));
  }
  last_reading_ = time;
  next_reading_ = (time / kLinkUseInterval + 1) * kLinkUseInterval;
}

}  // namespace plantain
