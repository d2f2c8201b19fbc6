#include "core/paths/drift.hpp"

#include <algorithm>

namespace plantain {

void Drift::note_upheaval(Instant now) {
  upheaval_ = std::min(since(), now);
  edges_.clear();
}

void Drift::follow(const Graph& before, const Graph& latest, EdgeSpan changed, Instant now) {
  if (has_upheaval() || changed.empty()) return;
  std::erase_if(edges_, [&](const Difference& old) {
    return std::ranges::binary_search(changed, old.edge) && latest.costs[old.edge] == base_->costs[old.edge];
  });
  for (const EdgeIndex edge : changed) {
    if (before.costs[edge] == base_->costs[edge]) edges_.push_back({edge, now});
  }
}

void Drift::absorb(const GraphPtr& latest, Instant up_to) {
  upheaval_ = kNever;
  const auto young = std::ranges::upper_bound(edges_, up_to, {}, &Difference::since);
  if (young == edges_.end()) {
    base_ = latest;
  } else {
    auto next = std::make_shared<Graph>(*base_);
    for (auto old = edges_.begin(); old != young; ++old) next->costs.set(old->edge, latest->costs[old->edge]);
    base_ = std::move(next);
  }
  edges_.erase(edges_.begin(), young);
}

}  // namespace plantain
