// Decides whether a link loses too much, from gaps in what arrives (rules D5 and D6).
//
// It is a cumulative-sum test: each loss raises a score and each arrival lowers it by one, weighted so
// that it climbs when more than about 0.1% is lost. While the score is open the neighbour is asked for extra
// beats, so that an idle link is judged as fast as a busy one.
#pragma once

#include <cstdint>

#include "common/base/time.hpp"
#include "core/linkstate/loss_counter.hpp"

namespace plantain {

class LossMeter {
 public:
  // The score outlives a session, so that a flapping link stays damped.
  void begin_session() { counter_ = {}; }

  // Takes the session's totals, once a beat, and returns how many datagrams are newly known to be lost.
  std::uint64_t sample(const ReplayWindow& beats, const DataArrivals& data);
  void charge_loss(std::uint64_t datagrams, Instant now);
  void charge_flap(Instant now);
  // Other ports have all the probes. A link that has stopped losing is let back until its next loss.
  void go_without_probes(Instant now);

  bool is_lossy() const { return lossy_; }
  bool is_undecided() const { return score_ > 0 || counter_.has_open_gap(); }
  bool wants_probes(Instant now) const;

 private:
  LossCounter counter_;
  std::uint64_t score_ = 0;
  bool lossy_ = false;
  Instant last_loss_{};
};

}  // namespace plantain
