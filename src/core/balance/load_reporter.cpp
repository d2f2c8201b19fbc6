#include "core/balance/load_reporter.hpp"

namespace plantain {

void LoadReporter::note_new_ways(Instant now) {
  for (auto& [port, pricer] : pricers_) pricer.note_new_ways(now);
}

void LoadReporter::note_rise(PortNumber own_port) {
  for (auto& [port, pricer] : pricers_) {
    if (port != own_port) pricer.note_rise_elsewhere();
  }
}

bool LoadReporter::advance(std::span<const PortSettings> ports, Readings read, Instant now) {
  if (now < next_reading_) return false;
  next_reading_ = now + kShortestReadingInterval;
  bool changed = false;
  absl::btree_map<PortNumber, LinkPricer> gone = std::exchange(pricers_, {});
  for (const PortSettings& port : ports) {
    std::optional<LinkReading> found = read(port);
    if (!found) continue;
    LinkReading& reading = *found;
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
