// Chooses the port by which a record leaves: by its plan, which is its path or the default route to its
// address, and by the one fallback (rule P2) if that is blocked.
#pragma once

#include "core/forward/default_routing.hpp"
#include "core/forward/path_following.hpp"
#include "core/forward/repair_paths.hpp"
#include "core/forward/way_search.hpp"

namespace plantain {

// How some other make of router would route a packet.
using ForeignRouting = Decision (*)(RecordHeader header, const ForwardingTable& table,
                                    const NextRouters& next_routers);

class NextHop {
 public:
  NextHop(const ForwardingTable& table, const NextRouters& next_routers, ForwardCounters& counters,
          ForeignRouting legacy_routing)
      : table_(table), next_routers_(next_routers), counters_(counters), legacy_routing_(legacy_routing) {}

  void note_new_table() {
    young_search_.forget_if_outdated();
    full_search_.forget_if_outdated();
    repairs_.forget_if_outdated();
  }

  // May stamp or mark the record, and address it anew.
  Decision decide(Record& record) {
    const Decision decision = choose(record);
    const bool is_spent =
        record.header.hops >= kMaxHops || record.header.size + kTrailHopSize > kMaxRecordSize;
    return is_spent && decision.port != PortNumber::kNone ? Decision{.drop = PacketDrop::kHopLimit}
                                                          : decision;
  }

  // Whether the record's plan leads over a link in doubt, as far as this router can tell. Some link is in
  // doubt.
  bool meets_doubt(Record record);

 private:
  Decision choose(Record& record) {
    const RecordHeader& header = record.header;
    if (table_.mode == Mode::kLegacy) {
      if (legacy_routing_ != nullptr) return legacy_routing_(header, table_, next_routers_);
    } else if (is_on_path(record)) {
      const PortNumber port = follow_stamp(record);
      if (port != PortNumber::kNone) return {port};
    }
    if (header.to_port == PortNumber::kNone) return route_by_default(header.to_router, record);
    if (const PortNumber port = follow_stretch(record); port != PortNumber::kNone) return {port};
    const Decision decision = route_by_default(header.egress, record);
    // One that will be held keeps its plan. Its source checked that with all the changes under way, of which
    // this router may have installed only some.
    if (decision.drop != PacketDrop::kTrail) head_for_egress(record, Downgrade::kStretchBlocked);
    return decision;
  }

  Decision route_by_default(RouterId router, Record& record) {
    if (router == table_.self) return {};
    const Decision present = route_to(router, record.trail, *table_.routes, next_routers_);
    return present.drop == PacketDrop::kNone ? present : fall_back(router, record, present);
  }

  // kNone if the path ends here, or is given up: the record is then addressed to its egress.
  PortNumber follow_stamp(Record& record) {
    const PathStep step = follow_path(record, table_.self, next_routers_);
    if (step.port == PortNumber::kNone) return head_for_egress(record, step.downgrade);
    const bool port_failed = table_.failed_links->contains({table_.self, step.port});
    // Only a young failure can lie further on, since sources stop using a path as soon as they hear.
    const bool is_blocked =
        port_failed ||
        (table_.steady_routes && path_meets_failure(record.path_id, step.hop, *table_.failed_links));
    if (is_blocked && has_alternate_path(record.header.egress, record.trail))
      return head_for_egress(record, port_failed ? Downgrade::kPortDown : Downgrade::kStretchBlocked);
    step.to.router != RouterId::kNone ? record.address_to(step.to) : complete(record);
    return step.port;
  }

  void complete(Record& record) {
    counters_.packets[PacketTotal::kCompleted].add();
    record.header.flags |= RecordHeader::kCompleted;
    record.address_to({record.header.egress});
  }

  // For a record that is addressed to a link. kNone if the way there is blocked.
  PortNumber follow_stretch(const Record& record) {
    const Address link{record.header.to_router, record.header.to_port};
    const PortNumber port = route_to_link(link, record.trail, table_, next_routers_).port;
    const bool is_blocked =
        port == PortNumber::kNone || (meets_failure(link, *table_.failed_links, table_) &&
                                      has_alternate_path(record.header.egress, record.trail));
    return is_blocked ? PortNumber::kNone : port;
  }

  PortNumber head_for_egress(Record& record, Downgrade reason) {
    if (reason != Downgrade::kNone && record.header.mark == 0) {
      counters_.count_downgrade(reason, record.payload, record.header.egress);
      record.header.mark = raw(reason);
    }
    record.address_to({record.header.egress});
    return PortNumber::kNone;
  }

  bool path_meets_failure(ByteView path_id, std::size_t hop, const FailedLinks& failed);
  bool has_alternate_path(RouterId egress, TrailView visited);
  Decision fall_back(RouterId router, Record& record, Decision present);
  bool has_just_lost_route(RouterId egress) const;
  PortNumber stamp_repair(Record& record);

  const ForwardingTable& table_;
  const NextRouters& next_routers_;
  ForwardCounters& counters_;
  ForeignRouting legacy_routing_;
  NodeIndex own_node_ = 0;  // As last looked up.
  // Young costs first, because the next router may forget an old one before the packet gets there.
  WaySearch young_search_{table_, next_routers_, 600ms};
  WaySearch full_search_{table_, next_routers_, Duration::max()};
  RepairPaths repairs_{table_, next_routers_};
};

}  // namespace plantain
