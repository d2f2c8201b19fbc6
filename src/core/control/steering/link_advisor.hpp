// The only way in which loss and load reach the links' costs (rules B6 and B7).
#pragma once

#include "core/balance/link_trial.hpp"
#include "core/balance/loss_teller.hpp"
#include "core/balance/rate_reminder.hpp"
#include "core/balance/shed_load.hpp"
#include "core/control/prefixes/shared_prefixes.hpp"
#include "core/linkstate/link_state.hpp"

namespace plantain {

// The least time between one router's reports of loss, while so many links have one anywhere.
Duration report_gap(std::size_t links_reported, std::size_t routers);

class LinkAdvisor {
 public:
  // Call it at least every 100 ms. Returns whether the report has changed.
  bool advance(LinkState& link_state, LinkStateShell& shell, const Graph& graph, const PrefixTable& prefixes,
               Instant now);
  // Any router's report, this one's too.
  void hear(RouterId origin, const OverrunReport& report, Instant now);
  void note_new_costs(const Graph& graph, std::span<const EdgeIndex> repriced, Instant now);
  Instant next_wake() const { return next_review_; }
  const OverrunReport& report() const { return report_; }
  // It has shrunk, and nothing is to use it.
  bool is_last_resort(PortNumber port) const;
  // It is out for its loss, and will have its traffic back all at once.
  bool is_out_for_loss(PortNumber port) const;

 private:
  struct Port {
    Address far_end;
    ShedLoad shed;
    LinkMeter meter;
    LossTeller teller;
    LinkTrial trial;
    RateReminder reminder;
    std::uint64_t probes_passed = 0;
  };

  void read(Port& port, const Adjacency& adjacency, Address link, bool is_lossy, LinkStateShell& shell,
            Instant now);

  LossBoard board_;
  SharedPrefixes shared_prefixes_;
  OwnerSets owner_sets_;
  absl::btree_map<PortNumber, Port> ports_;
  OverrunReport report_;
  Instant reported_{};
  Instant next_reading_{};
  Instant next_review_ = kNever;
};

}  // namespace plantain
