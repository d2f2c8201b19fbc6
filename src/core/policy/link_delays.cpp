#include "core/policy/link_delays.hpp"

namespace plantain {

void LinkDelays::hear(RouterId origin, DelayReport report) {
  if (report.asks) {
    askers_.insert(origin);
  } else {
    askers_.erase(origin);
  }
  if (report.links.empty()) {
    version_ += told_.erase(origin);
  } else if (std::vector<LinkDelay>& held = told_[origin]; held != report.links) {
    held = std::move(report.links);
    ++version_;
  }
}

EdgeDelays LinkDelays::by_edge(const GraphShape& shape) const {
  EdgeDelays delays(shape.edges().size(), kNoDelayTold);
  for (const auto& [origin, links] : told_) {
    for (const auto& [port, units] : links) {
      const EdgeIndex edge = shape.edge_at({origin, port});
      if (edge == kNoEdge || units == kNoDelayTold) continue;
      if (delays[edge] == kNoDelayTold || units < delays[edge])
        delays[edge] = delays[shape.edges()[edge].reverse] = units;
    }
  }
  return delays;
}

}  // namespace plantain
