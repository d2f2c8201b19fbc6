#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace plantain {

// Accepts each counter at most once. One that is too far behind to tell is refused.
class ReplayWindow {
 public:
  bool accept(std::uint64_t counter) {
    if (counter > highest_) {
      const std::uint64_t word = highest_ / 64;
      const std::uint64_t ahead = std::min<std::uint64_t>(counter / 64 - word, kWords);
      for (std::uint64_t i = 1; i <= ahead; ++i) seen_[(word + i) % kWords] = 0;
      highest_ = counter;
    } else if (counter == 0 || highest_ - counter >= kDepth || has(counter)) {
      return false;
    }
    seen_[counter / 64 % kWords] |= std::uint64_t{1} << (counter % 64);
    return true;
  }

  // Bit 63 - i tells whether highest() - i was accepted.
  std::uint64_t recent() const {
    const unsigned top = highest_ % 64;
    const std::uint64_t newer = seen_[highest_ / 64 % kWords] << (63 - top);
    const std::uint64_t older = top == 63 ? 0 : seen_[(highest_ / 64 - 1) % kWords] >> (top + 1);
    return newer | older;
  }

  std::uint64_t highest() const { return highest_; }

 private:
  static constexpr std::uint64_t kWords = 32;
  static constexpr std::uint64_t kDepth = (kWords - 1) * 64;

  bool has(std::uint64_t counter) const { return (seen_[counter / 64 % kWords] >> (counter % 64) & 1) != 0; }

  std::uint64_t highest_ = 0;
  std::array<std::uint64_t, kWords> seen_{};
};

}  // namespace plantain
