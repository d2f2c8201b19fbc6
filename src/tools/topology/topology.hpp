// A network as a file describes it: named routers and the links between them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "core/routing/graph.hpp"

namespace plantain {

inline constexpr std::size_t kMaxRouters = 65'535;
inline constexpr std::size_t kMaxPortsPerRouter = kPortSlots - 1;

// Positions in file order. A RouterIndex is also the router's NodeIndex in to_graph().
using RouterIndex = std::size_t;
using LinkIndex = std::size_t;

constexpr RouterId router_id(RouterIndex index) { return static_cast<RouterId>(index + 1); }
constexpr RouterIndex router_index(RouterId id) { return raw(id) - RouterIndex{1}; }

struct Position {
  double x_km = 0;
  double y_km = 0;

  bool operator==(const Position&) const = default;
};

struct TopologyRouter {
  std::string name;
  std::string pop;  // May be empty.
  std::optional<Position> position;

  bool operator==(const TopologyRouter&) const = default;
};

struct TopologyLink {
  RouterIndex a = 0;
  RouterIndex b = 0;
  std::uint32_t cost_ab = 1;
  std::uint32_t cost_ba = 1;
  Duration delay{};  // One way.
  std::optional<double> capacity_mbps;
  // Set by Topology::add_link: each router numbers its links 1, 2, ... in file order.
  PortNumber port_a{};
  PortNumber port_b{};
  std::vector<std::string> tags;
  std::vector<std::string> risk_groups;

  // `end` is `a` or `b`.
  RouterIndex other(RouterIndex end) const { return end == a ? b : a; }
  PortNumber port_at(RouterIndex end) const { return end == a ? port_a : port_b; }
  std::uint32_t cost_from(RouterIndex end) const { return end == a ? cost_ab : cost_ba; }
  // As routers count it: the largest cost, either way, drains a link both ways.
  Cost routed_cost_from(RouterIndex end) const {
    return cost_from(end) + (std::max(cost_ab, cost_ba) == kMaxLinkCost ? kDrainedPenalty : 0);
  }
  bool operator==(const TopologyLink&) const = default;
};

struct LiveLink {
  Cost penalty = 0;  // For a drain or loss.
  bool is_standby = false;
  std::optional<double> capacity_ab;
  std::optional<double> capacity_ba;
};

// What only a running network's map says.
struct LiveState {
  std::vector<Mode> modes;  // By router.
  std::vector<bool> drained;
  std::vector<LiveLink> links;

  bool has_penalties() const;
};

// Of a link in a topology whose links were put in the order of their real ports.
struct LinkOrigin {
  std::size_t place_in_file = 0;
  PortNumber port_a{};
  PortNumber port_b{};
};

// Whatever breaks a rule or names something that is not there throws InputError.
class Topology {
 public:
  explicit Topology(std::string name = {}) : name_(std::move(name)) {}

  RouterIndex add_router(TopologyRouter router);
  LinkIndex add_link(TopologyLink link);
  // In place of add_link(). `links` are in file order, and have their real ports.
  void add_links_in_order(std::span<const TopologyLink> links, std::span<const std::size_t> order);
  void rename(std::string name) { name_ = std::move(name); }
  void set_file(std::filesystem::path file) { file_ = std::move(file); }
  void set_live(std::optional<LiveState> live) { live_ = std::move(live); }
  void use_unit_costs();

  const std::string& name() const { return name_; }
  // Where it was read from, if anywhere.
  const std::filesystem::path& file() const { return file_; }
  const std::optional<LiveState>& live() const { return live_; }
  // The port that the link has in the running network, if that is known.
  PortNumber running_port(LinkIndex link, RouterIndex end) const {
    if (origins_.empty()) return links_[link].port_at(end);
    return end == links_[link].a ? origins_[link].port_a : origins_[link].port_b;
  }
  // These two take an edge of to_graph(). Only a live map has a capacity for each direction.
  LinkIndex link_of(const Edge& edge) const { return links_of_[edge.from][raw(edge.port) - 1]; }
  std::optional<double> live_capacity(const Edge& edge) const;
  const std::vector<TopologyRouter>& routers() const { return routers_; }
  const std::vector<TopologyLink>& links() const { return links_; }
  // In order of port: the link at port p is links_of(router)[p - 1].
  std::span<const LinkIndex> links_of(RouterIndex router) const { return links_of_[router]; }
  std::optional<LinkIndex> link_at(RouterIndex router, PortNumber port) const;

  std::optional<RouterIndex> find_router(std::string_view name) const;
  RouterIndex router_named(std::string_view name) const;
  // In file order.
  std::vector<LinkIndex> links_between(RouterIndex a, RouterIndex b) const;
  // ["a", "b", nth], with the routers in either order.
  LinkIndex link_named(std::string_view a, std::string_view b, std::size_t nth = 0) const;
  // The `nth` in the link's name.
  std::size_t ordinal_of(LinkIndex link) const;

  // Each group's links, in file order.
  using RiskGroups = std::map<std::string, std::vector<LinkIndex>, std::less<>>;
  const RiskGroups& risk_groups() const { return risk_groups_; }
  const std::vector<LinkIndex>& risk_group_named(std::string_view name) const;

 private:
  std::string name_;
  std::filesystem::path file_;
  std::optional<LiveState> live_;
  std::vector<TopologyRouter> routers_;
  std::vector<TopologyLink> links_;
  std::vector<LinkOrigin> origins_;
  std::vector<std::vector<LinkIndex>> links_of_;
  std::map<std::string, RouterIndex, std::less<>> by_name_;
  RiskGroups risk_groups_;
};

// The graph that routers hold once everything is up, with every router in `mode`.
Graph to_graph(const Topology& topology, Mode mode = Mode::kMultipath);

struct LoadOptions {
  bool unit_costs = false;                      // Every link costs 1, whatever the file says or implies.
  std::optional<Duration> repetita_delay_unit;  // Guessed if not given.
};

// Reads .json, .graphml, .gml or .graph (REPETITA). What was skipped or guessed goes into `notices`.
Topology load_topology(const std::filesystem::path& file, const LoadOptions& options = {},
                       std::vector<std::string>* notices = nullptr);

// Whether load_topology takes a file of this name for JSON.
bool is_named_as_json(const std::filesystem::path& file);

// The JSON that load_topology reads.
std::string to_json(const Topology& topology);

struct Demand {
  RouterIndex from = 0;
  RouterIndex to = 0;
  double mbps = 0;
  double packet_bytes = 0;  // Their mean. If it is not known, headers take no room.
};

// Reads a REPETITA .demands file, without demands that are zero or from a router to itself.
std::vector<Demand> load_demands(const std::filesystem::path& file, const Topology& topology);

}  // namespace plantain
