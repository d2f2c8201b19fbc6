// A limit on the lower-effort class can pass for one on the link, since the link's pace squeezes that class
// first and so ends the loss. This keeps what the class was offered then, for a probe to try (rule B6).
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "common/base/time.hpp"
#include "core/link/link_constants.hpp"

namespace plantain {

class SqueezedClass {
 public:
  // At each review. `offered_bytes` counts from any time.
  void note(std::uint64_t offered_bytes, bool is_squeezed, bool is_probed, Instant now) {
    const double seconds = (now - std::exchange(noted_, now)) / 1.0s;
    const auto bytes = static_cast<double>(offered_bytes - std::exchange(offered_bytes_, offered_bytes));
    if (seconds > 0) lately_ = std::lerp(bytes / seconds, lately_, std::exp(-seconds / (kSpan / 1.0s)));
    // A probe of a trickle would take many seconds.
    if (is_squeezed && lately_ > kSlowestLink / 4) rate_ = std::max(rate_, lately_);
    if (is_squeezed || is_probed) wanted_until_ = now + kMemory;
    if (now > wanted_until_) rate_ = 0;
  }
  void forget() { rate_ = 0; }

  // In bytes a second, or 0.
  double rate() const { return rate_; }

 private:
  static constexpr Duration kSpan = 300ms;
  static constexpr Duration kMemory = 5s;

  std::uint64_t offered_bytes_ = 0;
  Instant noted_{};
  Instant wanted_until_{};
  double lately_ = 0;
  double rate_ = 0;
};

}  // namespace plantain
