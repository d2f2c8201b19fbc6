#include "core/link/needless_repairs.hpp"

#include <algorithm>

#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

// Longer than a datagram is repaired for on the longest link.
constexpr std::uint32_t kSecondsRemembered = 3;
constexpr std::ptrdiff_t kMostRemembered = 8192;

}  // namespace

void NeedlessRepairs::note_missing(CounterRange counters) {
  if (!missed_.empty()) counters.first = std::max(counters.first, missed_.back().last + 1);
  if (counters.first > counters.last) return;
  // Joining the oldest may hide a loss, but forgetting them could invent one.
  if (std::ssize(missed_) == kMostRemembered) {
    const auto joined = missed_.begin() + kMostRemembered / 2;
    joined->first = missed_.front().first;
    missed_.erase(missed_.begin(), joined);
  }
  missed_.push_back({counters});
}

void NeedlessRepairs::note_refused(std::uint64_t counter) {
  const auto missed = std::partition_point(missed_.begin(), missed_.end(),
                                           [&](const Missed& each) { return each.last < counter; });
  if (missed == missed_.end() || counter < missed->first) return;
  if (missed->refused / kMostAttempts > missed->last - missed->first) return;
  ++missed->refused;
  ++count_;
}

void NeedlessRepairs::forget_old() {
  for (Missed& missed : missed_) ++missed.age;
  std::erase_if(missed_, [](const Missed& missed) { return missed.age > kSecondsRemembered; });
  missed_.shrink_to_fit();
}

}  // namespace plantain
