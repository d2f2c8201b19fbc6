// Two-stage failure detection for one session (rules D1 to D4, D8 and D9).
#pragma once

#include "common/base/time.hpp"
#include "core/linkstate/patience.hpp"

namespace plantain {

class Liveness {
 public:
  Liveness(const Timers& timers, Instant now)
      : heard_(now), heard_both_ways_(now), interval_(timers.quiet_beat()) {}

  // Something authentic arrived.
  void hear(bool neighbor_is_deaf, Instant now);
  // It was the newest beat, which says when the next comes. `none_missing`: it follows the last one.
  void hear_beat(const Timers& timers, Duration interval, bool none_missing, Instant now);
  // What is read up to the next beat may have been waiting since before the hint, and does not refute it.
  void hint_unreachable() { hinted_ = hint_is_fresh_ = true; }
  void accuse() { accused_ = true; }
  // Called at each beat, after the sockets were read. `own_lateness` is not held against the neighbour.
  void judge(const Timers& timers, Duration own_lateness, Duration least_patience, Instant now);

  Duration beat_interval() const { return interval_; }
  bool is_suspect() const { return silent_ || hinted_; }
  // Heard again after a silence, but not yet known to have lost nothing in it.
  bool is_on_probation(Instant now) const { return now < probation_until_; }
  // Patience is left out, or the neighbour's wait for two-way contact would come on top of it.
  bool is_deaf() const { return deaf_; }
  bool is_hinted() const { return hinted_; }
  bool is_dead() const { return dead_; }

 private:
  Duration slack(const Timers& timers) const;

  Instant heard_;
  Instant heard_both_ways_;
  Instant last_beat_ = heard_;
  Instant suspected_{};
  Instant probation_until_{};
  Duration interval_;
  Patience patience_;
  bool deaf_ = false;
  bool silent_ = false;
  bool awaits_beat_ = false;  // The first after a silence shows whether any was lost.
  bool hinted_ = false;
  bool hint_is_fresh_ = false;
  bool accused_ = false;  // By another router, since the neighbour was last heard.
  bool dead_ = false;
};

}  // namespace plantain
