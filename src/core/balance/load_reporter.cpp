#include "core/balance/load_reporter.hpp"

namespace plantain {

void LoadReporter::note_new_ways(Instant now) {
  for (auto& [number, port] : ports_) port.pricer.note_new_ways(now);
}

void LoadReporter::note_rise(PortNumber own_port) {
  for (auto& [number, port] : ports_) {
    if (number != own_port) port.pricer.note_rise_elsewhere();
  }
}

bool LoadReporter::advance(std::span<const PortSettings> ports, Readings read, Instant now) {
  if (now < next_reading_) return false;
  next_reading_ = now + kShortestReadingInterval;
  bool changed = false;
  absl::btree_map<PortNumber, Port> gone = std::exchange(ports_, {});
  for (const PortSettings& settings : ports) {
    const std::optional<LinkReading> reading = read(settings);
    if (!reading) continue;
    const auto known = gone.find(settings.number);
    if (reading->rate == 0 && (known == gone.end() || !known->second.is_reported())) continue;
    ports_.insert(gone.extract(settings.number));
    Port& port = ports_[settings.number];
    // A learnt rate is forgotten for a moment when it changes, and all flows must not rush back then.
    LinkReading priced = *reading;
    if (priced.rate == 0) priced.rate = kUnpaced;
    if (reading->rate == 0 && !port.pricer.has_price()) port.pricer = {};
    const bool is_repriced = port.pricer.note(priced, now);
    changed |= port.gauge.note(*reading, port.pricer.price_for(settings.number), is_repriced, now);
  }
  for (const auto& [number, port] : gone) changed |= port.is_reported();
  if (!changed) return false;
  report_.clear();
  has_price_ = false;
  for (const auto& [number, port] : ports_) {
    if (port.is_reported()) report_.push_back(port.gauge.told());
    has_price_ |= port.pricer.has_price();
  }
  return true;
}

}  // namespace plantain
