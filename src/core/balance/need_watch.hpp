// Decides when a link that is lossy or held down is used all the same: while its traffic would lose more on
// the way round than it does here after repair (rule B7).
#pragma once

#include "core/balance/ways_round.hpp"

namespace plantain {

// As lossy, by either end.
bool is_costed_out(Address link, const Graph& graph);

// Rates are in bytes a second.
struct LossyLink {
  Address address;
  RouterId neighbor{};
  Cost cost = 0;  // As configured.
  unsigned loss_grade = 0;
  Duration round_trip{};
  bool is_in_use = false;  // Neither end costs it out.
  Carriage onward;
  Carriage back;
  const SampledRoutes* sampled = nullptr;  // Of `onward`.
};

class NeedWatch {
 public:
  // After each reading.
  void note(const LossyLink& link, const WaysRound& ways, const Graph& graph, Instant now);
  void note_clean();

  bool is_needed() const { return need_.has_value(); }
  // The other end would take it for a trial's finding if the culprit were awaited.
  bool is_untried() const { return need_ && need_->is_untried; }
  const Absence& absence() const { return absence_; }

 private:
  struct Need {
    Address culprit;
    Instant last_borne_out;
    Instant trial_ends;
    bool is_proven = false;
    bool is_untried = false;  // That will do only while the link costs nothing.
    bool was_in_use = false;
    Instant costly_since = kNever;  // Keeping the link may have cost packets ever since.
    double lost_there = 0;          // The most that the culprit has lost.
  };
  // The link was brought back for this overrun, and did not help.
  struct Acquittal {
    WaysRound::DatedOverrun overrun;
    Instant until;
    double lost_here = 0;  // If the link overflowed, and lost more.
    double traffic = 0;    // What leaving it would add to that overrun.
  };

  double overflow_of(const LossyLink& link) const;
  bool may_gain_by_leaving(const LossyLink& link, const WaysRound& ways, const Graph& graph) const;
  static bool is_free_to_keep(const Need& need, const LossyLink& link, Instant now);
  double room_wanted(const LossyLink& link, Heading heading) const;
  bool does_more_harm(const Need& need, const LossyLink& link) const;
  bool may_be_bystander(const Need& need, const LossyLink& link, const WaysRound& ways, const Graph& graph,
                        Instant now) const;
  bool lasts(Need& need, const LossyLink& link, const WaysRound& ways, const Graph& graph, Instant now);
  bool way_round_lacks_room(const LossyLink& link, const WaysRound& ways, const Graph& graph);
  bool way_round_may_lack_room(const LossyLink& link, const WaysRound& ways, const Graph& graph);
  bool way_round_loses(const LossyLink& link, const WaysRound& ways, const Graph& graph, Instant now);
  bool is_acquitted(Address other, const WaysRound& ways) const;
  bool relieves(Address culprit, const LossyLink& link, const WaysRound& ways, const Graph& graph);

  Absence absence_{.is_for_loss = true};
  std::optional<Need> need_;
  std::optional<Address> last_proven_;  // Its culprit. A slight grade comes and goes.
  absl::btree_map<Address, Acquittal> acquitted_;
  Instant next_guess_{};
};

}  // namespace plantain
