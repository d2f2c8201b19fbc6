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

// Its other keys are judged later, as part of a router's configuration.
TomlTable with_any_keys(const TomlValue& value) {
  const auto members = value.members();
  std::vector<std::string_view> keys;
  keys.reserve(members.size());
  for (const auto& [key, member] : members) keys.push_back(key);
  return value.table(keys);
}

InventoryEntry read_entry(const TomlValue& value, const InventoryEntry& defaults) {
  const TomlTable table = with_any_keys(value);
  InventoryEntry entry{.tun = defaults.tun};
  entry.others =
      read_router_values(value, {"name", "listen", "mode", "prefixes", "tun", "mtu_bytes", "source_check",
                                 "install_table", "follow_table", "class", "port"});
  if (const auto ports = table.optional("port")) entry.for_each_port = read_port_values(*ports);
  if (const auto access = table.optional("access"); access && access->member("tun"))
    entry.tun = read_interface(access->member("tun").value());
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
  }
  if (const auto check = table.optional("source_check"))
    entry.source_check =
        static_cast<SourceCheck>(check->position_in({kSourceCheckWords.begin(), kSourceCheckWords.end()}));
  entry.kernel = read_kernel_tables(table, entry.tun.has_value(), std::nullopt);
  if (table.has("class")) entry.classes = read_classes(table);
  return entry;
}

InventoryEntry read_defaults(const TomlValue& value) {
  for (const char* key : {"name", "prefixes"}) {
    if (const auto own = value.member(key)) own->fail("belongs in a [[router]]");
  }
  return read_entry(value, {});
}

void require_fit_for_igp(const TomlTable& table, const InventoryEntry& entry) {
  if (entry.mode == Mode::kLegacy || entry.kernel != KernelSettings{} ||
      entry.listen.value_or(Endpoint{}).address != IpAddress{} ||
      (entry.capture && !entry.capture->destinations.empty()))
    table.fail("with [igp], a router is multipath, listens on 0.0.0.0, and has no tables or destinations");
}

void add_router(const TomlValue& value, const Topology& topology, Inventory& inventory) {
  const TomlTable table = with_any_keys(value);
  InventoryEntry entry = read_entry(value, inventory.defaults);
  // Its short form of a setting must also beat a default that is written out in full.
  for (const auto& [name, usual] : inventory.defaults.others) {
    const bool has_short_form = (name.first == "access" || name.first == "kernel") && name.second != "listen";
    if (has_short_form && table.has(name.second)) entry.others.emplace(name, table.required(name.second));
  }
  if (inventory.igp) {
    require_fit_for_igp(table, entry);
    require_fit_for_igp(table, inventory.defaults);
    if (entry.prefixes && !entry.tun && !inventory.defaults.tun)
      fail(table, "prefixes", "need a tun, with [igp]");
  }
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

std::array<InventoryLinkEnd, 2> read_ends(const TomlValue& value) {
  const TomlTable table = with_any_keys(value);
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
  const std::vector<TomlValue> own = one_each("ends");
  for (std::size_t i = 0; i < ends.size(); ++i) {
    if (!own.empty()) ends[i].others = read_port_values(own[i]);
    ends[i].others.merge(
        read_port_values(value, {"name", "addresses", "interfaces", "ends", "key_ids", "roaming"}));
  }
  if (table.has("key_ids")) ends[0].key_ids = ends[1].key_ids = read_key_ids(table);
  if (!own.empty() && own[0].member("key_ids") && own[1].member("key_ids")) {
    const std::vector<KeyId> ids = read_key_ids(with_any_keys(own[0]));
    if (ids == read_key_ids(with_any_keys(own[1]))) {
      for (InventoryLinkEnd& end : ends) {
        end.key_ids = ids;
        end.others.erase({"", "key_ids"});
      }
    }
  }
  if (const auto roaming = one_each("roaming"); !roaming.empty()) {
    if (roaming[0].boolean() && roaming[1].boolean()) fail(table, "roaming", "one end needs a fixed address");
    for (std::size_t i = 0; i < ends.size(); ++i) ends[i].roams = roaming[i].boolean();
  }
  return ends;
}

void add_link(const TomlValue& value, const Topology& topology, Inventory& inventory) {
  const TomlTable table = with_any_keys(value);
  const LinkIndex link = read_link(table.required("name"), topology);
  const RouterIndex first = read_router(table.required("name").array().front(), topology);
  const std::array<InventoryLinkEnd, 2> ends = read_ends(value);
  if (!inventory.link_ends.emplace(std::pair(link, first), ends[0]).second)
    fail(table, "name", R"(this link is listed twice; the second link between two routers is ["a", "b", 1])");
  inventory.link_ends.emplace(std::pair(link, topology.links()[link].other(first)), ends[1]);
}

}  // namespace

GivenSettings Inventory::others_for(RouterIndex router, const std::map<LinkIndex, PortNumber>& ports) const {
  const InventoryEntry& own = routers.contains(router) ? routers.at(router) : defaults;
  GivenSettings given{own.others};
  given.router.merge(GivenValues(defaults.others));
  for (const auto& [link, number] : ports) {
    GivenValues values =
        link_ends.contains({link, router}) ? link_ends.at({link, router}).others : GivenValues{};
    for (const InventoryEntry* entry : {&own, &defaults}) values.merge(GivenValues(entry->for_each_port));
    if (!values.empty()) given.ports[number] = std::move(values);
  }
  return given;
}

Inventory load_inventory(const std::filesystem::path& file, const Topology& topology) {
  const TomlValue document = read_toml_file(file);
  const TomlTable top = document.table({"defaults", "router", "link", "class", "igp"});
  if (document.members().empty()) top.fail("there is no [[router]] and no [[link]]");
  Inventory inventory{.is_from_file = true};
  if (const auto defaults = top.optional("defaults")) inventory.defaults = read_defaults(*defaults);
  if (top.has("class") && inventory.defaults.classes) fail(top, "class", "is in [defaults] too");
  if (top.has("class")) inventory.defaults.classes = read_classes(top);
  if (const auto igp = top.optional("igp")) {
    if (inventory.igp.emplace(read_igp(*igp)).frr_sockets.is_relative())
      igp->fail("frr_sockets must begin with /");
    for (const auto& [key, value] : igp->members()) inventory.igp_keys.emplace(key);
    if (top.has("link")) fail(top, "link", "cannot be used together with [igp], which makes the links");
  }
  for (const TomlValue& value : top.array_or_empty("router")) add_router(value, topology, inventory);
  for (const TomlValue& value : top.array_or_empty("link")) add_link(value, topology, inventory);
  return inventory;
}

}  // namespace plantain
