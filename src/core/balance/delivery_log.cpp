#include "core/balance/delivery_log.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "common/base/invariant.hpp"

namespace plantain {
namespace {

bool hosts_keep_up(const LinkReading& reading) { return !reading.has_busy_host; }

}  // namespace

void DeliveryLog::note(const LinkReading& reading, Instant now) {
  if (!samples_.empty() && (reading.delivered_bytes < latest().delivered_bytes ||
                            reading.received_bytes < latest().received_bytes))
    samples_.clear();
  samples_.push_back({now, reading});
  unbroken_ = std::min(unbroken_ + 1, samples_.size());
  if (samples_.size() < 2) return;
  samples_.back().delivered = rate_of(&LinkReading::delivered_bytes, 1);
  samples_.back().received = rate_of(&LinkReading::received_bytes, 1);
}

double DeliveryLog::rate_of(double LinkReading::*bytes, std::size_t span, std::size_t ago) const {
  PLANTAIN_INVARIANT(span > 0 && span + ago < samples_.size());
  const Sample& last = sample(ago);
  const Sample& first = sample(ago + span);
  return (last.reading.*bytes - first.reading.*bytes) / ((last.at - first.at) / 1.0s);
}

double DeliveryLog::median_of(double Sample::*rate, std::size_t span, double above,
                              std::size_t least_count) const {
  absl::InlinedVector<double, kLength> rates;
  for (std::size_t ago = 0; ago < span; ++ago) {
    if (sample(ago).*rate > above) rates.push_back(sample(ago).*rate);
  }
  const std::size_t rank = std::max(rates.size() / 2 + 1, least_count);
  if (rates.size() < rank) return 0;
  const auto middle = rates.end() - static_cast<std::ptrdiff_t>(rank);
  std::ranges::nth_element(rates, middle);
  return *middle;
}

// A stall lowers the mean alone, and answers that come in bunches the median.
Carriage DeliveryLog::carriage(std::size_t span) const {
  const double lost = rate_of(&LinkReading::refused_bytes, span) + rate_of(&LinkReading::queued_bytes, span);
  return {std::max(rate_of(&LinkReading::delivered_bytes, span), median_of(&Sample::delivered, span, -1, 0)),
          std::max(lost, 0.0)};
}

double DeliveryLog::admitted_rate(std::size_t span, std::size_t ago) const {
  return rate_of(&LinkReading::offered_bytes, span, ago) - rate_of(&LinkReading::refused_bytes, span, ago);
}

double DeliveryLog::sent_rate(std::size_t span) const {
  return admitted_rate(span) - rate_of(&LinkReading::queued_bytes, span);
}

bool DeliveryLog::serves_voice() const {
  constexpr double kSmallestCall = 2500;
  return covers(kGlance) && rate_of(&LinkReading::expedited_bytes, kGlance) > kSmallestCall &&
         rate_of(&LinkReading::expedited_refusals, kGlance) == 0 &&
         rate_of(&LinkReading::expedited_bytes, kGlance) < rate_of(&LinkReading::delivered_bytes, kGlance);
}

// A link that delivers nothing is silent, which is for its timers to judge.
bool DeliveryLog::mostly_delivers_with(std::size_t span, bool (*condition)(const LinkReading&)) const {
  if (!covers(span)) return false;
  std::size_t count = 0;
  for (std::size_t ago = 0; ago < span; ++ago)
    count += condition(sample(ago).reading) && sample(ago).delivered > 0 ? 1 : 0;
  return count >= span - span / 3;
}

// What is refused for a neighbour that is short of CPU has waited in no queue.
bool DeliveryLog::is_overrun(std::size_t span, bool (*has_queue)(const LinkReading&)) const {
  if (!mostly_delivers_with(span, has_queue)) return false;
  const bool piles_up = rate_of(&LinkReading::queued_bytes, 1) > 0 && !carriage(span).is_responsive() &&
                        latest().queued_bytes > 2 * kUsualDatagram;
  return piles_up || rate_of(&LinkReading::refused_bytes, 2) > 0;
}

double DeliveryLog::shortfall(std::size_t span, std::size_t ago) const {
  return rate_of(&LinkReading::refused_bytes, span, ago) +
         rate_of(&LinkReading::undelivered_bytes, span, ago);
}

bool DeliveryLog::falls_behind(std::size_t span) const {
  // For a round trip after traffic rises, it is only on its way.
  span += latest().round_trip / kShortestReadingInterval;
  if (!hosts_keep_up(latest()) || !mostly_delivers_with(span, hosts_keep_up)) return false;
  for (std::size_t ago = 0; ago + kGlance <= span; ++ago) {
    const auto rate = [&](double LinkReading::*count) { return rate_of(count, kGlance, ago); };
    if (shortfall(kGlance, ago) <= rate(&LinkReading::delivered_bytes) || rate(&LinkReading::repairs) == 0)
      return false;
  }
  return true;
}

bool DeliveryLog::keeps_failing(std::size_t span) const {
  span += latest().round_trip / kShortestReadingInterval;
  if (!hosts_keep_up(latest()) || !mostly_delivers_with(span, hosts_keep_up)) return false;
  return std::ranges::all_of(std::array{std::size_t{0}, span / 2}, [&](std::size_t ago) {
    const auto rate = [&](double LinkReading::*count) { return rate_of(count, span / 2, ago); };
    return !Carriage{rate(&LinkReading::delivered_bytes), shortfall(span / 2, ago)}.is_responsive() &&
           rate(&LinkReading::repairs) > 0;
  });
}

double DeliveryLog::best_glance(std::size_t span) const {
  double best = 0;
  for (std::size_t ago = 0; ago + kGlance <= span; ++ago)
    best = std::max(best, rate_of(&LinkReading::delivered_bytes, kGlance, ago));
  return best;
}

double DeliveryLog::usual_rate(std::size_t readings, std::size_t span) const {
  return median_of(&Sample::delivered, std::min(span, samples_.size() - 1), kLeastTraffic, readings);
}

double DeliveryLog::usual_received_rate(std::size_t readings) const {
  return median_of(&Sample::received, samples_.size() - 1, kLeastTraffic, readings);
}

double DeliveryLog::admitted_by(Instant time) const {
  const auto admitted = [](const Sample& by) {
    return by.reading.delivered_bytes + by.reading.undelivered_bytes;
  };
  const auto first = samples_.end() - static_cast<std::ptrdiff_t>(unbroken_);
  const auto after = std::ranges::lower_bound(first, samples_.end(), time, {}, &Sample::at);
  if (after == first) return admitted(*after);
  const Sample& before = *std::prev(after);
  return std::lerp(admitted(before), admitted(*after),
                   (time - before.at) / 1.0s / ((after->at - before.at) / 1.0s));
}

Carriage DeliveryLog::outcome(std::size_t span) const {
  const Instant end = sample(0).at - latest().round_trip;
  const Duration length = sample(0).at - sample(span).at;
  const double due = (admitted_by(end) - admitted_by(end - length)) / (length / 1.0s);
  const double delivered = rate_of(&LinkReading::delivered_bytes, span);
  return {delivered, std::max(rate_of(&LinkReading::refused_bytes, span) + due - delivered, 0.0)};
}

}  // namespace plantain
