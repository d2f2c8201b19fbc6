#include "core/balance/load_reporter.hpp"

#include "core/link/rate/stated_pace.hpp"

namespace plantain {

void LoadReporter::note_new_ways(Instant now) {
  for (auto& [number, port] : ports_) port.pricer.note_new_ways(now);
}

void LoadReporter::note_rise(PortNumber own_port) {
  for (auto& [number, port] : ports_) {
    if (number != own_port) port.pricer.note_rise_elsewhere();
  }
}

bool LoadReporter::note(Address link, const LinkReading& reading, const Graph& graph, Instant now) {
  Port& port = ports_[link.port];
  port.was_read = true;
  bool is_repriced = false;
  if (reading.rate > 0 || port.pricer.has_price()) {
    // A learnt rate is forgotten for a moment when it changes, and all flows must not rush back then.
    LinkReading priced = reading;
    if (port.gauge.is_past_learnt_rate(reading)) priced.rate = reading.stated_rate;
    if (priced.rate == 0) priced.rate = kUnpaced;
    // A slow link would otherwise aim at more than its pace lets out.
    priced.rate =
        priced.rate == priced.stated_rate ? pace_for(priced.rate) / kPacedShare : priced.rate - kRateDoubt;
    is_repriced = port.pricer.note(priced, now, [&] { return ways_.round(link, graph); });
    if (is_repriced) port.pricer.expect_delay(ways_.delay_to(link.router, priced.rate, graph));
  } else {
    port.pricer.note_unrated(reading, now);
  }
  const bool is_longer = port.length.note(reading, now);
  const LinkPrice price = port.pricer.price_for(link.port);
  const bool refuses_others = port.refused.note(reading, price.price(), now);
  return port.gauge.note(reading, price, is_repriced, now) || is_longer || refuses_others;
}

bool LoadReporter::advance(const RouterSettings& router, const Graph& graph, Readings read, Instant now) {
  if (now < next_reading_) return false;
  next_reading_ = now + kShortestReadingInterval;
  bool changed = false;
  for (auto& [number, port] : ports_) port.was_read = false;
  for (const PortSettings& settings : router.ports) {
    if (const std::optional<LinkReading> reading = read(settings))
      changed |= note({router.id, settings.number}, *reading, graph, now);
  }
  absl::erase_if(ports_, [&](const auto& entry) {
    changed |= !entry.second.was_read && entry.second.is_reported();
    return !entry.second.was_read;
  });
  if (!changed) return false;
  report_.clear();
  has_price_ = false;
  for (const auto& [number, port] : ports_) {
    if (!port.is_reported()) continue;
    port.length.add_to(report_.emplace_back(port.gauge.told()));
    report_.back().port = number;
    report_.back().refused_classes = port.refused.told();
    has_price_ |= port.pricer.has_price();
  }
  return true;
}

}  // namespace plantain
