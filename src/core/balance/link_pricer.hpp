// Sets the price of one direction of a link from what it is offered (rules B1 and B2). This is the only
// controller: sources merely follow prices, so it makes no difference whether one or a thousand use the link.
#pragma once

#include <optional>

#include "core/balance/load_history.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

class LinkPricer {
 public:
  static constexpr Duration kInterval = 100ms;

  // Call it about every kInterval. Returns whether the price has changed.
  bool note(const LinkReading& reading, Instant now);
  // Sources have just begun to use a link that came back or got cheaper.
  void note_new_ways(Instant now);
  void note_rise_elsewhere() { is_contested_ = true; }

  bool has_price() const { return steps_ != 0; }
  LinkPrice price_for(PortNumber port) const { return {port, fullness_percent_, steps_}; }

 private:
  double price() const { return steps_ / LinkPrice::kStepsPerUnit; }
  double highest_aim() const;
  std::optional<LinkLoad> load_if_deserted(Instant now) const;
  bool has_had_relief() const;
  std::optional<LinkLoad> load_if_too_high() const;
  std::optional<LinkLoad> load_if_too_low(Instant now) const;
  void note_answer(bool rises, Instant now);
  bool rests_partly_full() const;
  bool lacks_room_for_lump(LinkLoad load, Instant now) const;
  void note_lump(double load, bool rises, Instant now);
  void adapt(double error, Instant now);
  double rise_for(double load, double error) const;
  double fall_for(LinkLoad load, double error) const;
  bool step(LinkLoad load, Instant now);

  LoadHistory history_;         // Since sources have answered the last step.
  bool is_pressed_ = false;     // It has a long queue, or has just refused packets.
  bool stays_pressed_ = false;  // At the last step, and ever since.
  Instant last_refusal_ = Instant::min();
  Instant new_ways_until_ = Instant::min();
  std::uint16_t steps_ = 0;
  std::uint8_t fullness_percent_ = 0;

  Instant last_step_ = Instant::min();
  double last_load_ = 0;
  double last_error_ = 0;
  double last_change_ = 0;
  double gain_ = 0;
  double largest_fall_ = 0;
  int rises_in_a_row_ = 0;
  int unanswered_rises_ = 0;
  bool is_contested_ = false;  // Another link's price has risen since the last step.
  double tolerated_load_ = 0;
  Duration extra_wait_{};  // For an answer.
  Duration patience_{};    // After a step, before the price may fall.

  bool had_idle_fall_ = false;  // The step before the last was a fall that let nothing back.
  double lump_ = 0;             // The load that one fall let back, and that did not fit.
  Instant lump_until_ = Instant::min();
};

}  // namespace plantain
