// The answers to `show database`, `show routes`, `show paths`, `show links`, `show exits`, `show classes` and
// `show flow`.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/forward/class_table.hpp"
#include "core/forward/ip_packet.hpp"
#include "core/forward/path_table.hpp"
#include "daemon/status/directory.hpp"
#include "daemon/status/snapshots.hpp"

namespace plantain {

class TopologyViews {
 public:
  // An entry lists at most `max_prefixes` of its router's.
  TopologyViews(TopologySnapshot snapshot, std::size_t max_prefixes);

  RouterId self() const { return snapshot_.table->self; }
  const Directory& directory() const { return directory_; }
  const IgpState* igp() const { return snapshot_.igp.get(); }
  // By name, by id, or by an address that it owns. Throws InputError.
  RouterId resolve(std::string_view text) const;

  // One entry of each, for this router.
  nlohmann::json advertised(RouterId id) const;
  nlohmann::json route(RouterId id) const;
  nlohmann::json paths(RouterId id) const;

  nlohmann::json links() const;
  nlohmann::json exits() const;

  // For a flow that enters the network at `ingress`, and comes here unstamped by its default route.
  nlohmann::json flow(const Flow& flow, RouterId ingress, std::uint8_t dscp) const;
  nlohmann::json classes() const;

 private:
  // With each bundle as routes name it.
  nlohmann::json routed_flow(const Flow& flow, RouterId ingress, std::uint8_t dscp) const;
  // Gives each hop over a bundle the flow's own port, and lists the bundle's.
  void take_members(std::uint64_t flow_hash, nlohmann::json& path) const;
  static nlohmann::json names_on(EdgeIndex edge, const EdgeLabels& labels);
  RouterId egress_for(const IpAddress& address) const;
  void add_prefixes(RouterId id, nlohmann::json& entry) const;
  Bytes trail_from(RouterId ingress, RouterId egress) const;
  // Null if the router is unreachable.
  nlohmann::json default_route(RouterId id) const;
  nlohmann::json hops(std::span<const PathHop> hops) const;
  nlohmann::json priced_links(std::span<const PathHop> hops) const;
  nlohmann::json explicit_path(const PathInfo& path) const;
  nlohmann::json class_entry(const ClassSettings& settings) const;
  // Sets the path of a flow of this class in `answer`, and says whether the class is honoured.
  void add_class_flow(const RoutedClass& routed, const Flow& flow, TrailView trail, RouterId egress,
                      nlohmann::json& answer) const;
  std::pair<std::string_view, std::string_view> pair_status(RouterId id) const;

  TopologySnapshot snapshot_;
  Directory directory_;
  std::size_t max_prefixes_;
};

}  // namespace plantain
