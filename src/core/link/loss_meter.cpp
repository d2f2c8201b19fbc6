#include "core/link/loss_meter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace plantain {
namespace {

// Repair hides less than this at little cost in delay.
constexpr double kLossyShare = 0.01;
// One burst is no pattern, even if it falls across two periods.
constexpr std::size_t kLossyPeriods = 3;
constexpr int kMostExcusedPeriods = 9;
constexpr unsigned kWorstSlightGrade = 3;
// A link that loses again so soon after its return loses only under traffic, as behind a policer. It stays
// out for longer each time; the first hold still lets flows spread within five seconds of a mend.
constexpr std::uint64_t kRelapseWithin = 2s / kReviewInterval;
constexpr std::array<std::uint64_t, 4> kHolds{0, 1s / kReviewInterval, 8s / kReviewInterval,
                                              30s / kReviewInterval};

}  // namespace

void LossMeter::find(std::uint64_t late) {
  for (std::size_t age = 0; age < kPeriods && late > 0; ++age) {
    Period& period = periods_[(present_ + kPeriods - age) % kPeriods];
    for (std::uint64_t* lost : {&period.excused, &period.lost}) {
      const std::uint64_t found = std::min(*lost, late);
      *lost -= found;
      late -= found;
    }
  }
}

void LossMeter::forgive() {
  if (grade_ > 0) return;
  for (Period& period : periods_) period.lost = period.excused = 0;
}

bool LossMeter::excuses_hold() const {
  const auto has_lost = [](const Period& period) { return period.lost + period.excused > 0; };
  return std::ranges::count_if(periods_, has_lost) <= kMostExcusedPeriods;
}

void LossMeter::review() {
  const bool is_excused = excuses_hold();
  Period total;
  std::size_t lossy_periods = 0;
  std::uint64_t worst = 0;
  for (const Period& period : periods_) {
    const std::uint64_t lost = period.lost + (is_excused ? 0 : period.excused);
    total.arrived += period.arrived;
    total.lost += lost;
    total.data += period.data;
    lossy_periods += lost > 0;
    worst = std::max(worst, lost);
  }
  present_ = (present_ + 1) % kPeriods;
  periods_[present_] = {};
  ++reviews_;

  loss_ =
      total.lost == 0 ? 0 : static_cast<double>(total.lost) / static_cast<double>(total.lost + total.arrived);
  const unsigned measured =
      loss_ < kLossyShare ? 0 : std::min<unsigned>(std::log2(loss_ / kLossyShare) + 1, kWorstLossGrade);
  const bool is_pattern =
      lossy_periods >= kLossyPeriods &&
      static_cast<double>(total.lost - worst) > static_cast<double>(total.arrived) * kLossyShare / 2;
  // Each change is flooded, so a grade falls only by two, or when the loss has all but ended.
  if (measured > grade_ && is_pattern && std::exchange(grade_, measured) == 0) begin_grade(total.data);
  // Or a grade would end as soon as the excuses held again, and each return would count as a relapse.
  if (grade_ > 0 && !is_excused) {
    for (Period& period : periods_) period.lost += std::exchange(period.excused, 0);
  }
  if (measured > 0 && measured + 2 <= grade_) grade_ = measured;
  if (grade_ > 0 && may_end_grade(total.data)) {
    grade_ = 0;
    ended_ = reviews_;
  }
}

Duration LossMeter::idle_poll_gap() const {
  if (loss_ == 0) return 100ms;
  // The less a link loses, the more polls it could pass by luck.
  return grade_ > 0 && grade_ <= kWorstSlightGrade ? 5ms : 20ms;
}

void LossMeter::begin_grade(std::uint64_t data) {
  const bool is_relapse = reviews_ - ended_ <= kRelapseWithin;
  relapses_ = is_relapse ? std::min<unsigned>(relapses_ + 1, kHolds.size() - 1) : 0;
  data_at_grading_ = data;
  clean_since_ = reviews_;
}

// A link that is the only way goes on carrying its traffic, and proves itself by that.
bool LossMeter::may_end_grade(std::uint64_t data) {
  const bool carries_its_traffic = data > std::max(data_at_grading_ / 2, std::uint64_t{2 * kPeriods});
  if (loss_ >= kLossyShare / 4 || (reviews_ < lost_again_ + kPeriods && !carries_its_traffic)) {
    clean_since_ = reviews_;
    return false;
  }
  return carries_its_traffic || reviews_ > clean_since_ + kHolds[relapses_];
}

}  // namespace plantain
