#include "core/link/rate/link_rates.hpp"

#include <cmath>
#include <utility>

#include "core/link/base/link_constants.hpp"
#include "core/link/rate/class_turns.hpp"

namespace plantain {
namespace {

// The other classes would have lost so many datagrams if they fared alike, and have lost under this part.
constexpr double kFewestExpected = 20;
constexpr double kMostOfExpected = 1.0 / 8;
// When a link fills, one class may just be the first to tell.
constexpr Duration kShortestAlone = 150ms;
constexpr Duration kCountingTime = 400ms;
constexpr double kFewestToTry = 4;

}  // namespace

std::uint32_t LinkRates::note_sent(std::size_t wire_bytes, std::optional<TrafficClass> traffic_class) {
  const std::uint32_t odometer = link_.note_sent(wire_bytes);
  if (!traffic_class || !classes_[raw(*traffic_class)].own_controller) return odometer;
  return controller_of(*traffic_class).note_sent(wire_bytes);
}

void LinkRates::note_delivery(TrafficClass traffic_class, const Delivery& delivery, Instant now) {
  Class& each = classes_[raw(traffic_class)];
  each.sent += static_cast<double>(delivery.in_time + delivery.missing);
  each.missing += static_cast<double>(delivery.missing);
  each.bytes += static_cast<double>(delivery.bytes);
  if (delivery.missing > 0) each.last_troubled = now;
  if (link_.pace() == kUnpaced)
    has_tried_default_ = classes_[raw(TrafficClass::kDefault)].sent >= kFewestToTry;
  (each.own_controller ? heard_by_own_ : heard_by_link_) += delivery.in_time + delivery.missing;
  if (!each.own_controller) return link_.note_delivery(traffic_class, delivery);
  // The link's pace covers the class too, and the class's covers no reports.
  link_.note_delivery(traffic_class, {delivery.bytes, delivery.header_bytes, delivery.report_bytes});
  Delivery own = delivery;
  own.report_bytes = 0;
  each.own_controller->note_delivery(traffic_class, own);
}

void LinkRates::note_transit(TrafficClass traffic_class, const Transit& transit, Instant now) {
  controller_of(traffic_class).note_transit(traffic_class, transit, now);
  Class& each = classes_[raw(traffic_class)];
  each.last_timed = std::max(each.last_timed, transit.sent);
  each.queues_alone = is_passed_in_a_queue(raw(traffic_class));
}

// A pace that other classes alone have met may be their limit and not the link's.
void LinkRates::note_limited(Duration waited, Duration default_waited, Instant now) {
  link_.note_limited(waited, now);
  if (default_waited > kLongQueue && !std::exchange(has_tried_default_, true)) link_.forget(now);
}

void LinkRates::note_limited_by_own_pace(TrafficClass traffic_class, Duration waited, Instant now) {
  RateController& own = controller_of(traffic_class);
  if (traffic_class != TrafficClass::kDefault && own.pace() != kUnpaced)
    last_limited_ = {traffic_class, own.pace()};
  own.note_limited(waited, now);
}

void LinkRates::note_pause() {
  for_each_controller([&](RateController& controller) { controller.note_pause(); });
}

void LinkRates::note_busy_host(Instant now) {
  for_each_controller([&](RateController& controller) { controller.note_busy_host(now); });
}

bool LinkRates::is_full_apart(TrafficClass traffic_class, Instant now) const {
  const std::unique_ptr<RateController>& own = classes_[raw(traffic_class)].own_controller;
  return own && (own->suspects_congestion(now) || own->proven_rate(kUnpaced, now) != kUnpaced);
}

// What one class loses alone is not yet known to be the link's.
double LinkRates::own_loss() const {
  const auto is_suspect = [](const Class& each) {
    return !each.own_controller && each.loses_alone_since != kNever;
  };
  return std::ranges::any_of(classes_, is_suspect) ? 0 : link_.own_loss();
}

// A full link may let a heavier class pass too, so that one counts only if it is most of the traffic.
bool LinkRates::can_show_room(std::size_t other, std::size_t index) const {
  return !classes_[other].own_controller &&
         (kClassWeights[other] < kClassWeights[index] || classes_[other].bytes > 2 * classes_[index].bytes);
}

bool LinkRates::loses_alone(std::size_t index) const {
  const Class& suspect = classes_[index];
  if (suspect.missing < kFewestExpected) return false;
  double expected = 0;
  double missing = 0;
  for (std::size_t other = 0; other < kTrafficClasses; ++other) {
    // What passed before the link was full shows no room.
    if (!can_show_room(other, index) || classes_[other].last_timed + kShortestAlone < suspect.last_timed)
      continue;
    expected += classes_[other].sent * suspect.missing / suspect.sent;
    missing += classes_[other].missing;
  }
  return expected >= kFewestExpected && missing < expected * kMostOfExpected;
}

// Behind a deep queue its datagrams would expire unanswered before any was lost.
bool LinkRates::is_passed_in_a_queue(std::size_t index) const {
  if (link_.delay_of(TrafficClass(index)) < kLongQueue) return false;
  // Only what has overtaken it tells: in a queue that they share, one class is always the first to be late.
  const Instant well_after = classes_[index].last_timed + kLongQueue / 2;
  for (std::size_t other = 0; other < kTrafficClasses; ++other) {
    if (can_show_room(other, index) && classes_[other].last_timed > well_after &&
        link_.delay_of(TrafficClass(other)) < kLongQueue / 4)
      return true;
  }
  return false;
}

// Only the classes that have no controller of their own can raise the link's pace, which holds back all.
void LinkRates::end_untested_pace(Instant now) {
  if (now < counted_since_ + kCountingTime) return;
  if (heard_by_link_ < std::min<std::size_t>(kFewestInRound, heard_by_own_)) link_.forget(now);
  heard_by_link_ = heard_by_own_ = 0;
  counted_since_ = now;
}

void LinkRates::review(unsigned workers, Instant now) {
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    std::unique_ptr<RateController>& own = classes_[index].own_controller;
    Instant& since = classes_[index].loses_alone_since;
    since = loses_alone(index) ? std::min(since, now) : kNever;
    if (!own &&
        ((now - kShortestAlone >= since && classes_[index].last_troubled - link_.round_trip() >= since) ||
         classes_[index].queues_alone)) {
      own = std::make_unique<RateController>(link_.set_apart(TrafficClass(index), now));
      set_apart_ = classes_[index].last_troubled = now;
      classes_[index].queues_alone = false;
      link_.forget(now);
    }
    if (!own) continue;
    own->review(workers, now);
    if (own->pace() == kUnpaced && now > classes_[index].last_troubled + kRateMemory) own.reset();
  }
  end_untested_pace(now);
  link_.review(workers, now);
  if (now <= reviewed_) return;
  const std::chrono::duration<double> passed = now - std::exchange(reviewed_, now);
  const double kept = std::exp(-passed / kPaceMemory);
  for (Class& each : classes_) {
    each.sent *= kept;
    each.missing *= kept;
    each.bytes *= std::exp(-passed / kLately);
  }
}

double LinkRates::rate_of_mix() const {
  double bytes = 0;
  double seconds = 0;
  for (const Class& each : classes_) {
    bytes += each.bytes;
    if (each.own_controller && each.own_controller->rate() > 0 && each.bytes > kUsualDatagram)
      seconds = std::max(seconds, each.bytes / each.own_controller->rate());
  }
  return seconds > 0 ? bytes / seconds : 0;
}

LinkRates::Paces LinkRates::paces() const {
  Paces paces{link_.pace(), link_.round_trip()};
  for (std::size_t index = 0; index < kTrafficClasses; ++index)
    paces.own[index] = classes_[index].own_controller ? classes_[index].own_controller->pace() : kUnpaced;
  return paces;
}

}  // namespace plantain
