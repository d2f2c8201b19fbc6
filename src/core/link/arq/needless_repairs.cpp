#include "core/link/arq/needless_repairs.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// Longer than a datagram is repaired for on the longest link.
constexpr std::uint32_t kSecondsRemembered = 3;
constexpr std::ptrdiff_t kMostRemembered = 8192;

}  // namespace

void NeedlessRepairs::note_repair(std::uint64_t counter, bool is_accepted) {
  if (counter <= forgotten_) return;
  // One that is refused, and is the first repair to come, follows the first transmission.
  const bool is_new = repaired_.try_emplace(counter, Repaired{.has_first = !is_accepted}).second;
  count_ += is_new && !is_accepted;
  if (std::ssize(repaired_) > kMostRemembered) forget(kMostRemembered / 2);
}

void NeedlessRepairs::note_refused_first(std::uint64_t counter) {
  const auto found = repaired_.find(counter);
  count_ += found != repaired_.end() && !std::exchange(found->second.has_first, true);
}

void NeedlessRepairs::forget_old() {
  for (auto& [counter, repaired] : repaired_) ++repaired.age;
  const auto is_young = [](const auto& entry) { return entry.second.age <= kSecondsRemembered; };
  forget(std::ranges::find_if(repaired_, is_young) - repaired_.begin());
  repaired_.shrink_to_fit();
}

void NeedlessRepairs::forget(std::size_t count) {
  if (count == 0) return;
  forgotten_ = repaired_.nth(count - 1)->first;
  repaired_.erase(repaired_.begin(), repaired_.nth(count));
}

}  // namespace plantain
