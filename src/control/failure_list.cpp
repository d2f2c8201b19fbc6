#include "control/failure_list.hpp"

namespace plantain {

void FailureList::follow(const Graph& before, const Graph& after) {
  const GraphShape& shape = *after.shape;
  bool changed = before.shape != after.shape;
  const auto judge = [&](EdgeIndex edge) {
    changed |= after.costs[edge] >= kSuspectPenalty ? edges_.insert(edge).second : edges_.erase(edge) != 0;
  };
  if (changed) {
    edges_.clear();
    for (EdgeIndex edge = 0; edge < after.costs.size(); ++edge) judge(edge);
  } else {
    for (const EdgeIndex edge : edges_with_other_cost(before, after)) judge(edge);
  }
  if (!changed) return;

  std::vector<FailedLinks::Entry> entries;
  entries.reserve(edges_.size());
  for (const EdgeIndex index : edges_) {
    const Edge& edge = shape.edges()[index];
    entries.push_back({{shape.id_of(edge.from), edge.port}, shape.id_of(edge.to)});
  }
  table_ = std::make_shared<FailedLinks>(std::move(entries));
}

}  // namespace plantain
