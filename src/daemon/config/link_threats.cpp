#include "daemon/config/link_threats.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace plantain {
namespace {

std::string interface_of(PortNumber port, const RouterConfig& config) {
  return config.interfaces.contains(port) ? config.interfaces.at(port) : "";
}

// The neighbour has the key that signs now, and signs with one of those that are accepted now.
std::optional<LinkThreat> threat_from_keys(const std::vector<SharedKey>& now,
                                           const std::vector<SharedKey>& next) {
  const auto is_dropped = [&](const SharedKey& key) { return std::ranges::count(next, key) == 0; };
  if (std::ranges::all_of(now, is_dropped)) return LinkThreat{true, "none of its present keys is kept"};
  if (next.front() != now.front())
    return LinkThreat{
        false, fmt::format("the neighbour must already have key {}, which would sign", raw(next.front().id))};
  if (const auto dropped = std::ranges::find_if(now, is_dropped); dropped != now.end())
    return LinkThreat{false, fmt::format("the neighbour must no longer sign with key {}", raw(dropped->id))};
  return std::nullopt;
}

// Null if it is removed.
std::optional<PortSettings> port_after(PortSettings port, const RouterConfig& edited) {
  if (edited.igp) {
    port.mtu = edited.igp->mtu;
    port.encrypt = edited.igp->encrypt;
    return port;
  }
  const auto next = std::ranges::find(edited.router.ports, port.number, &PortSettings::number);
  return next == edited.router.ports.end() ? std::nullopt : std::optional(*next);
}

}  // namespace

std::optional<LinkThreat> threat_to_link(const PortReport& link, const RouterConfig& running,
                                         const RouterConfig& edited) {
  const PortSettings& port = link.settings;
  const std::optional<PortSettings> next = port_after(port, edited);
  if (!next) return LinkThreat{true, "its port is removed"};
  if (next->neighbor_address != port.neighbor_address || next->neighbor_port != port.neighbor_port ||
      !next->admits(link.neighbor))
    return LinkThreat{true, "its port is given another far end"};
  const IgpConfig igp = running.igp.value_or(IgpConfig{});
  const IgpConfig next_igp = edited.igp.value_or(IgpConfig{});
  if (igp.protocol != next_igp.protocol || igp.markers != next_igp.markers)
    return LinkThreat{true, "its tunnel was found by the present `protocol` and `markers`"};
  std::optional<LinkThreat> threat =
      threat_from_keys(running.router.keys_of(port), edited.router.keys_of(*next));
  if (!threat && igp.frr_sockets != next_igp.frr_sockets)
    threat = LinkThreat{false, "FRR must answer at the new `frr_sockets`"};
  const bool has_new_interface = !is_loopback(port.neighbor_address.address) &&
                                 interface_of(port.number, running) != interface_of(port.number, edited);
  const bool needs_session =
      next->mtu != port.mtu || next->outlet.address != port.outlet.address || has_new_interface;
  if (!needs_session || (threat && threat->is_certain)) return threat;
  return LinkThreat{true, "a new MTU, interface or local address needs a new session"};
}

}  // namespace plantain
