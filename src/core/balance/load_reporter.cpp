#include "core/balance/load_reporter.hpp"

#include <algorithm>

namespace plantain {
namespace {

// Beats come about as often, and a reading should not miss one by a hair.
constexpr Duration kShortestInterval = LinkPricer::kInterval * 9 / 10;

LinkReading reading_of(const PortSettings& port, const LinkFigures& figures) {
  const double configured = port.capacity_mbps * 1e6 / 8;
  const auto learnt = static_cast<double>(figures.gauges(LinkGauge::kLearntBytesPerSecond));
  return {
      static_cast<double>(figures.events(LinkEvent::kBytesSent) + figures.events(LinkEvent::kBytesRefused) +
                          figures.gauges(LinkGauge::kQueuedBytes)),
      static_cast<double>(figures.events(LinkEvent::kBytesRefused)),
      configured > 0 && learnt > 0 ? std::min(configured, learnt) : std::max(configured, learnt)};
}

}  // namespace

std::optional<LoadReport> LoadReporter::advance(std::span<const PortSettings> ports, Figures figures_of,
                                                Instant now) {
  if (now < next_reading_) return std::nullopt;
  next_reading_ = now + kShortestInterval;
  bool changed = false;
  absl::btree_map<PortNumber, LinkPricer> gone = std::exchange(pricers_, {});
  for (const PortSettings& port : ports) {
    const LinkReading reading = reading_of(port, figures_of(port.number));
    if (reading.rate == 0) continue;
    pricers_.insert(gone.extract(port.number));
    changed |= pricers_[port.number].note(reading, now);
  }
  for (const auto& [port, pricer] : gone) changed |= pricer.has_price();
  if (!changed) return std::nullopt;
  LoadReport report;
  for (const auto& [port, pricer] : pricers_) {
    if (pricer.has_price()) report.push_back(pricer.price_for(port));
  }
  has_prices_ = !report.empty();
  return report;
}

}  // namespace plantain
