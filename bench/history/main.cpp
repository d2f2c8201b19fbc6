// What keeping the history costs a router among 4,200, at 50 changes a second.
#include <fmt/core.h>

#include <random>

#include "daemon/history/history.hpp"

namespace plantain {
namespace {

constexpr int kRouters = 4200;
constexpr int kChanges = 20'000;
constexpr Duration kInterval = 20ms;
// A port leads so many routers on, round a ring. Each faces the one that is as far from the list's other end.
constexpr std::array kSteps{1, 64, -64, -1};

AdvertContent links_of(int router, std::uint32_t first_cost) {
  AdvertContent content;
  for (const int step : kSteps) {
    const std::size_t port = content.links.size() + 1;
    content.links.push_back(
        {PortNumber(port),
         {RouterId(1 + (router - 1 + kRouters + step) % kRouters), PortNumber(kSteps.size() + 1 - port)},
         port == 1 ? first_cost : 1});
  }
  return content;
}

void run() {
  Lsdb database;
  std::vector<RouterId> ids;
  std::vector<Link> links;
  for (int router = 1; router <= kRouters; ++router) {
    const AdvertContent content = links_of(router, 1);
    database.store({{ids.emplace_back(RouterId(router)), 0}, Sequence{1}, content});
    for (const AdvertLink& link : std::span(content.links).first(2))
      links.push_back({{ids.back(), link.port}, link.far_end});
  }
  Graph graph{std::make_shared<GraphShape>(ids, links), EdgeCosts(std::vector<Cost>(2 * links.size(), 1))};
  Instant now{1h};
  History history(ids.front(), now);
  std::mt19937 random(1);
  Duration spent{};
  for (std::uint32_t cost = 2; cost < 2 + kChanges; ++cost) {
    const RouterId router = ids[random() % kRouters];
    const Advert advert({router, 0}, Sequence{cost}, links_of(raw(router), cost));
    const ForwardingTable table{.routes = std::make_shared<RouteTable>(kRouters + 1)};
    const Graph before = graph;
    graph.costs.set(graph.shape->edge_at({router, PortNumber{1}}), cost);
    const Instant began = Instant::clock::now();
    history.read(advert, database, before, now += kInterval);
    history.note_table(table, graph, now);
    history.advance(now);
    spent += Instant::clock::now() - began;
    database.store(advert);
  }
  const Instant began = Instant::clock::now();
  const std::size_t events = history.since({}, SIZE_MAX).size();
  fmt::print("{:.2f} us a change, {:.4f}% of a core; {:.2f} ms to copy all {} events of {} bytes\n",
             spent / 1.0us / kChanges, 100.0 * spent / (kChanges * kInterval),
             (Instant::clock::now() - began) / 1.0ms, events, sizeof(NetworkEvent));
}

}  // namespace
}  // namespace plantain

int main() try { plantain::run(); } catch (const std::exception& error) {
  std::fprintf(stderr, "history-cost: %s\n", error.what());
  return 1;
}
