// Decides what the network is told of one direction of a link (rule B7): its loss, and afterwards its room.
#pragma once

#include <array>
#include <optional>

#include "core/balance/flood_allowance.hpp"
#include "core/balance/link_meter.hpp"
#include "core/link/base/link_terms.hpp"
#include "core/wire/overrun_report.hpp"

namespace plantain {

class LossTeller {
 public:
  // After each reading. `wanted` is the most that a faulty link that loses delivers, anywhere.
  void note(const LinkMeter& meter, bool may_leave, double wanted, Instant now);
  void note_probe_passed();
  // Some link has been costed out. Both its directions must have the same name.
  void note_departure(Address link, Instant now);

  // It changes only when it is clearly out of date, and names no port.
  const std::optional<Overrun>& told() const { return told_; }
  // Of whether the link has grown since it lost.
  const ProbeOrder& probe() const { return probe_; }

 private:
  struct Departure {
    Address link;
    Instant at{-1h};
    double load_before = 0;  // Of this link.
  };

  bool is_outdated_by(const Overrun& fact, const LossGauge& gauge, Instant now) const;
  void forget();

  std::optional<Overrun> told_;
  Instant told_at_{};
  FloodAllowance allowance_{12, 1250ms};
  bool is_losing_ = false;
  Carriage when_full_;
  double load_before_ = 0;
  std::array<double, 4> loads_{};  // Of the last readings.
  Departure departure_;            // The last.
  Instant last_loss_{};
  Instant wanted_until_{};
  Instant trial_until_{};
  ProbeOrder probe_;
};

}  // namespace plantain
