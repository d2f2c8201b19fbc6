// Grades a direction by the share of first transmissions and polls that the link itself has lately lost (rule
// L5). All of a link's workers feed one meter, since a sixteenth of a slow link's traffic proves nothing.
#pragma once

#include <array>
#include <cstdint>

#include "core/link/base/lane_status.hpp"
#include "core/link/base/link_constants.hpp"
#include "core/link/base/shared_part.hpp"
#include "core/link/health/sudden_loss.hpp"

namespace plantain {

// What one worker has learnt since its last review.
struct LossTally {
  double sent = 0;       // Whose fate is known.
  double data = 0;       // Of those.
  double missed = 0;     // Of those, at first sight. Some may only be late.
  double overtaken = 0;  // So many that were missed have come after all.
  double queued = 0;     // Of the data, what met a queue near the longest of late.
  double missed_queued = 0;
  double lost = 0;
  double swallowed = 0;       // Lost in a silence, and not counted in `lost`.
  double followers = 0;       // Of both, those that were lost together with an earlier one.
  double explained = 0;       // Losses that the receiver disowns: they came late, or its socket dropped them.
  double late = 0;            // Of those.
  double poll_incidents = 0;  // Runs of lost polls.
  bool lost_a_repair = false;

  void add(const LossTally& other);
};

// What the rate controller knows of the sender's part in the loss.
struct SendersPart {
  Instant last_suspected = Instant::min();
  Instant last_proved = Instant::min();  // When slowing down last ended a loss or a queue.
  double own_loss = 0;                   // The share that slowing down did not cure.
  Duration round_trip{};
};

struct LossFinding {
  unsigned grade = 0;
  double share = 0;
  bool has_lost = false;  // By its own fault, or for long by anyone's.
  bool is_full = false;   // Proved so.
  bool carries_traffic = false;

  // Without traffic, polls are all the evidence.
  Duration idle_poll_gap() const;
};

class LossMeter {
 public:
  // Each worker calls it once every kReviewInterval.
  LossFinding review(const LossTally& tally, const SendersPart& overrun, Instant now,
                     const ClassTallies& classes = {});
  // The losses so far had a cause that is no more, or that may not be the link. A grade stands.
  void forgive();

 private:
  // Short enough for a mended link to be back within the five seconds that spreading may take.
  static constexpr Duration kWindow = 2500ms;
  static constexpr std::size_t kPeriods = kWindow / kReviewInterval;

  struct Period : LossTally {
    double charged = 0;  // Of its losses, those that are the link's own.
  };

  Period& at_age(std::size_t age) { return periods_[(present_ + kPeriods - age) % kPeriods]; }
  void add(const LossTally& tally, Instant now);
  Period total() const;
  double least_loss();
  bool has_lately_paused();
  double unqueued_part() const;
  double own_part(const SendersPart& overrun, Instant now);
  void charge(const SendersPart& overrun, Instant now);
  bool has_clearly_stopped();
  bool is_pattern(Duration round_trip);
  void regrade(Duration round_trip, Instant now);

  std::array<Period, kPeriods> periods_{};
  std::uint64_t present_ = 0;  // Periods since the clock's epoch.
  ClassTallies classes_;       // Of the present one.
  SuddenLoss sudden_;
  double unspent_ = 0;  // Explained, before it was known to be lost.
  Instant overrun_since_ = kNever;
  Instant last_overrun_ = Instant::min();
  LossFinding finding_;
  double data_at_grading_ = 0;
  Instant ended_ = Instant::min();
};

using SharedLossMeter = SharedPart<LossMeter, &LinkSession::Shared::losses>;

}  // namespace plantain
