// Grades a link by the share of its datagrams that it has lately lost (rule L5).
#pragma once

#include <array>
#include <cstdint>

#include "core/link/link_constants.hpp"

namespace plantain {

// Grade 0 is clean. Grade 1 loses 1% or more, and each further one twice as much.
inline constexpr unsigned kWorstLossGrade = 7;

class LossMeter {
 public:
  void add(std::uint64_t arrived, std::uint64_t lost) {
    periods_[present_].arrived += arrived;
    periods_[present_].lost += lost;
  }
  void add_data(std::uint64_t arrived) {
    add(arrived, 0);
    periods_[present_].data += arrived;
  }
  // A datagram was lost once more, which nothing excuses. A grade does not end soon after.
  void note_lost_again() { lost_again_ = reviews_; }
  // A stall or a full link may explain these, unless such losses go on and on.
  void add_excused(std::uint64_t lost) { periods_[present_].excused += lost; }
  // So many that were counted as lost have come after all.
  void find(std::uint64_t late);
  // The link was full, which explains what it lost before that was noticed. A grade stands.
  void forgive();
  // Once every kReviewInterval.
  void review();

  unsigned grade() const { return grade_; }
  double loss() const { return loss_; }
  // Without traffic, polls are all the evidence.
  Duration idle_poll_gap() const;

 private:
  // Short enough for a mended link to be back within the five seconds that spreading may take.
  static constexpr std::size_t kPeriods = 2500ms / kReviewInterval;

  struct Period {
    std::uint64_t arrived = 0;
    std::uint64_t lost = 0;
    std::uint64_t excused = 0;
    std::uint64_t data = 0;  // Of those that arrived.
  };

  bool excuses_hold() const;
  void begin_grade(std::uint64_t data);
  bool may_end_grade(std::uint64_t data);

  std::array<Period, kPeriods> periods_{};
  std::size_t present_ = 0;
  unsigned grade_ = 0;
  double loss_ = 0;

  // Times are counted in reviews.
  std::uint64_t reviews_ = kPeriods;
  std::uint64_t lost_again_ = 0;
  std::uint64_t clean_since_ = 0;
  std::uint64_t ended_ = 0;
  unsigned relapses_ = 0;
  std::uint64_t data_at_grading_ = 0;
};

}  // namespace plantain
