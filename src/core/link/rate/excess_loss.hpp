// Tells a rise in loss from what the link loses of itself (rule L6). Only what is lost while the sender has
// slowed down can raise the link's own share.
#pragma once

#include "core/link/rate/round_meter.hpp"

namespace plantain {

class ExcessLoss {
 public:
  // Chance seldom explains so many datagrams.
  static constexpr double kConvincing = 4;

  // While `is_probing`, the pace is just above a known rate, and any loss is expected to be its doing.
  void add(const Round& round, bool is_probing);
  void note_dip(const Losses& losses) { in_dips_ = in_dips_.halved() + losses; }
  // Some that the last dip seemed to have lost may be among them.
  void note_overtaken_after_dip(double count) { in_dips_.missing -= std::min(count, in_dips_.missing); }
  void end() { excess_ = 0; }

  bool has_begun() const { return excess_ > 0; }
  // Over so many datagrams.
  bool is_convincing(double count, bool is_probing) const;
  double own() const;
  // 0 while it rests on a loss or two, as an emptied bucket gives any dip.
  double proven_own() const { return in_dips_.missing >= kConvincing - 1 ? own() : 0; }
  // A wide margin is safe: on a full link repairs add to the load, so the loss soon outgrows it.
  double tolerated() const { return std::min(2 * own(), (1 + 2 * own()) / 3); }

 private:
  Losses in_dips_;
  Losses calm_;  // While there is a shortfall.
  // Both are cumulative sums, in datagrams.
  double excess_ = 0;
  double shortfall_ = 0;
};

}  // namespace plantain
