// The answer to `show pairs`, and the pairs that the metrics list.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/forward/pair_meter.hpp"
#include "daemon/status/directory.hpp"

namespace plantain {

inline constexpr std::array<std::string_view, kTrafficClasses> kTrafficClassWords{"default", "expedited",
                                                                                  "assured", "lower_effort"};

nlohmann::json pairs_view(const std::vector<PairStats>& stats, std::uint64_t unread,
                          std::optional<RouterId> egress, const Directory& directory);

// A bounded choice, by counts that only grow, so that the same pairs tend to stay in it.
struct ListedPairs {
  explicit ListedPairs(std::vector<PairStats> all);

  std::vector<PairStats> rows;
  std::map<RouterId, std::string> names;  // For the caller to fill in.
  std::size_t left_out = 0;
  std::array<PacketFates, kTrafficClasses> totals;  // Of all pairs.
};

}  // namespace plantain
