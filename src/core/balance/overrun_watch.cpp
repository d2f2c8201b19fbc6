#include "core/balance/overrun_watch.hpp"

#include <algorithm>
#include <cmath>

#include "core/balance/shrink_watch.hpp"

namespace plantain {
namespace {

// A statement is renewed when a figure is off by this share of the traffic.
constexpr double kCoarseness = 0.1;
// TCP leaves a full link without a queue for moments.
constexpr Duration kLull = 1s;

bool has_queue(const LinkReading& reading) { return reading.queued_bytes > 0; }
bool waits_for_a_pace(const LinkReading& reading) {
  return reading.waits_for_pace || reading.waits_for_class_pace;
}

// Packets also queue for a neighbour that stalls, and flooding that would make busy hosts busier.
bool is_overrun(const DeliveryLog& log) {
  if (!log.is_overrun(DeliveryLog::kGlance, has_queue)) return false;
  const double stated = log.latest().stated_rate;
  return log.is_overrun(DeliveryLog::kGlance, waits_for_a_pace) ||
         (stated > 0 && log.sent_rate(DeliveryLog::kGlance) >= kShrunkShare * stated);
}

}  // namespace

void OverrunWatch::note(const DeliveryLog& log, bool is_awaited, Instant now) {
  is_awaited_ = is_awaited;
  if (!is_overrun(log)) {
    if (!statement_ || now < last_overrun_ + kLull) return;
    statement_ = worst_;
    // The room of a link that keeps its stated rate follows from its flooded load.
    const double stated = log.latest().stated_rate;
    const bool is_sound = stated > 0 && worst_.delivered >= kShrunkShare * stated;
    if (now >= last_overrun_ + kTrialTime && (!is_awaited || is_sound)) statement_.reset();
    return;
  }
  const Carriage carriage = log.carriage(DeliveryLog::kGlance);
  if (!statement_ || now >= last_overrun_ + kTrialTime) {
    load_before_ = log.earlier_load(kTrialTime);
    worst_ = {};
    began_ = now;
  }
  last_overrun_ = now;
  const Overrun present{.delivered = static_cast<float>(carriage.delivered),
                        .lost = static_cast<float>(carriage.lost),
                        .room = static_cast<float>(std::max(carriage.delivered - load_before_, 0.0))};
  if (present.lost >= worst_.lost) {
    worst_ = present;
    worst_.is_over = true;
    surge_ = present.room + present.lost;
  }
  if (!statement_ || statement_->is_over || is_outdated_by(present, now)) {
    statement_ = present;
    stated_ = now;
  }
}

// A trial needs every change at once. After that, only the end of a heavy loss is urgent.
bool OverrunWatch::is_outdated_by(const Overrun& present, Instant now) const {
  if (carriage_of(present).is_responsive() && !carriage_of(*statement_).is_responsive()) return true;
  const double error = std::max(std::abs(present.delivered - statement_->delivered),
                                std::abs(present.lost - statement_->lost));
  return error > kCoarseness * carriage_of(present).offered() &&
         (now < began_ + kTrialTime / 2 || now >= stated_ + kTrialTime / 2);
}

void OverrunWatch::note_probe_passed() {
  if (statement_ && statement_->is_over) statement_.reset();
}

}  // namespace plantain
