// Copies that the control thread makes quickly, so that other threads can take their time over them.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/linkstate/port_report.hpp"
#include "core/routing/route_tree.hpp"
#include "core/wire/load_report.hpp"
#include "core/wire/port_descriptions.hpp"
#include "core/wire/prefix_groups.hpp"
#include "daemon/host/kernel_status.hpp"
#include "daemon/status/convergence.hpp"
#include "daemon/status/event_log.hpp"
#include "daemon/status/standby_status.hpp"
#include "runtime/worker/data_plane.hpp"

namespace plantain {

struct HealthSnapshot {
  Instant taken{};
  Duration uptime{};
  std::string name;
  bool drained = false;
  bool idle = false;
  bool leaves_routes_out = false;
  bool duplicate_id = false;
  Instant trial_end = kNever;  // Of a reload that has yet to be confirmed.
  bool has_undone_reload = false;
  std::uint64_t database_digest = 0;
  std::size_t routers = 0;
  std::vector<PortReport> ports;
  std::map<RouterId, std::string> neighbor_names;
  LoadReport prices;
  StandbyStatus standby;
  std::vector<RouterId> old_routers;  // Of releases that are not supported.
  std::vector<ClassSettings> classes;
  std::set<PortNumber> missing_interfaces;
  std::shared_ptr<const ForwardingTable> table;
  KernelStatus kernel;

  EventCounts events;
  Convergence convergence;
  Histogram beat_lateness;
  DataPlaneCounters data;
  std::uint64_t socket_drops = 0;  // Of the control and beat sockets, like `send_failures`.
  std::uint64_t send_failures = 0;
  std::uint64_t state_failures = 0;
  Duration control_cpu{};
  Duration planner_cpu{};
  Duration process_cpu{};

  const LinkStats& stats_of(const PortReport& port) const;
  // In bytes a second: configured, or learnt if that is less. 0 if it is not known.
  double rate_of(const PortReport& port) const;
  // The share of that rate that is in use, or 0.
  double fullness_of(const PortReport& port) const;
  double price_of(const PortReport& port) const;
  std::uint64_t link_buffer_bytes() const;
  bool are_prefixes_drained() const;
  // With this router.
  std::vector<RouterId> reachable_routers() const;
  // How many reachable routers have each PairStatus. Empty in a legacy router.
  std::map<std::string, std::size_t> disjoint_pairs() const;
  std::size_t destinations_sharing_risk() const;
  // Those whose shares follow some link's price.
  std::size_t steered_destinations() const;
};

struct WantedPrefixes {
  std::size_t most = 0;            // Of each router. With none, they are not counted either.
  std::optional<RouterId> router;  // Of all, if empty.
};

struct IgpState;

struct TopologySnapshot {
  // In the database's order.
  void take_in(const Advert& advert, const WantedPrefixes& wanted);

  std::vector<Advert> adverts;  // Of those with prefixes, only enough for what is wanted.
  std::map<RouterId, std::size_t> prefix_counts;
  std::map<RouterId, GroupSet> withdrawn;  // Their prefixes are neither counted nor kept.
  std::map<RouterId, Sequence> sequences;  // The highest among each router's parts.
  PortDescriptions descriptions;
  Graph graph;
  RouteTree tree;
  std::shared_ptr<const ForwardingTable> table;
  std::vector<ClassSettings> classes;
  std::shared_ptr<const IgpState> igp;  // Null without [igp].
};

}  // namespace plantain
