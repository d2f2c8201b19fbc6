#include "tools/provision/inventory.hpp"

#include "common/input/input_error.hpp"
#include "common/input/toml.hpp"
#include "core/forward/packet_limits.hpp"
#include "daemon/config/capture_config.hpp"
#include "daemon/config/class_config.hpp"
#include "daemon/config/kernel_config.hpp"
#include "daemon/config/value_readers.hpp"
#include "daemon/config/words.hpp"

namespace plantain {
namespace {

RouterIndex read_router(const TomlValue& value, const Topology& topology) {
  const std::string name = value.string();
  try {
    return topology.router_named(name);
  } catch (const InputError& error) {
    value.fail(error.what());
  }
}

void add_router(const TomlTable& table, const Topology& topology, Inventory& inventory) {
  InventoryEntry entry;
  if (const auto listen = table.optional("listen")) entry.listen = read_router_address(*listen);
  if (entry.listen && needs_interface(entry.listen->address))
    fail(table, "listen", "is link-local; give such addresses to a [[link]]");
  if (const auto mode = table.optional("mode"))
    entry.mode = static_cast<Mode>(mode->position_in({kModeWords.begin(), kModeWords.end()}));
  if (table.has("prefixes")) entry.prefixes = read_prefixes(table, "prefixes");
  if (const auto tun = table.optional("tun")) entry.tun = read_interface(*tun);
  if (const auto mtu = table.optional("mtu_bytes"))
    entry.largest_packet = mtu->integer(kCustomerMtu, kLargestJumbo);
  if (const auto capture = table.optional("capture")) {
    if (!entry.tun) capture->fail("needs a tun");
    entry.capture = read_capture(*capture, entry.tun.value_or(""));
    if (!capture->member("device_addresses")) entry.capture->device_addresses = true;
  }
  if (const auto check = table.optional("source_check"))
    entry.source_check =
        static_cast<SourceCheck>(check->position_in({kSourceCheckWords.begin(), kSourceCheckWords.end()}));
  entry.kernel = read_kernel_tables(table, entry.tun.has_value(), std::nullopt);
  if (table.has("class")) entry.classes = read_classes(table);
  if (!inventory.routers.emplace(read_router(table.required("name"), topology), std::move(entry)).second)
    fail(table, "name", "this router is listed twice");
}

LinkIndex read_link(const TomlValue& value, const Topology& topology) {
  const std::vector<TomlValue> parts = value.array();
  if (parts.size() != 2 && parts.size() != 3) value.fail(R"(must be ["a", "b"] or ["a", "b", n])");
  const std::string a = parts[0].string();
  const std::string b = parts[1].string();
  const std::size_t nth = parts.size() == 3 ? parts[2].integer(0, kMaxPortsPerRouter) : 0;
  try {
    return topology.link_named(a, b, nth);
  } catch (const InputError& error) {
    value.fail(error.what());
  }
}

std::array<InventoryLinkEnd, 2> read_ends(const TomlTable& table) {
  const auto one_each = [&](std::string_view key) {
    std::vector<TomlValue> values = table.array_or_empty(key);
    if (table.has(key) && values.size() != 2)
      fail(table, key, "must have two items, in the order of the routers in `name`");
    return values;
  };
  std::array<InventoryLinkEnd, 2> ends;
  if (const auto names = one_each("interfaces"); !names.empty()) {
    for (std::size_t i = 0; i < ends.size(); ++i) ends[i].interface = read_interface(names[i]);
  }
  if (const auto addresses = one_each("addresses"); !addresses.empty()) {
    const IpAddress first = ends[0].address.emplace(read_host_address(addresses[0]));
    const IpAddress second = ends[1].address.emplace(read_host_address(addresses[1]));
    if (first.family != second.family) fail(table, "addresses", "must both be IPv4, or both IPv6");
    if (first == second) fail(table, "addresses", "must differ");
    if ((needs_interface(first) || needs_interface(second)) && !table.has("interfaces"))
      fail(table, "addresses", "are link-local, so the link needs `interfaces`");
  }
  if (const auto standby = table.optional("standby")) ends[0].standby = ends[1].standby = standby->boolean();
  return ends;
}

void add_link(const TomlTable& table, const Topology& topology, Inventory& inventory) {
  const LinkIndex link = read_link(table.required("name"), topology);
  const RouterIndex first = read_router(table.required("name").array().front(), topology);
  const std::array<InventoryLinkEnd, 2> ends = read_ends(table);
  if (!inventory.link_ends.emplace(std::pair(link, first), ends[0]).second)
    fail(table, "name", R"(this link is listed twice; the second link between two routers is ["a", "b", 1])");
  inventory.link_ends.emplace(std::pair(link, topology.links()[link].other(first)), ends[1]);
}

}  // namespace

Inventory load_inventory(const std::filesystem::path& file, const Topology& topology) {
  const TomlTable top = read_toml_file(file).table({"router", "link", "class"});
  if (!top.has("router") && !top.has("link") && !top.has("class"))
    top.fail("there is no [[router]] and no [[link]]");
  Inventory inventory;
  if (top.has("class")) inventory.classes = read_classes(top);
  for (const TomlValue& value : top.array_or_empty("router"))
    add_router(value.table({"name", "listen", "mode", "prefixes", "tun", "mtu_bytes", "capture",
                            "source_check", "install_table", "follow_table", "class"}),
               topology, inventory);
  for (const TomlValue& value : top.array_or_empty("link"))
    add_link(value.table({"name", "addresses", "interfaces", "standby"}), topology, inventory);
  return inventory;
}

}  // namespace plantain
