#include "core/link/health/ecn_validation.hpp"

#include <algorithm>
#include <utility>

#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

// Samples lost in a row. From the first number on, only samples are ECN-capable.
constexpr unsigned kLostForDoubt = 2;
constexpr unsigned kLostForFailure = 5;
// Between a failed link's samples, and from a forged mark until marks count again.
constexpr Duration kDistrust = 10s;
// A sender that responds to marks ends a run of them in a round trip or two.
constexpr Duration kLongestRunOfMarks = 2s;

}  // namespace

bool EcnDropDetector::admits(const Sample& burst, Instant now) {
  const bool is_in_doubt = lost_in_a_row_ >= kLostForDoubt;
  if (sample_ || now < next_trial_) return !is_in_doubt;
  sample_ = burst;
  if (is_in_doubt) trial_ = burst;
  return true;
}

void EcnDropDetector::note_sample_arrived() {
  sample_ = trial_ = std::nullopt;
  lost_in_a_row_ = 0;
}

EcnDropDetector::Blame EcnDropDetector::note_lost(TrafficClass traffic_class, std::uint64_t counter,
                                                  Instant now) {
  if (sample_ && sample_->traffic_class == traffic_class && sample_->first == counter) {
    sample_.reset();
    if (++lost_in_a_row_ >= kLostForFailure) next_trial_ = now + kDistrust;
    if (lost_in_a_row_ == kLostForFailure) return Blame::kEcnFromNowOn;
  }
  const bool was_tried =
      trial_ && trial_->traffic_class == traffic_class && counter >= trial_->first && counter <= trial_->last;
  return was_tried ? Blame::kEcn : Blame::kLink;
}

void EcnMarkValidator::note_data(std::uint8_t ecn, Instant now) {
  const Duration passed = std::min(now - std::exchange(last_data_, now), kReviewInterval);
  run_of_marks_ = ecn == kCongestionExperienced ? run_of_marks_ + passed : 0ns;
}

void EcnMarkValidator::note_forged_mark(Instant now) { last_forged_ = now; }

bool EcnMarkValidator::trusts_marks(Instant now) const {
  return now >= last_forged_ + kDistrust && run_of_marks_ < kLongestRunOfMarks;
}

}  // namespace plantain
