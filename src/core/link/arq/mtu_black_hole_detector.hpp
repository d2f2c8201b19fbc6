// Finds that the underlay drops a stream's large datagrams without a word (rule L2).
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "common/base/time.hpp"

namespace plantain {

class MtuBlackHoleDetector {
 public:
  void note_accepted(std::size_t size) {
    passed_ = std::max(passed_, size);
    if (rounds_.empty()) return;
    rounds_.erase(
        std::remove_if(rounds_.begin(), rounds_.end(), [&](std::size_t lost) { return lost <= size; }),
        rounds_.end());
  }

  // What left at `sent` is lost, and what left at `proof` has arrived. Returns whether its size is to blame.
  bool note_lost(std::size_t size, Instant sent, Instant proof) {
    if (rounds_.empty() || sent > proof_) {
      rounds_.push_back(size);
      proof_ = proof;
    }
    rounds_.back() = std::max(rounds_.back(), size);
    if (rounds_.size() < rounds_.capacity()) return false;
    rounds_.clear();
    return true;
  }

  // The largest that was accepted since the last review but one.
  std::size_t passes() const { return std::max(passed_, passed_before_); }
  void review() { passed_before_ = std::exchange(passed_, 0); }

 private:
  // The largest loss of each round, unless one as large has arrived since. Something has arrived between any
  // two rounds, so an outage is only one.
  boost::container::static_vector<std::size_t, 5> rounds_;
  Instant proof_{};
  std::size_t passed_ = 0;
  std::size_t passed_before_ = 0;
};

}  // namespace plantain
