#include "core/link/repair_log.hpp"

#include <algorithm>
#include <utility>

namespace plantain {

// A report names only the latest duplicate, which stands for all since the last report.
std::size_t RepairLog::note_duplicates(const Duplicates& duplicates) {
  if (duplicates.count == 0 || static_cast<std::int32_t>(duplicates.count - duplicates_) <= 0) return 0;
  const std::size_t fresh = duplicates.count - std::exchange(duplicates_, duplicates.count);
  const auto named =
      duplicates.latest == 0 ? repairs_.begin() : std::ranges::find(repairs_, duplicates.latest);
  if (named == repairs_.end()) return 0;
  const std::size_t needless = std::min(fresh, repairs_.size());
  repairs_.erase(named);
  return needless;
}

}  // namespace plantain
