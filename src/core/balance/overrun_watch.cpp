#include "core/balance/overrun_watch.hpp"

#include <algorithm>
#include <cmath>

#include "core/balance/shrink_watch.hpp"

namespace plantain {
namespace {

// TCP leaves a full link without a queue for moments.
constexpr Duration kLull = 1s;
constexpr std::size_t kSteadySpan = 2 * DeliveryLog::kGlance;
constexpr std::size_t kLongSpan = 10;
// A probe passes on a link that is a tenth too slow for it.
constexpr double kProbedMargin = 1.25;

Overrun statement_of(const Carriage& carriage, double other_load) {
  return {.delivered = static_cast<float>(carriage.delivered),
          .lost = static_cast<float>(carriage.lost),
          .room = static_cast<float>(std::max(carriage.delivered - other_load, 0.0))};
}

bool has_queue(const LinkReading& reading) { return reading.queued_bytes > 0 || reading.waits_for_pace; }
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

void OverrunWatch::note(const DeliveryLog& log, std::optional<double> wanted, Instant now) {
  if (!is_overrun(log)) {
    if (!wanted && now >= last_overrun_ + kTrialTime) {
      statement_.reset();
      probe_ = {};
    } else if (overrun_.delivered > 0 && now >= last_overrun_ + kLull && log.covers(kSteadySpan)) {
      look_back(log, wanted, now);
    } else if (statement_ && !statement_->is_over && now >= last_overrun_ + kLull / 3 &&
               !carriage_of(*statement_).is_responsive()) {
      // With the lull, a moment's overrun would pass for a heavy loss that lasts.
      statement_->lost = 0;
    }
    return;
  }
  probe_ = {};
  const Carriage carriage = log.carriage(DeliveryLog::kGlance);
  if (!statement_ || now >= last_overrun_ + kTrialTime) {
    load_before_ = log.earlier_load(kTrialTime);
    overrun_ = {};
    began_ = now;
  }
  last_overrun_ = now;
  // The search for a link's rate lowers it for moments, and so does the end of the traffic.
  const double steady = log.is_overrun(kSteadySpan, has_queue) ? log.carriage(kSteadySpan).delivered : 0;
  overrun_ = {steady > 0 ? steady : carriage.delivered, std::max(overrun_.lost, carriage.lost)};
  // Others compare a lasting overrun's figures, and a glance is now and then off by a tenth.
  const bool lasts = now >= began_ + kTrialTime / 2 && !carriage.is_responsive() &&
                     log.is_overrun(kLongSpan, has_queue) && statement_ && !statement_->is_over &&
                     !carriage_of(*statement_).is_responsive();
  const Overrun present = statement_of(lasts ? log.carriage(kLongSpan) : carriage, load_before_);
  if (!statement_ || statement_->is_over || is_outdated_by(present, now)) {
    statement_ = present;
    stated_ = now;
  }
}

// The overrun showed the link's rate. How much of that is free depends on its present load alone.
void OverrunWatch::look_back(const DeliveryLog& log, std::optional<double> wanted, Instant now) {
  const double load = log.offered_rate(kSteadySpan);
  overrun_.delivered = std::max(overrun_.delivered, log.usual_rate(kSteadySpan, kSteadySpan));
  Overrun past = statement_of(overrun_, load);
  past.is_over = true;
  if (!statement_) statement_ = past;
  const bool is_news =
      wanted && (std::abs(past.room - statement_->room) > kOverrunCoarseness * past.delivered ||
                 (past.room < *wanted) != (statement_->room < *wanted));
  if (!statement_->is_over || (is_news && now >= stated_ + kLull / 2)) {
    statement_ = past;
    stated_ = now;
  }

  const double stated = log.latest().stated_rate;
  const double traffic = wanted == 0.0 ? past.room + past.lost : wanted.value_or(0);
  const bool is_sound = stated > 0 && past.delivered >= kShrunkShare * stated;
  ProbeOrder order;
  if (traffic > past.room && !is_sound) {
    order =
        probe_for(kProbedMargin * (load + traffic) - load, load, stated > 0 ? stated : kUnpaced, past.room);
  }
  if (std::abs(order.rate - probe_.rate) > kOverrunCoarseness * order.rate) probe_ = order;
}

// A trial needs every change at once. After that, only the end of a heavy loss is urgent.
bool OverrunWatch::is_outdated_by(const Overrun& present, Instant now) const {
  if (carriage_of(present).is_responsive() && !carriage_of(*statement_).is_responsive()) return true;
  const double error = std::max(std::abs(present.delivered - statement_->delivered),
                                std::abs(present.lost - statement_->lost));
  return error > kOverrunCoarseness * carriage_of(present).offered() &&
         (now < began_ + kTrialTime / 2 || now >= stated_ + kTrialTime / 2);
}

void OverrunWatch::note_probe_passed() {
  if (!statement_ || statement_->is_over) *this = {};
}

}  // namespace plantain
