// Chooses the port by which a record leaves: its path's if it is stamped, and otherwise a default route's.
#pragma once

#include "core/forward/default_routing.hpp"
#include "core/forward/path_following.hpp"

namespace plantain {

// How some other make of router would route a packet, in place of route_by_default().
using ForeignRouting = Decision (*)(RecordHeader header, const ForwardingTable& table,
                                    const NextRouters& next_routers);

class NextHop {
 public:
  NextHop(const ForwardingTable& table, const NextRouters& next_routers, ForwardCounters& counters,
          ForeignRouting legacy_routing)
      : table_(table), next_routers_(next_routers), counters_(counters), legacy_routing_(legacy_routing) {}

  // May mark the record and address it anew.
  Decision decide(Record& record) {
    Decision decision;
    if (table_.mode == Mode::kMultipath && !record.path_id.empty() && record.header.mark == 0) {
      PathStep step = follow_path(record.path_id, record.trail, table_.self,
                                  record.header.egress == table_.self, next_routers_);
      if (has_way_round(step.port, record)) step = {.downgrade = Downgrade::kPortDown};
      if (step.downgrade != Downgrade::kNone) counters_.downgrades[step.downgrade].add();
      record.header.mark = raw(step.downgrade);
      record.address_to(step.port != PortNumber::kNone ? step.to : Address{record.header.egress});
      decision.port = step.port;
    }
    if (decision.port == PortNumber::kNone) {
      decision = legacy_routing_ != nullptr && table_.mode == Mode::kLegacy
                     ? legacy_routing_(record.header, table_, next_routers_)
                     : route_by_default(record.header, record.trail, table_, next_routers_);
    }
    const bool is_spent =
        record.header.hops >= kMaxHops || record.header.size + kTrailHopSize > kMaxRecordSize;
    return is_spent && decision.port != PortNumber::kNone ? Decision{.drop = PacketDrop::kHopLimit}
                                                          : decision;
  }

 private:
  // A suspect port can still send, and is better than none.
  bool has_way_round(PortNumber port, const Record& record) const {
    if (!table_.failed_links->contains({table_.self, port})) return false;
    const PortNumber other = clear_way_to(record.header.egress, record.trail, *table_.routes, next_routers_);
    return other != PortNumber::kNone && other != port;
  }

  const ForwardingTable& table_;
  const NextRouters& next_routers_;
  ForwardCounters& counters_;
  ForeignRouting legacy_routing_;
};

}  // namespace plantain
