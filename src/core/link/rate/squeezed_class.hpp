// A limit on one class can pass for one on the link, if the link's pace squeezes that class and so ends the
// loss. This keeps what the class was offered then, for a probe to try (rule B6).
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "common/base/time.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {

class SqueezedClass {
 public:
  // At each review of each worker, with what that worker was offered in the `span` since its last.
  void note(std::uint64_t offered_bytes, Duration span, bool is_squeezed, bool is_probed, Instant now) {
    const Duration passed = std::max(now - std::exchange(noted_, std::max(now, noted_)), 0ns);
    lately_ *= kept_after(passed);
    if (span > 0ns) lately_ += static_cast<double>(offered_bytes) / (span / 1.0s) * (1 - kept_after(span));
    // A probe of a trickle would take many seconds.
    if (is_squeezed && lately_ > kSlowestLink / 4) rate_ = std::max(rate_, lately_);
    if (is_squeezed) squeezed_ = now;
    if (is_squeezed || is_probed) wanted_until_ = now + kMemory;
    if (now > wanted_until_) rate_ = 0;
  }
  void forget() { rate_ = 0; }
  // Only traffic can tell whether a surge into a lasting limit is over.
  bool is_stale(Instant now) const { return rate_ > 0 && now > squeezed_ + kMemory; }

  // In bytes a second, or 0.
  double rate() const { return rate_; }

 private:
  static constexpr Duration kSpan = 300ms;
  static constexpr Duration kMemory = 5s;

  static double kept_after(Duration time) { return std::exp(-(time / 1.0s) / (kSpan / 1.0s)); }

  Instant noted_{};
  Instant squeezed_{};
  Instant wanted_until_{};
  double lately_ = 0;
  double rate_ = 0;
};

}  // namespace plantain
