// Shares a worker's time evenly among the inputs that want it. One read of the links can bring a hundred
// times the work of one read of the device, so taking turns by reads would starve the customers.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "common/base/time.hpp"

namespace plantain {

template <std::size_t kInputs>
class FairTurns {
 public:
  // The ready input that has had least. One that is not ready saves nothing up.
  std::optional<std::size_t> next(const std::array<bool, kInputs>& ready) {
    std::optional<std::size_t> least;
    for (std::size_t input = 0; input < kInputs; ++input) {
      if (ready[input] && (!least || served_[input] < served_[*least])) least = input;
    }
    if (!least) return least;
    const Duration level = served_[*least];
    for (Duration& served : served_) served = std::max(served - level, Duration{});
    return least;
  }

  void charge(std::size_t input, Duration time) { served_[input] += std::min(time, kLongestRead); }

 private:
  // A read that takes longer has lost its core meanwhile, which is not its input's doing.
  static constexpr Duration kLongestRead = 1ms;

  std::array<Duration, kInputs> served_{};  // Beyond the input whose turn it last was.
};

}  // namespace plantain
