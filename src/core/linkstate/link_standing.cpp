#include "core/linkstate/link_standing.hpp"

#include <algorithm>
#include <utility>

#include "core/linkstate/handshake.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {
namespace {

// The first failure is not held against a link. The next is held for this long, and each further one twice as
// long,
constexpr Duration kFirstHold = 750ms;
// but a link must be carrying flows again within five seconds of its repair.
constexpr unsigned kMostDoublings = 2;
// A long link has spent part of those on coming up, and news of it travels for longer.
constexpr int kRoundTripsToReturn = 2;
constexpr Duration kShortLink = 100ms;
constexpr Duration kFailureMemory = 20s;

}  // namespace

void LinkStanding::begin_session() {
  verdicts_.clear();
  liveness_ = Liveness::kUnproven;
  loss_grade_ = 0;
  silent_since_ = kNever;
}

void LinkStanding::hear(const LinkVerdict& verdict, Instant now) {
  verdicts_.resize(verdict.workers);
  verdicts_.at(verdict.worker) = verdict;
  liveness_ = Liveness::kAlive;
  loss_grade_ = 0;
  for (const LinkVerdict& each : verdicts_) {
    liveness_ = std::max(liveness_, each.liveness);
    loss_grade_ = std::max(loss_grade_, each.loss_grade);
  }
  if (liveness_ >= Liveness::kSilent) {
    silent_since_ = std::min(silent_since_, now);
  } else if (std::exchange(silent_since_, kNever) < now - kLongestFalseAlarm) {
    note_failure(now);
    note_return(now, {});
  }
}

void LinkStanding::note_failure(Instant now) {
  failures_ = std::exchange(last_failure_, now) + kFailureMemory > now ? failures_ + 1 : 1;
  owes_hold_ = failures_ > 1;
}

void LinkStanding::note_return(Instant now, Duration round_trip) {
  if (!std::exchange(owes_hold_, false)) return;
  const auto hold = [](unsigned doublings) {
    return kFirstHold * (1 << std::min(doublings, kMostDoublings));
  };
  const Duration spent =
      kRoundTripsToReturn * (std::clamp(round_trip, kShortLink, kLongestLink) - kShortLink);
  held_until_ = now + std::min(hold(failures_ - 2), hold(kMostDoublings) - spent);
}

bool LinkStanding::has_fallen_silent(Instant now) const { return silent_since_ < now - kLongestFalseAlarm; }

bool LinkStanding::advise(LinkAdvice advice) {
  if (advice.is_needed) held_until_ = {};
  return std::exchange(advice_, advice) != advice;
}

}  // namespace plantain
