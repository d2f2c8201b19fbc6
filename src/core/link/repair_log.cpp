#include "core/link/repair_log.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace plantain {

// A report names only the latest duplicate, so the others are taken to be like those named before.
std::size_t RepairLog::note_duplicates(const Duplicates& duplicates) {
  if (duplicates.count == 0 || static_cast<std::int32_t>(duplicates.count - duplicates_) <= 0) return 0;
  const std::size_t fresh = duplicates.count - std::exchange(duplicates_, duplicates.count);
  const auto named =
      duplicates.latest == 0 ? repairs_.begin() : std::ranges::find(repairs_, duplicates.latest);
  const bool was_repair = named != repairs_.end();
  const std::size_t unnamed = std::lround(static_cast<double>(fresh - 1) * needless_share_);
  needless_share_ += (static_cast<double>(was_repair) - needless_share_) / 8;
  if (!was_repair) return 0;
  repairs_.erase(named);
  return 1 + std::min(unnamed, repairs_.size());
}

}  // namespace plantain
