#include "core/link/arq/needless_repairs.hpp"

#include <algorithm>
#include <utility>

#include "core/link/base/link_constants.hpp"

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

void SuspectedRepairs::note_missing(CounterRange counters) {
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

void SuspectedRepairs::note_refused(std::uint64_t counter) {
  const auto missed = std::partition_point(missed_.begin(), missed_.end(),
                                           [&](const Missed& each) { return each.last < counter; });
  if (missed == missed_.end() || counter < missed->first) return;
  if (missed->refused / kMostAttempts > missed->last - missed->first) return;
  ++missed->refused;
  ++count_;
}

void SuspectedRepairs::forget_old() {
  for (Missed& missed : missed_) ++missed.age;
  std::erase_if(missed_, [](const Missed& missed) { return missed.age > kSecondsRemembered; });
  missed_.shrink_to_fit();
}

}  // namespace plantain
