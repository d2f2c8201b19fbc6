// Seeded randomness that draws the same on every host and standard library. Not for secrets.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "common/base/time.hpp"

namespace plantain {

// The SplitMix64 finaliser: a bijection that scatters neighbouring numbers.
constexpr std::uint64_t scramble(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Maps evenly spread bits to [0, 1).
constexpr double to_fraction(std::uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

class Random {
 public:
  // Different `purpose`s draw independently from one seed.
  explicit Random(std::uint64_t seed, std::uint64_t purpose = 0)
      : state_(scramble(scramble(seed) + purpose)) {}

  std::uint64_t next() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  double fraction() { return to_fraction(next()); }
  bool chance(double share) { return fraction() < share; }
  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }

  template <typename T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[below(left)]);
  }

 private:
  std::uint64_t state_;
};

}  // namespace plantain
