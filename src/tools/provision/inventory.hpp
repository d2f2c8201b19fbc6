// What a topology does not say: where a router listens, what it serves and whether it is upgraded, which
// addresses and interfaces a link has, and any other setting of a router or a port.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "common/base/ip.hpp"
#include "core/forward/class_settings.hpp"
#include "core/forward/edge_policy.hpp"
#include "daemon/config/igp_config.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/base/kernel_settings.hpp"
#include "tools/provision/given_settings.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

struct InventoryEntry {
  std::optional<Endpoint> listen;
  std::optional<Mode> mode;
  std::optional<std::vector<IpPrefix>> prefixes;
  std::optional<std::string> tun;
  std::optional<std::uint16_t> largest_packet;
  std::optional<CaptureSettings> capture;  // Its keys are in `others` too, and are applied one by one.
  std::optional<SourceCheck> source_check;
  KernelSettings kernel;
  std::optional<std::vector<ClassSettings>> classes;
  GivenValues others;
  GivenValues for_each_port;
};

struct InventoryLinkEnd {
  std::optional<IpAddress> address;
  std::optional<std::string> interface;
  GivenValues others;
  std::optional<bool> roams;
  std::optional<std::vector<KeyId>> key_ids;
};

struct Inventory {
  // What is not in a member of its own. The most particular wins. `ports` gives the router's port on each
  // link.
  GivenSettings others_for(RouterIndex router, const std::map<LinkIndex, PortNumber>& ports) const;

  InventoryEntry defaults;
  std::map<RouterIndex, InventoryEntry> routers;
  std::map<std::pair<LinkIndex, RouterIndex>, InventoryLinkEnd> link_ends;
  std::optional<IgpConfig> igp;    // Then the routers that are not listed are stock routers.
  std::set<std::string> igp_keys;  // Those that it states.
  bool is_from_file = false;
};

Inventory load_inventory(const std::filesystem::path& file, const Topology& topology);

}  // namespace plantain
