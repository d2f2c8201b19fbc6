#include "daemon/ports/port_interfaces.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/input/input_error.hpp"
#include "daemon/ports/carrier_monitor.hpp"

namespace plantain {

void PortInterfaces::set_names(const std::map<PortNumber, std::string>& names) {
  std::erase_if(by_port_, [&](const auto& known) {
    return !names.contains(known.first) || names.at(known.first) != known.second.name;
  });
  for (const auto& [port, name] : names) by_port_.try_emplace(port, Interface{name});
}

const std::string* PortInterfaces::name_of(PortNumber port) const {
  const auto known = by_port_.find(port);
  return known == by_port_.end() ? nullptr : &known->second.name;
}

bool PortInterfaces::look_up() {
  bool changed = false;
  for (auto& [port, interface] : by_port_) {
    const unsigned index =
        interface_index(interface.name).value_or(interface.is_missing ? 0 : interface.index);
    if (index != 0) changed |= std::exchange(interface.index, index) != index;
    if (std::exchange(interface.is_missing, index == 0) == (index == 0)) continue;
    if (index == 0) {
      spdlog::warn("port {}: there is no interface {}; the port is down until it appears", raw(port),
                   in_quotes(interface.name));
    } else {
      spdlog::info("port {}: the interface {} has appeared", raw(port), in_quotes(interface.name));
    }
  }
  return changed;
}

void PortInterfaces::fill_in(std::vector<PortSettings>& ports) const {
  for (PortSettings& port : ports) {
    const auto known = by_port_.find(port.number);
    const bool applies = known != by_port_.end() && !is_loopback(port.neighbor_address.address);
    port.outlet.interface = applies ? known->second.index : 0;
  }
}

std::set<PortNumber> PortInterfaces::missing() const {
  std::set<PortNumber> ports;
  for (const auto& [port, interface] : by_port_) {
    if (interface.is_missing) ports.insert(port);
  }
  return ports;
}

}  // namespace plantain
