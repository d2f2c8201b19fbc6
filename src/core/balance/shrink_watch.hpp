// Decides when default routes leave one direction of a link that has shrunk, and when they return (rule B6).
// It has shrunk if it is overrun at clearly less than its stated rate, or than it used to carry. A link that
// is only full is never left. See journal/shrunken-links.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/base/decaying_penalty.hpp"
#include "core/balance/delivery_log.hpp"
#include "core/balance/ways_round.hpp"
#include "core/link/base/link_terms.hpp"
#include "core/linkstate/link_advice.hpp"

namespace plantain {

// Of the expected rate. Headers and the error of a learnt rate stay well within this.
inline constexpr double kShrunkShare = 0.8;
// What a link has carried in so many readings came out of no policer's bucket.
inline constexpr std::size_t kReadingsToProve = 12;

// To find out whether there is room for `rate` on top of `load`, on a link that should carry `most`.
ProbeOrder probe_for(double rate, double load, double most, double known_rate);

class ShrinkWatch {
 public:
  // What becomes of such traffic if the link gets that remedy.
  using Ways = absl::FunctionRef<WayRound(const Carriage&, Remedy)>;

  // After each reading. While the link is left, also between them.
  void note(const DeliveryLog& log, Ways ways, Instant now);
  void note_probe_passed() { has_passed_ = true; }
  // The neighbour says that it used to carry this. That counts only until a first verdict of its own.
  void recall(double rate);

  Remedy remedy() const { return remedy_; }
  // It is left, or would be if it had a better way round.
  bool falls_short(Instant now) const { return remedy_ != Remedy::kNone || now < short_until_; }
  const ProbeOrder& probe() const { return probe_; }
  double expected_rate() const;

 private:
  static constexpr Duration kMemory = 10min;

  bool has_shrunk(const DeliveryLog& log) const;
  bool has_shrunk_slightly(const DeliveryLog& log) const;
  void consider_leaving(const DeliveryLog& log, Ways ways, Instant now);
  void review(const DeliveryLog& log, Ways ways, Instant now);
  bool share(Ways ways, Instant now);
  // It stays in use until then.
  void come_back(Instant until);

  double stated_rate_ = 0;
  double shown_rate_ = 0;
  double proven_rate_ = 0;
  double steady_rate_ = 0;
  // What it is offered while it sheds. A starved neighbour may never have let it show more.
  double shed_traffic_ = 0;
  std::size_t readings_in_use_ = 0;
  bool has_come_back_ = false;  // By a probe.
  Instant short_until_{};

  Remedy remedy_ = Remedy::kNone;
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
  Instant last_way_round_{};
  ProbeOrder probe_;
  bool has_passed_ = false;
  bool was_relieved_ = false;  // Since it was left.
  Instant next_sharing_{};

  // Of those that soon followed a return. They damp a link that passes probes and fails its traffic, and
  // trials that keep failing.
  DecayingPenalty departures_{kMemory};
  Instant returned_{-1h};
};

}  // namespace plantain
