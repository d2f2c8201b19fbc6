#include "tools/provision/inventory.hpp"

#include "common/input/input_error.hpp"
#include "common/input/toml.hpp"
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

}  // namespace

Inventory load_inventory(const std::filesystem::path& file, const Topology& topology) {
  Inventory inventory;
  for (const TomlValue& value : read_toml_file(file).table({"router"}).required("router").array()) {
    const TomlTable table = value.table({"name", "listen", "mode", "prefixes", "tun"});
    InventoryEntry entry;
    if (const auto listen = table.optional("listen")) entry.listen = read_router_address(*listen);
    if (const auto mode = table.optional("mode"))
      entry.mode = static_cast<Mode>(mode->position_in({kModeWords.begin(), kModeWords.end()}));
    if (table.has("prefixes")) entry.prefixes = read_prefixes(table, "prefixes");
    if (const auto tun = table.optional("tun")) entry.tun = read_interface(*tun);
    if (!inventory.emplace(read_router(table.required("name"), topology), std::move(entry)).second) {
      table.required("name").fail("this router is listed twice");
    }
  }
  return inventory;
}

}  // namespace plantain
