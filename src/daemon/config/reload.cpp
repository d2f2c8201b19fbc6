#include "daemon/config/reload.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "common/input/input_error.hpp"

namespace plantain {

void require_reloadable(const RouterConfig& loaded, const RouterConfig& edited) {
  const auto require = [](bool same, std::string_view setting) {
    if (!same) throw InputError(fmt::format("changing {} needs a restart", setting));
  };
  require(loaded.router.id == edited.router.id, "id");
  require(loaded.router.mode == edited.router.mode, "mode");
  require(loaded.listen == edited.listen, "listen");
  require(loaded.state_dir == edited.state_dir, "state_dir");
  require(loaded.control_socket == edited.control_socket, "control_socket");
  require(loaded.metrics == edited.metrics, "metrics");
  require(loaded.workers == edited.workers, "workers");
  require(loaded.udp_gro == edited.udp_gro, "udp_gro");
  require(loaded.udp_gso == edited.udp_gso, "udp_gso");
  require(loaded.batching == edited.batching, "batching");
  require(loaded.access == edited.access, "[access]");
  require(loaded.advertise_table == edited.advertise_table, "advertise_table in [kernel]");
  require(loaded.kernel == edited.kernel, "install_table in [kernel]");
  require(loaded.igp.has_value() == edited.igp.has_value(), "whether there is an [igp]");
  require(loaded.lab == edited.lab, "[lab]");
}

void keep_operator_changes(const RouterSettings& loaded, const RouterSettings& running,
                           RouterSettings& edited) {
  if (edited.drained == loaded.drained) edited.drained = running.drained;
  edited.prefixes_drained = running.prefixes_drained;
  for (PortSettings& port : edited.ports) {
    const auto before = std::ranges::find(loaded.ports, port.number, &PortSettings::number);
    const auto in_force = std::ranges::find(running.ports, port.number, &PortSettings::number);
    if (before == loaded.ports.end() || in_force == running.ports.end()) continue;
    if (port.cost == before->cost) port.cost = in_force->cost;
    if (port.drained == before->drained) port.drained = in_force->drained;
  }
}

}  // namespace plantain
