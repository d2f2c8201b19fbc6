#include "core/link/repair_log.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace plantain {

// A report names only the latest few, so any others are taken to be like those named before.
std::size_t RepairLog::note_duplicates(const Duplicates& duplicates) {
  if (duplicates.count == 0 || static_cast<std::int32_t>(duplicates.count - duplicates_) <= 0) return 0;
  const std::size_t fresh = duplicates.count - std::exchange(duplicates_, duplicates.count);
  const std::size_t named = std::min(fresh, Duplicates::kNamed);
  std::size_t needless = 0;
  for (std::size_t name = 0; name < Duplicates::kNamed && needless < named; ++name) {
    const auto bits = static_cast<std::uint16_t>(duplicates.latest >> 16 * name);
    const auto repair = duplicates.latest == 0 ? repairs_.begin() : std::ranges::find(repairs_, bits);
    if (repair == repairs_.end()) continue;
    repairs_.erase(repair);
    ++needless;
  }
  const std::size_t unnamed = std::lround(static_cast<double>(fresh - named) * needless_share_);
  needless_share_ += (static_cast<double>(needless) / static_cast<double>(named) - needless_share_) / 8;
  return needless + std::min(unnamed, repairs_.size());
}

}  // namespace plantain
