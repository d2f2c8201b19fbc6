#include "tools/provision/removed_ports.hpp"

#include <fmt/core.h>

#include "common/input/toml.hpp"
#include "tools/provision/present_files.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

// By id, which a rename keeps. It has the form of a configuration.
fs::path file_of(const fs::path& folder, const RouterConfig& config) {
  return folder / fmt::format("{}.removed-ports", raw(config.router.id));
}

}  // namespace

RouterConfig portless(const RouterConfig& config) {
  RouterConfig bare{.router = {.id = config.router.id}, .listen = config.listen, .key_file = "none"};
  bare.listen.address = bare.listen.address.masked(0);
  return bare;
}

void copy_port(const RouterConfig& from, PortSettings port, RouterConfig& to) {
  if (!port.roams && port.neighbor_address.address.family != to.listen.address.family) return;
  port.neighbor_port = port.number;  // Two may have had the same far end. The numbering gives it back.
  if (!is_wildcard(to.listen.address) && from.listen.address != to.listen.address)
    port.outlet.address.reset();
  if (from.interfaces.contains(port.number)) to.interfaces[port.number] = from.interfaces.at(port.number);
  to.router.ports.push_back(std::move(port));
}

void recall_removed_ports(const fs::path& folder, RouterConfig& config) {
  const fs::path file = file_of(folder, config);
  if (!fs::exists(file)) return;
  const RouterConfig kept = parse_config_alone(read_text_file(file, kMaxTomlBytes), file);
  for (const PortSettings& port : kept.router.ports) {
    if (find_port(config, port.number) == nullptr) copy_port(kept, port, config);
  }
}

void keep_removed_ports(const fs::path& folder, const RouterConfig& before, const RouterConfig& after) {
  const auto is_removed = [&](const PortSettings& port) { return find_port(after, port.number) == nullptr; };
  RouterConfig kept = portless(before);
  for (const PortSettings& port : before.router.ports) {
    if (is_removed(port)) copy_port(before, port, kept);
  }
  recall_removed_ports(folder, kept);
  std::erase_if(kept.router.ports, [&](const PortSettings& port) {
    return !is_removed(port) && find_port(before, port.number) != nullptr;
  });
  if (kept.router.ports.empty()) return void(fs::remove(file_of(folder, kept)));
  save_config(kept, file_of(folder, kept), Outlasts::kPowerCut);
}

}  // namespace plantain
