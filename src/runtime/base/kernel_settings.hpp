// The routing tables in which a router meets BGP, and those that are its own. See docs/bgp.md.
#pragma once

#include <optional>

#include "common/base/ids.hpp"

namespace plantain {

inline constexpr std::uint32_t kMainTable = 254;
inline constexpr std::uint32_t kFirstRoutersTable = 100'000;
inline constexpr std::uint32_t kLastRoutersTable = 299'999;

constexpr bool is_routers_table(std::uint32_t table) {
  return table >= kFirstRoutersTable && table <= kLastRoutersTable;
}
constexpr std::uint32_t capture_table_of(RouterId router) { return kFirstRoutersTable + raw(router); }
constexpr std::uint32_t own_exits_table_of(RouterId router) { return 2 * kFirstRoutersTable + raw(router); }
// Far from the numbers that operators give their tables.
constexpr std::uint32_t held_table_of(RouterId router) { return 1'120'000'000 + raw(router); }
constexpr std::uint32_t inward_bypass_of(RouterId router) { return held_table_of(router) + 100'000; }
constexpr std::uint32_t outward_bypass_of(RouterId router) { return held_table_of(router) + 200'000; }
constexpr std::uint32_t hidden_main_table_of(RouterId router) { return held_table_of(router) + 300'000; }
constexpr std::uint32_t own_hops_table_of(RouterId router) { return held_table_of(router) + 400'000; }
constexpr std::uint32_t fence_table_of(RouterId router) { return held_table_of(router) + 500'000; }
constexpr bool is_table_of(RouterId router, std::uint32_t table) {
  return table == capture_table_of(router) || table == own_exits_table_of(router) ||
         table == held_table_of(router) || table == inward_bypass_of(router) ||
         table == outward_bypass_of(router) || table == hidden_main_table_of(router) ||
         table == own_hops_table_of(router) || table == fence_table_of(router);
}

struct KernelSettings {
  std::optional<std::uint32_t> install_table;
  std::optional<std::uint32_t> follow_table;

  bool operator==(const KernelSettings&) const = default;
};

}  // namespace plantain
