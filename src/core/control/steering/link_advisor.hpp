// The only way in which load reaches the links' costs. It reads each of the router's links, steers default
// routes off those that have shrunk, lets back those that the network cannot do without, and tells other
// routers which are overrun (rules B6 and B7).
#pragma once

#include "core/balance/need_watch.hpp"
#include "core/balance/overrun_watch.hpp"
#include "core/balance/rate_reminder.hpp"
#include "core/balance/shed_load.hpp"
#include "core/balance/shrink_watch.hpp"
#include "core/control/prefixes/shared_prefixes.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/linkstate/link_state.hpp"

namespace plantain {

class LinkAdvisor {
 public:
  explicit LinkAdvisor(WaysRound& ways) : ways_(ways) {}

  // Call it at least every 100 ms. Returns whether the report has changed.
  bool advance(LinkState& link_state, LinkStateShell& shell, const Graph& graph, const PrefixTable& prefixes,
               Instant now);
  // Traffic that is on trial may be losing, and must not wait for the next reading.
  void note_overrun(Instant now);
  Instant next_wake() const { return next_review_; }
  const OverrunReport& report() const { return report_; }
  const std::vector<SampledPort>& sampled_ports() const { return sampled_ports_; }
  // It has shrunk, and nothing is to use it.
  bool is_last_resort(PortNumber port) const;

 private:
  struct Port {
    Address far_end;
    ShedLoad shed;
    DeliveryLog log;
    OverrunWatch overrun;
    ShrinkWatch shrink;
    Absence while_shrunk;
    NeedWatch need;
    RateReminder reminder;
    std::uint64_t probes_passed = 0;
    std::shared_ptr<FlowSampler> sampler;  // While the link is kept for the sake of another.
  };

  void watch(Port& port, Address link, const LinkReading& reading, const Graph& graph, Instant now);
  void sample(Port& port, Address link, const Graph& graph, Instant now);
  void review(Port& port, Address link, const Graph& graph, Instant now);
  void judge_need(Port& port, Address link, const Adjacency& adjacency, const Graph& graph,
                  Instant now) const;
  static void describe(const Port& port, PortNumber number, bool is_up, OverrunReport& report);

  WaysRound& ways_;
  SharedPrefixes shared_prefixes_;
  absl::btree_map<PortNumber, Port> ports_;
  OverrunReport report_;
  std::vector<SampledPort> sampled_ports_;
  Instant next_reading_{};
  Instant next_review_ = kNever;
};

}  // namespace plantain
