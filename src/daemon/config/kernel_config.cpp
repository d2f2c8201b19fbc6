#include "daemon/config/kernel_config.hpp"

#include <fmt/core.h>
#include <linux/rtnetlink.h>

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
  if (settings.follow_table && settings.follow_table == settings.install_table &&
      settings.follow_table != kMainTable)
    table.required("follow_table")
        .fail("must differ from install_table, unless both are the main table, 254");
  return settings;
}

}  // namespace plantain
