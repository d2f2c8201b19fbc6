// The routing table in which a router meets BGP, and those that are its own. See docs/guide/bgp.md.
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
// A border's copies of the routes that resolve BGP's next hops. No rule leads there. BIRD misses notices
// while it writes a full table, and can read so small a one each second.
constexpr std::uint32_t next_hop_table_of(RouterId router) { return 2 * kFirstRoutersTable + raw(router); }
// Far from the numbers that operators give their tables.
constexpr std::uint32_t inward_bypass_of(RouterId router) { return 1'120'100'000 + raw(router); }
constexpr bool is_table_of(RouterId router, std::uint32_t table) {
  return table == capture_table_of(router) || table == inward_bypass_of(router);
}

struct KernelSettings {
  std::optional<std::uint32_t> install_table;
  std::optional<std::uint32_t> follow_table;  // Only in a file that has yet to be converted.

  bool is_border() const { return install_table == kMainTable; }
  bool operator==(const KernelSettings&) const = default;
};

}  // namespace plantain
