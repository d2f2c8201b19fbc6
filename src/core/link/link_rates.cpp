#include "core/link/link_rates.hpp"

#include <cmath>
#include <utility>

#include "core/link/class_turns.hpp"

namespace plantain {
namespace {

constexpr Duration kLossMemory = 1s;
// The lighter classes would have lost so many datagrams if they fared alike, and have lost under this part.
constexpr double kFewestExpected = 20;
constexpr double kMostOfExpected = 1.0 / 8;
constexpr double kLeastLoss = 0.05;
constexpr double kFewestToTry = 4;
constexpr Duration kLongestUntriedWait = 100ms;
constexpr Duration kApartLasts = 10s;

}  // namespace

void LinkRates::note_delivery(TrafficClass traffic_class, const RateFinder::Delivery& delivery, Instant now) {
  Class& each = classes_[raw(traffic_class)];
  each.sent += static_cast<double>(delivery.in_time + delivery.missing);
  each.missing += static_cast<double>(delivery.missing);
  if (delivery.missing > 0) each.last_missed = now;
  if (link_.pace() == kUnpaced)
    has_tried_default_ = classes_[raw(TrafficClass::kDefault)].sent >= kFewestToTry;
  finder_of(traffic_class).note_delivery(delivery);
  // The link's pace covers it too.
  if (each.own_finder) link_.note_delivery({.bytes = delivery.bytes});
}

// A pace that other classes alone have met may be their limit and not the link's.
void LinkRates::note_limited(Duration waited, Duration default_waited, Instant now) {
  link_.note_limited(waited, now);
  if (default_waited > kLongestUntriedWait && !std::exchange(has_tried_default_, true)) link_ = {};
}

void LinkRates::note_pause(Instant now) {
  for_each_finder([&](RateFinder& finder) { finder.note_pause(now); });
}

void LinkRates::note_busy_host(Instant now) {
  for_each_finder([&](RateFinder& finder) { finder.note_busy_host(now); });
}

bool LinkRates::loses_alone(std::size_t index) const {
  const Class& heavier = classes_[index];
  if (heavier.missing < kFewestExpected || heavier.missing < kLeastLoss * heavier.sent) return false;
  double expected = 0;
  double missing = 0;
  for (std::size_t other = 0; other < kTrafficClasses; ++other) {
    if (kClassWeights[other] >= kClassWeights[index] || classes_[other].own_finder) continue;
    expected += classes_[other].sent * heavier.missing / heavier.sent;
    missing += classes_[other].missing;
  }
  return expected >= kFewestExpected && missing < expected * kMostOfExpected;
}

void LinkRates::review(unsigned workers, Instant now) {
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    std::unique_ptr<RateFinder>& own = classes_[index].own_finder;
    if (!own && loses_alone(index)) {
      own = std::make_unique<RateFinder>();
      link_ = {};
    }
    if (!own) continue;
    own->review(workers, now);
    if (own->pace() == kUnpaced && now > classes_[index].last_missed + kApartLasts) own.reset();
  }
  link_.review(workers, now);
  if (now <= reviewed_) return;
  const double kept = std::exp(-((now - std::exchange(reviewed_, now)) / 1.0s) / (kLossMemory / 1.0s));
  for (Class& each : classes_) {
    each.sent *= kept;
    each.missing *= kept;
  }
}

LinkRates::Paces LinkRates::paces() const {
  Paces paces{link_.pace()};
  for (std::size_t index = 0; index < kTrafficClasses; ++index)
    paces.own[index] = classes_[index].own_finder ? classes_[index].own_finder->pace() : kUnpaced;
  return paces;
}

}  // namespace plantain
