// Sets the price of one direction of a link from what it is offered (rules B1 and B2). This is the only
// controller: sources merely follow prices, so it makes no difference whether one or a thousand use the link.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "core/balance/load_history.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

class LinkPricer {
 public:
  static constexpr Duration kInterval = 100ms;

  // Call it about every kInterval. Returns whether the price has changed. `price_round` is by WayPrices.
  bool note(
      const LinkReading& reading, Instant now, absl::FunctionRef<double()> price_round = [] { return 0.0; });
  // In place of note(), for a link with no rate and no price. Once it has a rate, these readings count too.
  void note_unrated(const LinkReading& reading, Instant now);
  // Sources have just begun to use a link that came back or got cheaper.
  void note_new_ways(Instant now);
  // The round trip to the sources of its traffic, as far as that is known.
  void expect_delay(Duration delay) { delay_ = delay; }
  void note_rise_elsewhere() { is_contested_ = true; }

  bool has_price() const { return steps_ != 0; }
  LinkPrice price_for(PortNumber port) const { return {port, fullness_percent_, steps_}; }

 private:
  double price() const { return steps_ / LinkPrice::kStepsPerUnit; }
  double highest_aim() const;
  std::optional<LinkLoad> load_if_deserted(Instant now) const;
  std::optional<LinkLoad> load_if_too_high() const;
  std::optional<LinkLoad> load_if_too_low(Instant now) const;
  bool is_lull(LinkLoad load, Instant now);
  bool makes_way(Instant now);
  void adapt(double error, Instant now);
  double rise_for(double load, double error) const;
  double fall_for(LinkLoad load, double error) const;
  bool step(LinkLoad load, double queued_seconds, bool is_hemmed_in, Instant now);

  LoadHistory history_;         // Since sources have answered the last step.
  bool is_pressed_ = false;     // It has a long queue, or has just refused packets.
  bool stays_pressed_ = false;  // At the last step, and ever since.
  Instant last_refusal_ = Instant::min();
  Instant new_ways_until_ = Instant::min();
  Instant avoided_until_ = Instant::min();  // By routes, since it was lossy.
  Instant low_since_ = kNever;
  std::uint16_t steps_ = 0;
  std::uint8_t fullness_percent_ = 0;

  Instant last_step_ = Instant::min();
  double last_error_ = 0;
  double last_change_ = 0;
  double gain_ = 0;
  int unanswered_rises_ = 0;
  bool is_contested_ = false;  // Another link's price has risen since the last step.
  bool is_tolerant_ = false;   // A rise since the last fall was contested.
  Duration delay_{};
  Duration patience_{};  // After a step, before the price may fall.
};

}  // namespace plantain
