#include "core/link/silence_watch.hpp"

#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

// What leaves closer together than this is one witness: it may be lost as one.
constexpr Duration kWitnessSpacing = 1ms;
constexpr Duration kSilenceMemory = 3s;
constexpr Duration kMargin = 2ms;
constexpr Duration kLongestQuietTime = 16ms;

}  // namespace

void SilenceWatch::note_sent(Instant now) {
  if (!unanswered_.empty() && (now < unanswered_.back() + kWitnessSpacing || now > dead_at())) return;
  if (unanswered_.full()) unanswered_.set_capacity(2 * unanswered_.capacity());
  unanswered_.push_back(now);
}

void SilenceWatch::note_answer(Instant sent, bool was_lateness, Instant now) {
  const Duration silence = unanswered_.empty() || !was_lateness ? 0ns : now - after_silence(0, 0ns);
  usual_silence_ += (std::clamp(silence, 0ns, 2 * usual_silence_ + limits_.suspect) - usual_silence_) / 16;
  const double forgotten = std::min(1.0, (now - heard_) / std::chrono::duration<double>(kSilenceMemory));
  // One stall buys little patience, so that a failure just after it is still found soon.
  const Duration learnt = std::min(silence, suspect_time() * 3 / 4);
  longest_silence_ =
      std::max(learnt, std::chrono::duration_cast<Duration>(longest_silence_ * (1 - forgotten)));
  heard_ = now;
  while (!unanswered_.empty() && unanswered_.front() <= sent) unanswered_.pop_front();
}

void SilenceWatch::compare_notes(LinkSession::Shared& others) {
  if (const Instant heard = std::max(heard_, data_heard_); heard > others.heard.load()) others.heard = heard;
  if (answered_ > others.answered.load()) others.answered = answered_;
  if (unanswered_.size() >= kWitnesses && others.answered.load() < unanswered_[kWitnesses - 1])
    data_heard_ = others.heard;
}

// A thread that is always late must still find a failure.
void SilenceWatch::excuse(Instant now) {
  if (!unanswered_.empty() && heard_ < unanswered_.front() + limits_.dead / 4) heard_ = now;
}

void SilenceWatch::note_round_trip(Duration sample) {
  samples_[samples_taken_++ % samples_.size()] = std::max(sample, Duration{});
  round_trip_ =
      *std::min_element(samples_.begin(), samples_.begin() + std::min(samples_taken_, samples_.size()));
}

// A lost answer makes a silence of this length, so without the limit it would feed itself.
Duration SilenceWatch::quiet_time() const {
  return std::min(std::max(longest_silence_, kAcknowledgementDelay) + kMargin, kLongestQuietTime);
}

Duration SilenceWatch::suspect_time() const {
  return std::max(limits_.suspect, std::min(2 * longest_silence_, limits_.dead / 2));
}

// While answers come, a link is not silent, however far behind they are.
Instant SilenceWatch::after_silence(std::size_t unanswered, Duration silence) const {
  if (unanswered >= unanswered_.size()) return kNever;
  return after_hold(std::max(unanswered_[unanswered] + round_trip_, heard_)) + silence;
}

}  // namespace plantain
