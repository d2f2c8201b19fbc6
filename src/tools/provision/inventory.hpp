// What a topology does not say: where a router listens, what it serves and whether it is upgraded, and which
// addresses and interfaces a link has.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "common/base/ip.hpp"
#include "core/forward/class_settings.hpp"
#include "core/forward/edge_policy.hpp"
#include "runtime/capture_settings.hpp"
#include "runtime/kernel_settings.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

struct InventoryEntry {
  std::optional<Endpoint> listen;
  std::optional<Mode> mode;
  std::optional<std::vector<IpPrefix>> prefixes;
  std::optional<std::string> tun;
  std::optional<std::uint16_t> largest_packet;
  std::optional<CaptureSettings> capture;
  std::optional<SourceCheck> source_check;
  KernelSettings kernel;
  std::optional<std::vector<ClassSettings>> classes;
};

struct InventoryLinkEnd {
  std::optional<IpAddress> address;
  std::optional<std::string> interface;
  std::optional<bool> standby;
};

struct Inventory {
  std::map<RouterIndex, InventoryEntry> routers;
  std::map<std::pair<LinkIndex, RouterIndex>, InventoryLinkEnd> link_ends;
  std::optional<std::vector<ClassSettings>> classes;  // For each router that has none of its own here.
};

Inventory load_inventory(const std::filesystem::path& file, const Topology& topology);

}  // namespace plantain
