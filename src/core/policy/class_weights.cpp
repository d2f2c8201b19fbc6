#include "core/policy/class_weights.hpp"

#include <algorithm>

#include "core/linkstate/link_advice.hpp"
#include "core/routing/node_queue.hpp"

namespace plantain {
namespace {

// Of the round trip.
constexpr Duration kLeastGain = 1ms;
constexpr Weight kLeastGainDivisor = 20;

double delay_per_cost(const Graph& graph, const EdgeDelays& delays) {
  std::uint64_t delay = 0;
  Cost cost = 1;
  for (EdgeIndex edge = 0; edge < delays.size(); ++edge) {
    if (delays[edge] == kNoDelayTold || graph.costs[edge] >= kDearerCost) continue;
    delay += delays[edge];
    cost += graph.costs[edge];
  }
  return static_cast<double>(delay) / static_cast<double>(cost);
}

}  // namespace

ClassWeights::ClassWeights(const ClassSettings& settings, const Graph& graph, const EdgeDelays& delays)
    : is_avoided_(graph.costs.size()) {
  const EdgeLabels& tags = graph.shape->tags();
  for (const std::string& name : settings.avoid) {
    const std::optional<LabelIndex> tag = tags.find(name);
    for (const EdgeIndex edge : tag ? tags.edges_with(*tag) : EdgeSpan{}) is_avoided_[edge] = true;
  }
  if (settings.paths != PathChoice::kFastest) return;
  delays_ = delays;
  delay_per_cost_ = delay_per_cost(graph, delays);
}

Weight ClassWeights::delay_of(EdgeIndex edge, Cost cost) const {
  if (delays_.empty()) return 0;
  // A link that has shrunk has a queue that its round trip does not show.
  if (cost == kDearerCost) return kLongestDelay;
  if (delays_[edge] != kNoDelayTold) return delays_[edge];
  return std::min<Weight>(static_cast<Weight>(static_cast<double>(cost) * delay_per_cost_), kLongestDelay);
}

Weight ClassWeights::of(const Graph& graph, EdgeIndex edge) const {
  const Cost cost = graph.costs[edge];
  if (!is_clean(cost)) return kUnusable;
  return (is_avoided_[edge] ? kAvoided : 0) + delay_of(edge, cost) * kPerDelayUnit + cost;
}

Weight ClassWeights::of(const Graph& graph, EdgeSpan path) const {
  Weight sum = 0;
  for (const EdgeIndex edge : path) sum = add_costs(sum, of(graph, edge));
  return sum;
}

Graph ClassWeights::weighted(const Graph& graph) const {
  std::vector<Weight> weights(graph.costs.size());
  for (EdgeIndex edge = 0; edge < weights.size(); ++edge) weights[edge] = of(graph, edge);
  return {graph.shape, EdgeCosts(weights)};
}

bool ClassWeights::is_clearly_less(Weight less, Weight more) const {
  if (less >= more || delays_.empty()) return less < more;
  return more - less > kLeastGain / kDelayUnit * kPerDelayUnit + less % kAvoided / kLeastGainDivisor;
}

bool ClassWeights::lacks_delay(EdgeSpan path) const {
  return !delays_.empty() &&
         std::ranges::any_of(path, [this](EdgeIndex edge) { return delays_[edge] == kNoDelayTold; });
}

bool has_link_to_avoid(const ClassSettings& settings, const GraphShape& shape) {
  return std::ranges::any_of(settings.avoid,
                             [&](const std::string& name) { return shape.tags().find(name).has_value(); });
}

}  // namespace plantain
