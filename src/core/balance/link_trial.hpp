// Decides whether one direction of a faulty link is costed out (rule B7). While traffic that the choice can
// affect is being lost, it tries the other choice now and then, and keeps the one that loses less. Nothing is
// foreseen: the map only says whose loss may be its doing. See journal/link-trials.md.
#pragma once

#include "core/balance/link_kin.hpp"
#include "core/balance/link_meter.hpp"
#include "core/balance/loss_board.hpp"
#include "core/balance/trial_turns.hpp"

namespace plantain {

class LinkTrial {
 public:
  struct Scene {
    LinkOnMap map;
    LinkMeter& meter;
    const LossBoard& board;
    bool is_held_down = false;
    bool is_held_for_failure = false;
  };

  // After each reading. While the link is out, also after each report of loss.
  void note(const Scene& scene, Instant now);
  // `left` are the links that have just been costed out.
  void note_new_costs(std::span<const Address> left, bool are_of_others, Instant now);

  const LinkAdvice& advice() const { return advice_; }
  // It has cause to try leaving, even if it has not shrunk.
  bool may_leave(Instant now) const { return kin_.has_bequest() || was_graded(now); }
  bool was_graded(Instant now) const;
  bool was_harmful() const { return absence_.was_harmful; }  // In its present or last absence.
  bool may_get_bequest() const { return kin_.may_get_bequest(); }

 private:
  using Losses = absl::btree_map<Address, double>;

  // The present or last one.
  struct Absence {
    Carriage before;
    bool had_transfers = false;  // Then `before` counts what they held back as lost.
    double held_back = 0;
    bool was_harmful = false;
    bool was_steered = false;
    bool saw_room = false;  // That is why it left.
    Instant since{-1h};
    Losses lost_in_series;  // Before it left.
    Instant rise_since = kNever;
  };
  // Of another link's loss, since this one was last in use.
  struct Baseline {
    double least = 0;
    double most = least;
  };
  // Why it came back though it was not mended.
  struct Need {
    Address culprit;
    double lost_there = 0;
    double lost_by_leaving = 0;
    double most_offered = 0;
    bool doubts_room = false;
    bool is_to_share = false;
    bool was_culprit_faulty = false;
    bool has_news = false;
    bool has_room = false;
  };
  // Of the loss of its heirs, the links that can have got its traffic.
  struct Rise {
    double lost = 0;
    double offered = 0;
    double taken = 0;                // The most by which one delivers more than before.
    std::optional<Address> culprit;  // Whose loss has risen most.
  };
  // Of the links that share a default route with it.
  struct Series {
    Losses lost;
    double at_stake = 0;  // What its leaving may spare.
    bool has_lasted = false;
  };

  bool is_suspected(const LossGauge& gauge, const Carriage& loss, Instant now) const;
  bool is_precaution(const LinkMeter& meter) const;
  void follow_baseline(const Scene& scene, Instant now);
  Rise rise_elsewhere(const Scene& scene, Instant now);

  bool has_own_cause(const Scene& scene, Instant now);
  Series loss_in_series(const Scene& scene, Instant now);
  void consider_leaving(const Scene& scene, Instant now);
  bool is_return_on_trial(Instant now) const;
  bool ends_need(const Scene& scene, double lost, Instant now);
  void leave(const Scene& scene, Losses lost_in_series, Instant now);

  bool may_be_last_resort(const Scene& scene, Instant now) const;
  void choose_remedy(const Scene& scene, const Rise& rise, Instant now);
  bool is_mended(const Scene& scene, Instant now) const;
  double risk_of_returning(const LossGauge& gauge, const Rise& rise, double spared, bool is_to_share,
                           Instant now) const;
  void consider_returning(const Scene& scene, const Rise& rise, Instant now);
  void come_back(const Scene& scene, const Rise& rise, bool undoes, bool is_to_share, Instant now);

  LinkAdvice advice_;
  LinkKin kin_;
  TrialTurns turns_;
  Absence absence_;
  std::optional<Need> need_;
  absl::btree_map<Address, Baseline> baseline_;  // What other links lose that is none of its doing.
  Losses unspared_;                              // What links in series lost while it was out.
  Instant last_graded_{-1h};
  Instant last_avoided_{-1h};  // As failed, or as a last resort.
  Instant mended_{-1h};
  Duration proof_{};  // For so long it must have no grade, to count as mended.
  Instant next_sharing_{};
  Instant last_resort_changed_{-1h};
  Duration last_resort_wait_{};
  Address last_resort_culprit_;
};

}  // namespace plantain
