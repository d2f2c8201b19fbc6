#include "core/control/topology/risk_alarm.hpp"

#include "core/paths/shared_risk.hpp"

namespace plantain {

std::vector<PortNumber> ports_at_risk(const Graph& graph, RouterId self,
                                      std::span<const EdgeIndex> repriced) {
  const GraphShape& shape = *graph.shape;
  if (shape.risk_groups().empty()) return {};
  const auto has_failed = [&](EdgeIndex edge) { return graph.costs[edge] >= kSuspectPenalty; };
  std::vector<EdgeIndex> failed;
  std::ranges::copy_if(repriced, std::back_inserter(failed), has_failed);
  const RiskSet struck = risks_on(shape, failed);
  const std::optional<NodeIndex> node = shape.node_of(self);
  if (struck.empty() || !node) return {};
  std::vector<PortNumber> ports;
  for (EdgeIndex edge = shape.first_edge(*node); edge < shape.end_edge(*node); ++edge) {
    if (!has_failed(edge) && !in_both(shape.risk_groups().of(edge), struck).empty())
      ports.push_back(shape.edges()[edge].port);
  }
  return ports;
}

}  // namespace plantain
