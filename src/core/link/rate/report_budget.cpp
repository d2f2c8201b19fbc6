#include "core/link/rate/report_budget.hpp"

#include <algorithm>
#include <utility>

#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

constexpr double kReportShare = 0.2;
constexpr double kPollShare = 0.1;
// So much of each may leave at once after a rest, so that a short trouble is met at full speed.
constexpr double kBurstBytes = 2048;
// Of one report, against a rate that is only assumed. That must not stop the repair of a much faster link.
constexpr std::size_t kMostCountedUnknown = 128;
constexpr double kShownRateKept = 0.9;  // From one review to the next.
// A worker's answer may be lost twice before the link is to blame.
constexpr int kTurnsAwaited = 3;

}  // namespace

ReportBudget::ReportBudget(const LinkSession& session, unsigned workers, Instant now)
    : shared_(session.shared), workers_(workers), shown_at_review_(shared_->bytes_shown), last_review_(now) {}

void ReportBudget::set_capacity(double capacity) { capacity_ = capacity; }

void ReportBudget::review(double pace, bool is_rate_learnt, Instant now) {
  pace_ = pace;
  is_rate_learnt_ = is_rate_learnt;
  const std::uint64_t shown = shared_->bytes_shown += std::exchange(shown_here_, 0);
  const double bytes = static_cast<double>(shown - std::exchange(shown_at_review_, shown)) / kMostAsymmetry;
  const Duration time = std::max(now - std::exchange(last_review_, now), kReviewInterval);
  shown_rate_ = std::max<double>(bytes / (time / 1.0s), shown_rate_ * kShownRateKept);
}

double ReportBudget::rate() const {
  const double assumed = capacity_ == kUnpaced ? std::max(shown_rate_, kSlowestLink) : capacity_;
  return std::max(std::min(assumed, pace_), kSlowestLink);
}

Instant ReportBudget::book(std::atomic<Instant>& free_at, double share, double bytes, Instant now) const {
  const Instant earliest = now - time_to_send(kBurstBytes, share * rate());
  const Duration time = time_to_send(bytes, share * rate());
  Instant turn = free_at.load();
  while (!free_at.compare_exchange_weak(turn, std::max(turn, earliest) + time)) continue;
  return turn;
}

void ReportBudget::spend(std::atomic<Instant>& free_at, double share, Turn& turn, std::size_t bytes,
                         Instant now) const {
  const std::size_t booked = turn.at == kNever ? 0 : turn.bytes;
  if (bytes != booked) book(free_at, share, static_cast<double>(bytes) - static_cast<double>(booked), now);
  turn = {.bytes = bytes};
}

Instant ReportBudget::book_report(Turn& turn, Instant now) {
  if (turn.at == kNever)
    turn.at = book(shared_->reports_free_at, kReportShare, static_cast<double>(turn.bytes), now);
  return turn.at;
}

Instant ReportBudget::book_poll(Turn& turn, bool holds_up_data, Instant now) {
  if (turn.at == kNever && holds_up_data && !has_room_for_poll(now) && has_room_for_report(now))
    turn = {book(shared_->reports_free_at, kReportShare, kPollBytes, now), kPollBytes};
  if (turn.at == kNever) turn = {book(shared_->polls_free_at, kPollShare, kPollBytes, now), kPollBytes};
  return turn.at;
}

void ReportBudget::spend_on_report(Turn& turn, std::size_t bytes, Instant now) {
  const bool is_rate_known = capacity_ != kUnpaced || is_rate_learnt_;
  spend(shared_->reports_free_at, kReportShare, turn,
        is_rate_known ? bytes : std::min(bytes, kMostCountedUnknown), now);
}

void ReportBudget::spend_on_poll(Turn& turn, std::size_t bytes, Instant now) {
  spend(shared_->polls_free_at, kPollShare, turn, bytes, now);
}

Duration ReportBudget::shortest_idle_gap() const {
  return workers_ * time_to_send(kPollBytes, kPollShare / 2 * rate());
}

void ReportBudget::note_answer(std::size_t wire_bytes, Instant now) {
  const Duration spacing = time_to_send(static_cast<double>(wire_bytes), kReportShare * kSlowestLink);
  shared_->answer_spacing.store(spacing, std::memory_order_relaxed);
  shared_->answers_resume.store(now + std::max(spacing - kAcknowledgementDelay, Duration{}),
                                std::memory_order_relaxed);
}

Duration ReportBudget::longest_wait_for_answer() const { return kTurnsAwaited * between_own_answers(); }

}  // namespace plantain
