#include "tools/plan/pricing_routers.hpp"

#include <cmath>

#include "core/link/rate/stated_pace.hpp"

namespace plantain {

PricingRouters::PricingRouters(const Graph& graph, std::span<const double> capacities)
    : graph_(graph), routers_(graph.modes.size()), steps_(capacities.size()) {
  for (const Edge& edge : graph.shape->edges()) {
    const double rate = capacities[readings_.size()] * 1e6 / 8;
    readings_.push_back({.rate = rate, .stated_rate = rate});
    RouterSettings& settings = routers_[edge.from].settings;
    settings.id = graph.shape->id_of(edge.from);
    if (std::isfinite(rate)) settings.ports.push_back({edge.port});
  }
}

LoadReports PricingRouters::advance(std::span<const double> fullness, Instant now) {
  LoadReports news;
  for (Router& router : routers_) {
    const auto read = [&](const PortSettings& port) {
      const EdgeIndex edge = graph_.shape->edge_at({router.settings.id, port.number});
      LinkReading& reading = readings_[edge];
      const double room = pace_for(reading.rate) * (LinkPricer::kInterval / 1.0s);
      reading.offered_bytes += fullness[edge] * room;
      reading.refused_bytes += std::max(fullness[edge] - 1, 0.0) * room;
      return std::optional(reading);
    };
    if (router.reporter.advance(router.settings, graph_, read, now))
      news.emplace_back(router.settings.id, router.reporter.report());
  }
  for (const auto& [origin, report] : news) flood(origin, report);
  return news;
}

void PricingRouters::flood(RouterId origin, const LoadReport& report) {
  for (Router& router : routers_) router.reporter.hear(origin, report);
  for (const LinkPrice& link : report) {
    if (std::exchange(steps_[graph_.shape->edge_at({origin, link.port})], link.steps) >= link.steps) continue;
    for (Router& router : routers_)
      router.reporter.note_rise(router.settings.id == origin ? link.port : PortNumber::kNone);
  }
}

}  // namespace plantain
