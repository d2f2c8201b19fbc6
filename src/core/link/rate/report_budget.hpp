// Keeps a link's reports and polls within their shares of its rate, over all its workers and classes (rule
// L1). See journal/report-budget.md.
#pragma once

#include <atomic>
#include <memory>

#include "core/link/base/link_terms.hpp"

namespace plantain {

// A place in the queue for a share.
struct Turn {
  Instant at = kNever;
  std::size_t bytes = 0;  // As booked; once it is used, as sent.
};

class ReportBudget {
 public:
  // On the wire.
  static constexpr std::size_t kPollBytes = 80;

  ReportBudget(const LinkSession& session, unsigned workers, Instant now);

  void set_capacity(double capacity);
  void note_delivered(std::size_t bytes) { shown_here_ += bytes * kMostAsymmetry; }
  void note_received(std::size_t bytes) { shown_here_ += bytes; }
  // Once every kReviewInterval, with what the rate finder knows.
  void review(double pace, bool is_rate_learnt, Instant now);

  // What the link is known to carry, or else taken to.
  double rate() const;

  // Each books a turn unless it is booked, and returns when it comes.
  Instant book_report(Turn& turn, Instant now);
  // One whose answer data waits for may use what the reports leave of their share.
  Instant book_poll(Turn& turn, bool holds_up_data, Instant now);
  // Whether one could leave now without passing any that wait.
  bool has_room_for_report(Instant now) const { return shared_->reports_free_at.load() <= now; }
  bool has_room_for_poll(Instant now) const { return shared_->polls_free_at.load() <= now; }
  // Each ends the turn, which need not have been booked.
  void spend_on_report(Turn& turn, std::size_t bytes, Instant now);
  void spend_on_poll(Turn& turn, std::size_t bytes, Instant now);
  // Between one worker's polls of a link that owes no answer. They leave half of the share to the others.
  Duration shortest_idle_gap() const;

  // The neighbour has a budget too, which may be that of the slowest link. So after each of its reports the
  // next may be a while, and a worker's own may come after those of all the others.
  void note_answer(std::size_t wire_bytes, Instant now);
  Instant answers_resume() const { return shared_->answers_resume.load(); }
  Duration between_own_answers() const { return workers_ * shared_->answer_spacing.load(); }
  Duration longest_wait_for_answer() const;

 private:
  // A way whose rate is not known is taken to carry this part of what comes the other way.
  static constexpr std::size_t kMostAsymmetry = 100;

  Instant book(std::atomic<Instant>& free_at, double share, double bytes, Instant now) const;
  void spend(std::atomic<Instant>& free_at, double share, Turn& turn, std::size_t bytes, Instant now) const;

  std::shared_ptr<LinkSession::Shared> shared_;
  unsigned workers_;
  double capacity_ = kUnpaced;
  double pace_ = kUnpaced;
  bool is_rate_learnt_ = false;

  // Bytes that show what the link carries, times kMostAsymmetry.
  std::uint64_t shown_here_ = 0;
  std::uint64_t shown_at_review_;
  Instant last_review_;
  double shown_rate_ = 0;
};

}  // namespace plantain
