#include "core/control/doubt_list.hpp"

#include <utility>

#include "core/linkstate/settings.hpp"

namespace plantain {

void DoubtList::learn(GraphPtr latest, std::span<const EdgeIndex> repriced, Instant now) {
  const GraphPtr before = std::exchange(latest_, std::move(latest));
  if (!before || before->shape != latest_->shape) {
    ends_.clear();
    return publish();
  }
  bool changed = false;
  for (const EdgeIndex edge : repriced) {
    const Cost cost = latest_->costs[edge];
    if (cost < kSuspectPenalty || cost == kUnusable) {
      changed |= ends_.erase(edge) != 0;
    } else if (is_clean(before->costs[edge])) {
      ends_[edge] = now + kLongestFalseAlarm;
      changed = true;
    }
  }
  if (changed) publish();
}

void DoubtList::advance(Instant now) {
  if (now < next_end_) return;
  absl::erase_if(ends_, [now](const auto& doubt) { return now >= doubt.second; });
  publish();
}

void DoubtList::publish() {
  std::vector<Address> links;
  next_end_ = kNever;
  for (const auto& [edge, end] : ends_) {
    links.push_back(latest_->shape->near_end(edge));
    next_end_ = std::min(next_end_, end);
  }
  table_ = links.empty() ? nullptr : std::make_shared<FailedLinks>(std::move(links));
}

}  // namespace plantain
