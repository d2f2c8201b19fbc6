// Tells from one link's answers whether it delivers (rule L3). Its times follow the link's own recent delays.
// Each worker has one, for its own lane, and they pool what they hear of the link as a whole.
#pragma once

#include <algorithm>
#include <array>
#include <boost/circular_buffer.hpp>

#include "core/link/base/lane_status.hpp"
#include "core/link/base/link_constants.hpp"
#include "core/link/base/link_terms.hpp"

namespace plantain {

// In dead times. While a neighbour is still heard, its answers may stand in the underlay's queue for so long.
inline constexpr int kDeepestQueue = 10;

class SilenceDetector {
 public:
  void set_limits(const SilenceLimits& limits) { limits_ = limits; }

  // Something left that the neighbour must answer.
  void note_sent(Instant now);
  // The neighbour has answered what left at `sent`. Only a silence that was lateness, and not loss, teaches
  // patience.
  void note_answer(Instant sent, bool was_lateness, Instant now);
  void note_round_trip(Duration sample);
  // This thread was not running, so the silence so far says nothing of the link.
  void excuse(Instant now);

  // One end has no time to read all that comes. That postpones a verdict, within limits, and takes none back.
  void postpone(Instant until, Liveness present) {
    if (present < Liveness::kSilent) earliest_suspect_ = std::max(earliest_suspect_, until);
    if (present < Liveness::kDead) earliest_dead_ = std::max(earliest_dead_, until);
  }

  // Data, or an acknowledgement of anything. A neighbour sends those only while it hears from us, so the
  // answer that is missed may just be queued behind them, or have been crowded out.
  void note_sign_of_life(Instant now) { sign_of_life_ = now; }
  // What left at `sent` has been answered, and was of no class that an underlay lets overtake.
  void note_passed(Instant sent) { answered_ = std::max(answered_, sent); }
  // These two are of either direction. Losses close together are a strain, and so is a queue.
  void note_arrivals(std::size_t datagrams) { arrivals_since_loss_ += datagrams; }
  void note_losses(std::size_t datagrams, Instant now);
  void note_data(std::size_t missing_before, Instant now) {
    note_sign_of_life(now);
    missing_before > 0 ? note_losses(missing_before, now) : note_arrivals(1);
  }
  void note_strain(Instant now) { strained_ = now; }
  bool is_strained(Instant now) const { return now <= strained_ + kOverloadLasts; }

  // Before the times below are asked for. The link's news can postpone a verdict, and takes none back.
  void compare_notes(LinkSession::Shared& others, Instant now, Liveness present = Liveness::kAlive);

  // The neighbour may be holding its answer back until then, but for no longer than `longest`.
  void expect_answers_from(Instant resume, Duration longest) {
    answers_resume_ = resume;
    longest_hold_ = longest;
  }

  // The shortest of the last few.
  Duration round_trip() const { return round_trip_; }
  // When an answer to what left at `sent` is overdue.
  Instant overdue_at(Instant sent) const { return after_hold(sent + round_trip_) + quiet_time(); }

  // Each is kNever while too little is unanswered.
  Instant quiet_at() const { return after_silence(0, quiet_time()); }
  Instant suspect_at() const;
  Instant dead_at() const;
  // From when no excuse keeps customers' packets on the link, though one may keep its session.
  Instant withdrawn_at() const;
  // From when a silence is worth an indirect probe, which is cheap enough to need none of the learnt
  // patience.
  Instant in_question_at() const;
  bool is_prompt() const { return heard_ >= prompt_since_ + kReviewInterval; }
  // However patient the watch has become.
  Instant stalled_at() const { return after_silence(kWitnesses - 1, limits_.suspect / 2); }
  Instant paused_at() const { return after_silence(0, limits_.suspect); }
  // Not a queue: a slow link's answers are far apart, but evenly so.
  Instant interrupted_at() const { return after_silence(0, limits_.suspect + 4 * usual_silence_); }
  bool do_other_lanes_pass() const { return link_.has_overtaken; }

 private:
  // One lost datagram must not cost a link out, however long its round trip.
  static constexpr std::size_t kWitnesses = 3;

  // What all workers knew at the last comparison.
  struct LinkNews {
    Instant heard{};
    Duration round_trip{};
    bool is_strained = false;
    bool has_overtaken = false;  // It has answered what left after many of this lane's witnesses.
  };

  Instant after_hold(Instant due) const {
    return std::clamp(answers_resume_, due, due + longest_hold_) + limits_.lateness;
  }
  Duration quiet_time() const;
  Duration suspect_time() const;
  Instant after_silence(std::size_t unanswered, Duration silence) const;

  SilenceLimits limits_;
  boost::circular_buffer<Instant> unanswered_{16};
  Instant heard_{};
  Instant prompt_since_{};  // Answers have come without a gap, as they do on returning data.
  Instant sign_of_life_{};
  Instant answered_{};
  Instant strained_{};
  std::size_t arrivals_since_loss_ = 0;
  LinkNews link_;
  Instant heard_ahead_of_answers_{};  // When the link was last heard, with no beat and no later answer.
  Instant earliest_suspect_{};
  Instant earliest_dead_{};
  Instant answers_resume_{};
  Duration longest_hold_{};
  Duration usual_silence_{};
  Duration longest_silence_{};  // Recently.
  std::array<Duration, 8> samples_{};
  std::size_t samples_taken_ = 0;
  std::size_t samples_shared_ = 0;
  Duration round_trip_{};
};

}  // namespace plantain
