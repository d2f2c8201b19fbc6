#include "core/control/topology/failure_list.hpp"

#include <utility>

namespace plantain {

void FailureList::follow(const Graph& graph, std::span<const EdgeIndex> repriced) {
  bool changed = std::exchange(shape_, graph.shape) != graph.shape;
  const auto judge = [&](EdgeIndex edge) {
    changed |= graph.costs[edge] >= kSuspectPenalty ? edges_.insert(edge).second : edges_.erase(edge) != 0;
  };
  if (changed) {
    edges_.clear();
    for (EdgeIndex edge = 0; edge < graph.costs.size(); ++edge) judge(edge);
  } else {
    for (const EdgeIndex edge : repriced) judge(edge);
  }
  if (!changed) return;

  std::vector<Address> links;
  links.reserve(edges_.size());
  for (const EdgeIndex edge : edges_) links.push_back(shape_->near_end(edge));
  table_ = std::make_shared<FailedLinks>(std::move(links));
}

}  // namespace plantain
