// Measures what one direction of a link delivers and loses, whatever the cause (rule B7).
#pragma once

#include "core/balance/delivery_log.hpp"

namespace plantain {

// The difference of two flooded losses may be off by this share of the traffic.
inline constexpr double kLossCoarseness = 0.05;
// What promise 3 allows.
inline constexpr double kAllowedLoss = 1e-3;

class LossGauge {
 public:
  // After each reading, or silence.
  void note(const DeliveryLog& log, unsigned loss_grade);

  // It loses nothing unless it has done so for a glance.
  const Carriage& present() const { return present_; }
  std::size_t readings_with_loss() const { return spell_; }
  bool loses_now() const { return spell_ > 0 && calm_ == 0 && present_.lost > 0; }
  // It is offered no more than it delivers, and only its backlog is left.
  bool is_relieved() const { return is_relieved_; }
  // It had room before, and its traffic heeds no loss. TCP that fills it loses as much only for moments.
  bool is_flooded() const { return had_room_ && !has_eased_ && !present_.is_responsive(); }
  bool is_graded() const { return harm_ > 0; }
  // The share that repair would leave of any traffic, however little: at worst, and most likely.
  double harm() const { return harm_; }
  double likely_harm() const { return likely_harm_; }
  bool is_harmful() const;
  // Most likely, though it may be harmful at worst.
  bool does_repair_hide_loss() const { return is_graded() && likely_harm_ <= kAllowedLoss; }
  // What it is offered, even if it delivers none of it.
  double traffic() const { return traffic_; }
  // What it delivered before its present loss. TCP offers only what it gets.
  double former_traffic() const { return former_traffic_; }

 private:
  Carriage present_;
  std::size_t spell_ = 0;
  std::size_t calm_ = 0;     // Readings since the last with loss.
  double most_offered_ = 0;  // In this spell.
  bool had_room_ = false;    // Before it.
  bool has_eased_ = false;   // Its traffic has fallen by a fifth since.
  bool is_relieved_ = false;
  double traffic_ = 0;
  double harm_ = 0;
  double likely_harm_ = 0;
  double former_traffic_ = 0;
};

}  // namespace plantain
