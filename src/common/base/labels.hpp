// Tags and risk groups, together called labels: names that an operator puts on links. Configurations, maps
// and the wire all keep to these limits.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/ids.hpp"

namespace plantain {

inline constexpr std::size_t kMaxLabelBytes = 48;
inline constexpr std::size_t kMaxTagsPerPort = 16;
inline constexpr std::size_t kMaxRiskGroupsPerPort = 128;

inline constexpr const char* kLabelRule = "must be 1 to 48 printable ASCII characters";

constexpr bool is_valid_label(std::string_view name) {
  return !name.empty() && name.size() <= kMaxLabelBytes &&
         std::ranges::all_of(name, [](char each) { return each >= ' ' && each <= '~'; });
}

// The ports of one router that bear one label.
struct LabelledPorts {
  std::string name;
  RouterId router{};
  std::vector<PortNumber> ports;

  bool operator==(const LabelledPorts&) const = default;
};

struct StatedLabels {
  std::vector<LabelledPorts> tags;
  std::vector<LabelledPorts> risk_groups;
  std::vector<LabelledPorts> stock_routers;  // Those that the ports' tunnels cross.

  bool operator==(const StatedLabels&) const = default;
};

}  // namespace plantain
