// Decides whether one direction of a link has shrunk, and once it is left, whether it is mended (rule B6).
// It has shrunk if it is overrun at clearly less than its stated rate, or than it used to carry. A link that
// is only full has not. See journal/shrunken-links.md.
#pragma once

#include "common/base/decaying_penalty.hpp"
#include "core/balance/delivery_log.hpp"
#include "core/link/base/link_terms.hpp"

namespace plantain {

// Of the expected rate. Headers and the error of a learnt rate stay well within this.
inline constexpr double kShrunkShare = 0.8;
// What a link has carried in so many readings came out of no policer's bucket.
inline constexpr std::size_t kReadingsToProve = 12;

// To find out whether there is room for `rate` on top of `load`, on a link that should carry `most`.
ProbeOrder probe_for(double rate, double load, double most, double known_rate);

class DegradationDetector {
 public:
  // After each reading.
  void note(const DeliveryLog& log, Instant now);
  void note_probe_passed() { has_passed_ = true; }
  // The neighbour says that it used to carry this. That counts only until a first verdict of its own.
  void recall(double rate);

  // Routes leave it, which it must fall short for. It is then probed until it is mended, or they come back.
  void leave(const DeliveryLog& log, Instant now);
  void come_back();

  bool falls_short() const { return falls_short_; }
  bool is_left() const { return is_left_; }
  const ProbeOrder& probe() const { return probe_; }
  double expected_rate() const;

 private:
  static constexpr Duration kMemory = 10min;

  bool has_shrunk(const DeliveryLog& log) const;
  bool has_shrunk_slightly(const DeliveryLog& log) const;
  void await_mend(const DeliveryLog& log, Instant now);
  void acquit(Instant now);

  double stated_rate_ = 0;
  double shown_rate_ = 0;
  double proven_rate_ = 0;
  double steady_rate_ = 0;
  // What it is offered while it sheds. A starved neighbour may never have let it show more.
  double shed_traffic_ = 0;
  std::size_t readings_in_use_ = 0;
  bool has_come_back_ = false;  // By a probe.
  bool falls_short_ = false;

  bool is_left_ = false;
  Carriage before_leaving_;
  double last_delivered_ = 0;  // In the glance before it was left.
  double traffic_ = 0;         // That it must have room for, to return.
  bool fails_a_class_ = false;
  bool has_room_beyond_class_ = false;
  Instant left_ = kNever;
  Instant borne_out_{};  // When traffic or a probe last showed that it falls short.
  std::uint64_t probes_failed_ = 0;
  std::uint64_t failed_before_leaving_ = 0;
  bool has_passed_too_soon_ = false;
  bool fails_short_trains_ = false;  // Then no bucket helps it, and one that passes will do.
  ProbeOrder probe_;
  bool has_passed_ = false;

  // Of those that soon followed a return. They damp a link that passes probes and fails its traffic.
  DecayingPenalty departures_{kMemory};
  Instant acquitted_{-1h};
};

}  // namespace plantain
