#include "daemon/config/kernel_config.hpp"

#include <fmt/core.h>
#include <linux/rtnetlink.h>

#include "daemon/config/router_config.hpp"

namespace plantain {

KernelSettings read_kernel_tables(const TomlTable& table, bool has_tun,
                                  std::optional<std::uint32_t> advertise_table) {
  KernelSettings settings;
  for (const auto& [name, setting] : kKernelKeys) {
    const std::optional<TomlValue> value = table.optional(name);
    if (!value) continue;
    const std::uint32_t number = value->integer(1, UINT32_MAX);
    if (!has_tun) value->fail("needs a tun");
    if (number == RT_TABLE_LOCAL) value->fail("is the table of the host's own addresses");
    if (is_routers_table(number))
      value->fail(
          fmt::format("routers keep tables {} to {} for themselves", kFirstRoutersTable, kLastRoutersTable));
    if (number == advertise_table) value->fail("must differ from advertise_table");
    settings.*setting = number;
  }
  return settings;
}

void convert_border(RouterConfig& config) {
  config.router.is_border = config.kernel != KernelSettings{};
  if (!config.router.is_border) return;
  config.kernel = {.install_table = kMainTable};
  config.capture.destinations.clear();
}

std::string border_fault(const RouterConfig& config) {
  if (config.kernel == KernelSettings{}) return "";
  if (config.kernel.follow_table || !config.kernel.is_border() || !config.capture.destinations.empty()) {
    return "BGP and the router now share the main table. Run `plantain config generate` again, or set "
           "install_table = 254 and remove follow_table and capture.destinations. Then convert the host, as "
           "docs/guide/bgp.md says under \"Converting a border\"";
  }
  if (config.advertise_table == kMainTable)
    return "advertise_table must differ from the main table, which BGP fills";
  if (!config.access.tun_prefixes.empty())
    return "install_table cannot be used together with access.tun_prefixes";
  return config.capture.is_on() ? "" : "with install_table, only what [capture] names enters the device";
}

}  // namespace plantain
