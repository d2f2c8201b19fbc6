#include "core/balance/load_reporter.hpp"

namespace plantain {
namespace {

// Beats come about as often, and a reading should not miss one by a hair.
constexpr Duration kShortestInterval = LinkPricer::kInterval * 9 / 10;

LinkReading reading_of(const PortSettings& port, const LinkFigures& figures) {
  const std::uint64_t refused = figures.events(LinkEvent::kBytesRefused);
  const std::uint64_t queued = figures.gauges(LinkGauge::kQueuedBytes);
  const std::uint64_t taken = figures.events(LinkEvent::kBytesSent) + queued;
  return {static_cast<double>(taken + refused), static_cast<double>(refused),
          figures.rate(port.capacity_mbps), static_cast<double>(queued)};
}

}  // namespace

void LoadReporter::note_new_ways(Instant now) {
  for (auto& [port, pricer] : pricers_) pricer.note_new_ways(now);
}

bool LoadReporter::advance(std::span<const PortSettings> ports, Figures figures_of, Instant now) {
  if (now < next_reading_) return false;
  next_reading_ = now + kShortestInterval;
  bool changed = false;
  absl::btree_map<PortNumber, LinkPricer> gone = std::exchange(pricers_, {});
  for (const PortSettings& port : ports) {
    LinkReading reading = reading_of(port, figures_of(port.number));
    if (reading.rate == 0) {
      const auto known = gone.find(port.number);
      if (known == gone.end() || !known->second.has_price()) continue;
      // A learnt rate is forgotten for a moment when it changes, and all flows must not rush back then.
      reading.rate = kUnpaced;
    }
    pricers_.insert(gone.extract(port.number));
    changed |= pricers_[port.number].note(reading, now);
  }
  for (const auto& [port, pricer] : gone) changed |= pricer.has_price();
  if (!changed) return false;
  report_.clear();
  for (const auto& [port, pricer] : pricers_) {
    if (pricer.has_price()) report_.push_back(pricer.price_for(port));
  }
  return true;
}

}  // namespace plantain
