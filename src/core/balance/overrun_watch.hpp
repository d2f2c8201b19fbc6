// Says when one of this router's links cannot carry what it is offered, for whatever reason, and how much
// more than before it delivers (rule B7). Other routers judge by that whether it will do as a way round.
#pragma once

#include <optional>

#include "core/balance/delivery_log.hpp"
#include "core/wire/overrun_report.hpp"

namespace plantain {

// For traffic that has moved to show what it does to its new way.
inline constexpr Duration kTrialTime = 2s;

inline Carriage carriage_of(const Overrun& overrun) { return {overrun.delivered, overrun.lost}; }

class OverrunWatch {
 public:
  // After each reading. An overrun is remembered while another router awaits its end.
  void note(const DeliveryLog& log, bool is_awaited, Instant now);
  void note_probe_passed();

  // It changes only when it is clearly out of date, and names no port.
  const std::optional<Overrun>& statement() const { return statement_; }
  // The traffic that did not fit, while it is worth probing whether it would now. Otherwise 0.
  double surge_to_probe() const { return is_awaited_ && statement_ && statement_->is_over ? surge_ : 0; }
  double load_before() const { return load_before_; }

 private:
  bool is_outdated_by(const Overrun& present, Instant now) const;

  std::optional<Overrun> statement_;
  Overrun worst_;
  Instant began_{};
  Instant stated_{};
  Instant last_overrun_{};
  double load_before_ = 0;
  double surge_ = 0;
  bool is_awaited_ = false;
};

}  // namespace plantain
