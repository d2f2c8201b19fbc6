#include "core/link/health/silence_detector.hpp"

#include <utility>

#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

// What leaves closer together than this is one witness: it may be lost as one.
constexpr Duration kWitnessSpacing = 1ms;
// While the link is heard, one lane is to blame only for so many.
constexpr std::size_t kWitnessesOfALane = 12;
constexpr std::size_t kArrivalsBetweenHarmlessLosses = 100;
// In suspect times. A full link crowds several answers out in a row.
constexpr int kPatienceUnderStrain = 3;
constexpr Duration kSilenceMemory = 3s;
constexpr Duration kMargin = 2ms;
constexpr Duration kLongestQuietTime = 16ms;

}  // namespace

void SilenceDetector::note_sent(Instant now) {
  if (!unanswered_.empty() && (now < unanswered_.back() + kWitnessSpacing || now > dead_at())) return;
  if (unanswered_.full()) unanswered_.set_capacity(2 * unanswered_.capacity());
  unanswered_.push_back(now);
}

void SilenceDetector::note_answer(Instant sent, bool was_lateness, Instant now) {
  const Duration silence = unanswered_.empty() || !was_lateness ? 0ns : now - after_silence(0, 0ns);
  usual_silence_ += (std::clamp(silence, 0ns, 2 * usual_silence_ + limits_.suspect) - usual_silence_) / 16;
  const double forgotten = std::min(1.0, (now - heard_) / std::chrono::duration<double>(kSilenceMemory));
  // One stall buys little patience, so that a failure just after it is still found soon.
  const Duration learnt = std::min(silence, suspect_time() * 3 / 4);
  longest_silence_ =
      std::max(learnt, std::chrono::duration_cast<Duration>(longest_silence_ * (1 - forgotten)));
  if (now > heard_ + kMargin) prompt_since_ = now;
  heard_ = now;
  while (!unanswered_.empty() && unanswered_.front() <= sent) unanswered_.pop_front();
}

void SilenceDetector::note_losses(std::size_t datagrams, Instant now) {
  if (std::exchange(arrivals_since_loss_, 0) < kArrivalsBetweenHarmlessLosses || datagrams > 1)
    strained_ = now;
}

void SilenceDetector::compare_notes(LinkSession::Shared& others, Instant now, Liveness present) {
  const auto share = [](std::atomic<Instant>& theirs, Instant ours) {
    if (ours > theirs.load()) theirs = ours;
  };
  share(others.heard, std::max(heard_, sign_of_life_));
  share(others.answered, answered_);
  share(others.strained, strained_);
  strained_ = others.strained;
  if (std::exchange(samples_shared_, samples_taken_) != samples_taken_)
    others.round_trip.store(samples_[(samples_taken_ - 1) % samples_.size()], std::memory_order_relaxed);
  // A queue that holds up the answers holds up the beats too.
  if (unanswered_.size() >= kWitnesses && present != Liveness::kDead &&
      others.answered.load() < unanswered_.front() && now >= others.beat_heard.load() + limits_.dead / 2)
    heard_ahead_of_answers_ = others.heard;
  if (unanswered_.size() < kWitnesses || (present >= Liveness::kSilent && now >= suspect_at())) return;

  link_.round_trip = others.round_trip.load(std::memory_order_relaxed);
  link_.is_strained = is_strained(unanswered_[kWitnesses - 1]);
  link_.has_overtaken =
      unanswered_.size() >= kWitnessesOfALane && others.answered.load() >= unanswered_[kWitnessesOfALane - 1];
  if (link_.is_strained || !link_.has_overtaken) link_.heard = others.heard;
}

// While the link is heard, a lane waits for longer than any queue that is of use, but not for ever: the
// underlay may drop just its class.
Instant SilenceDetector::suspect_at() const {
  if (unanswered_.size() < kWitnesses) return kNever;
  const Duration patience =
      std::max(suspect_time(), link_.is_strained ? kPatienceUnderStrain * limits_.suspect : 0ns);
  const Instant due_by_link = std::max(link_.heard, unanswered_[kWitnesses - 1] + link_.round_trip);
  const Instant latest =
      after_silence(kWitnesses - 1, link_.is_strained ? 4 * limits_.dead : limits_.dead * 3 / 2);
  const Instant excused =
      std::max({after_silence(kWitnesses - 1, patience), std::min(after_hold(due_by_link) + patience, latest),
                std::min(earliest_suspect_, after_silence(kWitnesses - 1, limits_.dead))});
  return std::min(excused, withdrawn_at());
}

// At the default of 800 ms that leaves 400 ms of promise 3's 2 s for the news, even on the longest link.
Instant SilenceDetector::withdrawn_at() const {
  if (unanswered_.size() < kWitnesses) return kNever;
  return std::max(unanswered_[kWitnesses - 1] + 2 * limits_.dead, heard_ + limits_.dead);
}

// An operator who allows a longer silence than the default allows it before any indirect probe too.
Instant SilenceDetector::in_question_at() const {
  if (limits_.lateness > 0ns) return kNever;
  if (limits_.suspect > SilenceLimits{}.suspect) return suspect_at();
  if (heard_ < strained_ + kSilenceMemory) return quiet_at();
  return after_silence(0, (is_prompt() ? 0ns : kAcknowledgementDelay) + kMargin);
}

Instant SilenceDetector::dead_at() const {
  const auto within = [&](Instant wanted, int dead_times) {
    return std::clamp(wanted, after_silence(kWitnesses - 1, limits_.dead),
                      after_silence(kWitnesses - 1, dead_times * limits_.dead));
  };
  return std::max(within(std::max(earliest_dead_, link_.heard + limits_.dead), 4),
                  within(heard_ahead_of_answers_ + limits_.dead, kDeepestQueue));
}

// A thread that is always late must still find a failure.
void SilenceDetector::excuse(Instant now) {
  if (!unanswered_.empty() && heard_ < unanswered_.front() + limits_.dead / 4) heard_ = now;
}

void SilenceDetector::note_round_trip(Duration sample) {
  samples_[samples_taken_++ % samples_.size()] = std::max(sample, Duration{});
  round_trip_ =
      *std::min_element(samples_.begin(), samples_.begin() + std::min(samples_taken_, samples_.size()));
}

// A lost answer makes a silence of this length, so without the limit it would feed itself.
Duration SilenceDetector::quiet_time() const {
  return std::min(std::max(longest_silence_, kAcknowledgementDelay) + kMargin, kLongestQuietTime);
}

Duration SilenceDetector::suspect_time() const {
  return std::max(limits_.suspect, std::min(2 * longest_silence_, limits_.dead / 2));
}

// While answers come, a link is not silent, however far behind they are.
Instant SilenceDetector::after_silence(std::size_t unanswered, Duration silence) const {
  if (unanswered >= unanswered_.size()) return kNever;
  return after_hold(std::max(unanswered_[unanswered] + round_trip_, heard_)) + silence;
}

}  // namespace plantain
