// What a router has made of its IGP at one moment, and how the log and `show igp` tell it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/forward/prefix_routes.hpp"
#include "core/igp/spare_sources.hpp"
#include "core/linkstate/port_report.hpp"
#include "daemon/config/igp_config.hpp"

namespace plantain {

class Directory;
class StrandSources;

struct IgpState {
  // Before anything is read. `router` has an [igp].
  explicit IgpState(const RouterConfig& router);

  std::vector<PortSettings> port_settings() const;
  std::map<PortNumber, std::string> interfaces() const;
  void set_sources(StrandSources& sources) const;
  PrefixSet without_moved(PrefixSet prefixes) const;
  bool has_tunnel_to(const IpAddress& address) const;
  // Those that any router's link is advertised with, in the order in which its packets meet them.
  std::vector<std::string> stock_routers_on(Address link, const GraphShape& shape) const;

  IgpConfig config;
  std::uint16_t udp_port = 0;         // Of every router's `listen`.
  std::string problem;                // Why it wants no tunnel at all, or empty.
  std::shared_ptr<const IgpMap> map;  // Null while there is a problem.
  std::shared_ptr<const std::vector<IgpArea>> areas;
  std::shared_ptr<const DetourTest> is_detour;
  std::vector<std::string> unusable;
  std::vector<TunnelPort> ports;
  std::size_t without_number = 0;
  AddressRun spare;
  std::set<PortNumber> with_spare_sources;
  std::set<PortNumber> too_narrow;  // Rule I13.
  std::set<IpPrefix> moved;         // Of this router's prefixes.
};

void log_changes(const IgpState& before, const IgpState& after);
// In the form of docs/guide/topologies.md. Throws InputError while there is none.
nlohmann::json igp_map_view(const IgpState& state);
nlohmann::json igp_view(const IgpState& state, std::span<const PortReport> reports,
                        const Directory& directory);

}  // namespace plantain
