// Forwarding tables made by hand, with no control plane. Router n owns 10.n.0.0/16 and fd00:n::/32, and
// its port m leads to router m.
#pragma once

#include <fmt/format.h>

#include <map>

#include "core/forward/path_table.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/wire/path_id.hpp"
#include "support/ip_packets.hpp"

namespace plantain {

inline Flow flow_between(int from, int to, IpFamily family = IpFamily::kV4) {
  const auto host = [&](int router) {
    return ip(family == IpFamily::kV4 ? fmt::format("10.{}.0.1", router) : fmt::format("fd00:{}::1", router));
  };
  return {host(from), host(to), IPPROTO_UDP, 1000, 2000};
}

inline LinkSession session_between(int self, int neighbor, std::uint8_t generation = 1) {
  const auto key = [&](int from, int to) {
    return NumberedKey{KeyId{1}, {std::uint8_t(from), std::uint8_t(to), generation}};
  };
  return {.epoch = generation * 256U + neighbor,
          .port = PortNumber(neighbor),
          .neighbor = RouterId(neighbor),
          .neighbor_port = PortNumber(self),
          .datagram_capacity = 1472,
          .local_session = generation * 256U + self,
          .remote_session = generation * 256U + neighbor,
          .send_key = key(self, neighbor),
          .receive_keys = {key(neighbor, self)}};
}

struct StaticRouter {
  int id = 0;
  Mode mode = Mode::kMultipath;
  PortTable ports = PortTable(kPortSlots);
  RouteTable routes = RouteTable(kPortSlots);
  std::vector<OwnedPrefix> prefixes;
  PathTable paths;
  FailedLinks failed_links;
  std::shared_ptr<const EdgePolicy> edge;
  PrefixOwners owners;

  void connect(const LinkSession& session) {
    ports[raw(session.port)] = {std::make_shared<LinkSession>(session), true};
  }

  void route(int to, int by) { routes[to].port = PortNumber(by); }

  void use_path(const Bytes& path_id, int egress) {
    const std::array<PathGroup::Member, 1> members{{{path_id}}};
    const std::array<PathTable::Change, 1> changes{
        {{RouterId(egress), std::make_shared<PathGroup>(PairStatus::kFound, members, PathGroup::Buckets{})}}};
    paths = PathTable(paths, changes);
  }

  // In equal shares, for its own flows and for those in transit.
  void steer(const std::vector<std::vector<PathHop>>& ways, int egress, Mode egress_mode) {
    std::vector<Bytes> ids(ways.size());
    std::vector<PathGroup::Member> members(ways.size());
    FlowSteering steering{.moves_transit = true};
    for (std::size_t way = 0; way < ways.size(); ++way) {
      members[way].id = ids[way] = encode_path_id(ways[way], RouterId(egress), egress_mode);
      steering.hops.insert(steering.hops.end(), ways[way].begin(), ways[way].end());
      steering.first_hop[way + 1] = steering.hops.size();
    }
    for (std::size_t bucket = 0; bucket < FlowSteering::kBuckets; ++bucket)
      steering.own[bucket] = steering.transit[bucket] = bucket * ways.size() / FlowSteering::kBuckets;
    const std::array<PathTable::Change, 1> changes{
        {{RouterId(egress), std::make_shared<PathGroup>(PairStatus::kFound, members, steering)}}};
    paths = PathTable(paths, changes);
  }

  std::shared_ptr<const ForwardingTable> table() const {
    return std::make_shared<ForwardingTable>(ForwardingTable{
        RouterId(id), mode, std::make_shared<PortTable>(ports), std::make_shared<RouteTable>(routes),
        std::make_shared<PrefixTable>(PrefixTable(prefixes, RouterId(id)).with_owners(owners)),
        mode == Mode::kMultipath ? std::make_shared<PathTable>(paths) : nullptr,
        std::make_shared<FailedLinks>(failed_links), edge});
  }
};

// Routers 1 to `count` in a line.
inline std::map<int, StaticRouter> static_line(int count) {
  std::vector<OwnedPrefix> prefixes;
  for (int id = 1; id <= count; ++id) {
    prefixes.push_back({prefix(fmt::format("10.{}.0.0/16", id)), RouterId(id)});
    prefixes.push_back({prefix(fmt::format("fd00:{}::/32", id)), RouterId(id)});
  }
  std::map<int, StaticRouter> routers;
  for (int id = 1; id <= count; ++id) {
    StaticRouter& router = routers[id] = {.id = id, .prefixes = prefixes};
    if (id > 1) router.connect(session_between(id, id - 1));
    if (id < count) router.connect(session_between(id, id + 1));
    for (int to = 1; to <= count; ++to) {
      if (to != id) router.route(to, to < id ? id - 1 : id + 1);
    }
  }
  return routers;
}

}  // namespace plantain
