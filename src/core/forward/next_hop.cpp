#include "core/forward/next_hop.hpp"

#include "core/forward/stamping.hpp"

namespace plantain {

bool NextHop::meets_doubt(Record record) {
  if (table_.mode == Mode::kLegacy) {
    const Address link{record.header.to_router, record.header.to_port};
    return legacy_routing_ == nullptr && link.port != PortNumber::kNone &&
           route_to_link(link, record.trail, table_, next_routers_).port != PortNumber::kNone &&
           meets_failure(link, *table_.doubted_links, table_);
  }
  if (!is_on_path(record)) return false;
  const PathStep step = follow_path(record, table_.self, next_routers_);
  return step.port != PortNumber::kNone &&
         path_meets_failure(record.path_id, step.hop, *table_.doubted_links);
}

// The sooner a packet leaves its path, the more alternate paths are still clear of its trail.
bool NextHop::path_meets_failure(ByteView path_id, std::size_t hop, const FailedLinks& failed) {
  const GraphShape& shape = *table_.recent_costs->latest->shape;
  if (own_node_ >= shape.node_count() || shape.id_of(own_node_) != table_.self)
    own_node_ = shape.node_of(table_.self).value_or(0);
  const PathIdView id(path_id);
  for (NodeIndex node = own_node_; hop < id.hops(); ++hop) {
    const EdgeIndex edge = shape.edge_at(node, id[hop].port);
    if (edge == kNoEdge) return false;
    if (failed.contains({shape.id_of(node), id[hop].port})) return true;
    node = shape.edges()[edge].to;
  }
  return false;
}

// Without one a packet keeps to its plan: a suspect link still delivers, if it has only stalled.
bool NextHop::has_alternate_path(RouterId egress, TrailView visited) {
  const RouteTable& routes = *table_.routes;
  if (route_to(egress, visited, routes, next_routers_).port != PortNumber::kNone)
    return routes[raw(egress)].distance < kSuspectPenalty;
  return table_.fast_reroute &&
         young_search_.cheapest_clear(egress, visited, WaySearch::Links::kWorking) != PortNumber::kNone;
}

bool NextHop::has_just_lost_route(RouterId egress) const {
  if (!table_.steady_routes || !reaches(*table_.steady_routes, egress)) return false;
  const DefaultRoute& route = (*table_.steady_routes)[raw(egress)];
  return meets_failure({route.via != RouterId::kNone ? route.via : table_.self, route.via_port},
                       *table_.failed_links, table_);
}

PortNumber NextHop::stamp_repair(Record& record) {
  if (table_.mode == Mode::kLegacy || table_.fast_reroute || !may_be_stamped(record, table_.self))
    return PortNumber::kNone;
  const ByteView path_id = repairs_.find(record.header.egress, record.trail);
  if (path_id.empty()) return PortNumber::kNone;
  set_stamp(record, {path_id});
  counters_.packets[PacketTotal::kStampedInTransit].add();
  return follow_stamp(record);
}

Decision NextHop::fall_back(RouterId router, Record& record, Decision present) {
  if (present.drop == PacketDrop::kNoRoute) return present;
  RecordHeader& header = record.header;
  const TrailView visited = record.trail;
  for (WaySearch* search : {&young_search_, &full_search_}) {
    for (const WaySearch::Links links : {WaySearch::Links::kWorking, WaySearch::Links::kAny}) {
      PortNumber port = search->recent_default(router, visited, links);
      // A router that knows of no failure in the way may be the one that has not heard, and so chooses no
      // path.
      const bool is_trapped = search == &young_search_ && links == WaySearch::Links::kAny &&
                              (port != PortNumber::kNone || has_just_lost_route(router));
      if (const PortNumber repair = is_trapped ? stamp_repair(record) : PortNumber::kNone;
          repair != PortNumber::kNone)
        return {repair};
      if (port != PortNumber::kNone) return {port};
      if (table_.fast_reroute) port = young_search_.cheapest_clear(router, visited, links);
      if (port == PortNumber::kNone) continue;
      counters_.packets[PacketTotal::kRerouted].add((header.flags & RecordHeader::kRerouted) == 0);
      header.flags |= RecordHeader::kRerouted;
      return {port};
    }
  }
  return present;
}

}  // namespace plantain
