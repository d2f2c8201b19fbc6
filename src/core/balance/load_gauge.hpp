// Decides what the network is told of one link's rate and load, and when (rule B1). Every report wakes every
// router, so it tells only what could change a decision: the fuller the link, the finer.
#pragma once

#include <optional>

#include "core/balance/flood_allowance.hpp"
#include "core/balance/load_history.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

class LoadGauge {
 public:
  // Returns whether there is news. `price` is the link's own, and `is_repriced` says that it has just
  // changed.
  bool note(LinkReading reading, LinkPrice price, bool is_repriced, Instant now);
  const LinkPrice& told() const { return told_; }
  // A probe has carried more than overran the link, which voids what it had learnt until it overflows again.
  bool is_past_learnt_rate(const LinkReading& reading) const {
    return reading.refused_bytes == refused_at_probe_;
  }

 private:
  double rate_to_tell(const LinkReading& reading, bool has_price, Instant now);

  LoadHistory history_;  // Since the load that was told.
  LinkPrice told_;
  double stated_rate_ = 0;
  bool has_new_statement_ = false;  // Since `told_`, whose rate it voids.
  Instant rate_known_at_ = Instant::min();
  std::uint64_t probes_passed_ = 0;
  std::optional<double> refused_at_probe_;
  Instant last_refusal_ = Instant::min();
  bool was_caught_changing_ = false;  // The load that was told is of one reading, and may be half of a step.
  FloodAllowance allowance_;
};

}  // namespace plantain
