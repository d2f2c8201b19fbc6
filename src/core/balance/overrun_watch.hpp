// Says when one of this router's links cannot carry what it is offered, for whatever reason, and how much
// more than before it delivers (rule B7). Other routers judge by that whether it will do as a way round.
#pragma once

#include <optional>

#include "core/balance/delivery_log.hpp"
#include "core/link/base/link_terms.hpp"
#include "core/wire/overrun_report.hpp"

namespace plantain {

// For traffic that has moved to show what it does to its new way.
inline constexpr Duration kTrialTime = 2s;
// A statement is renewed when a figure is off by this share of the traffic.
inline constexpr double kOverrunCoarseness = 0.1;

inline Carriage carriage_of(const Overrun& overrun) { return {overrun.delivered, overrun.lost}; }

class OverrunWatch {
 public:
  // After each reading. An overrun is remembered while another router awaits `wanted` of room.
  void note(const DeliveryLog& log, std::optional<double> wanted, Instant now);
  void note_probe_passed();

  // It changes only when it is clearly out of date, and names no port.
  const std::optional<Overrun>& statement() const { return statement_; }
  // Of whether the link has gained the room that is wanted.
  const ProbeOrder& probe() const { return probe_; }

 private:
  void look_back(const DeliveryLog& log, std::optional<double> wanted, Instant now);
  bool is_outdated_by(const Overrun& present, Instant now) const;

  std::optional<Overrun> statement_;
  Carriage overrun_;  // What it delivered towards the end, and the most that it lost.
  Instant began_{};
  Instant stated_{};
  Instant last_overrun_{};
  double load_before_ = 0;
  ProbeOrder probe_;
};

}  // namespace plantain
