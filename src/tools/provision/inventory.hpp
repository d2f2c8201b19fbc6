// What a topology does not say about a router: where it listens, what it serves and whether it is upgraded.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "common/base/ip.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

struct InventoryEntry {
  std::optional<Endpoint> listen;
  std::optional<Mode> mode;
  std::optional<std::vector<IpPrefix>> prefixes;
  std::optional<std::string> tun;
};

using Inventory = std::map<RouterIndex, InventoryEntry>;

Inventory load_inventory(const std::filesystem::path& file, const Topology& topology);

}  // namespace plantain
