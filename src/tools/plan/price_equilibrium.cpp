// Rounds alternate. Stamping routers search for detours at the present prices; then each pair in turn moves
// traffic to its best way until the two cost the same. After each pass the traffic grows to what now fits.
#include "tools/plan/price_equilibrium.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/base/parallel.hpp"
#include "core/balance/last_resorts.hpp"
#include "core/balance/price_scale.hpp"
#include "core/balance/priced_shares.hpp"
#include "core/paths/held_path.hpp"
#include "core/paths/path_planner.hpp"
#include "lab/emulation/random.hpp"

namespace plantain {
namespace {

constexpr double kLossAtEquilibrium = 0.001;
// Traffic on a detour needs more room than it takes: its headers are longer, and shares never quite settle.
// This is the one figure fitted to measurements; see journal/plan-capacity.md.
constexpr double kRoomOnDetour = 1.1;
constexpr double kPricePerFullness = 1 / (load_aimed_at(1) - load_aimed_at(0));

constexpr std::size_t kMostRounds = 40;
// It ends once this many rounds have gained so little.
constexpr std::size_t kRoundsAtRest = 3;
constexpr double kGainAtRest = 1.005;
// A few large pairs need more passes than many small ones.
constexpr std::size_t kMovesPerRound = 100'000;
constexpr std::size_t kFewestPasses = 4;
constexpr std::size_t kMostPasses = 200;
// In searches times routers. Up to the first, every pair searches in every round.
constexpr std::size_t kWorkOfSearchingAll = 25'000'000;
constexpr double kWorkPerRound = 4e6;

// From the ingress. Between upgraded routers, a floor's worth of the traffic takes a disjoint partner.
struct Way {
  EdgePath path;
  EdgePath partner;
  double length = 0;  // In units of price.
  double room = 1;    // That a unit of its traffic needs.
  double amount = 0;

  template <typename Visit>
  void for_each_edge(const Visit& visit) const {
    for (const EdgeIndex edge : path) visit(edge, partner.empty() ? 1 : 1 - kLeastShare);
    for (const EdgeIndex edge : partner) visit(edge, kLeastShare);
  }
};

struct Choices {
  absl::InlinedVector<Way, 1> ways;    // The first is how it goes while no link has a price.
  std::unique_ptr<PathGroup> planned;  // Its disjoint pair, if it has one.
  std::size_t stamp_hop = 0;           // Of its route: where it looks for a detour next.
};

class Market {
 public:
  Market(const Graph& graph, const OwnViews& views, std::span<const double> capacities, EdgeLoads loads,
         std::span<const SampledPair> pairs)
      : graph_(graph),
        views_(views),
        capacities_(capacities),
        pairs_(pairs),
        loads_(std::move(loads)),
        choices_(pairs.size()),
        shifts_(loads_.size()) {
    for (std::size_t pair = 0; pair < pairs.size(); ++pair) {
      choices_[pair].ways.push_back({.path = pairs[pair].route, .amount = pairs[pair].share});
      choices_[pair].stamp_hop = next_upgraded_hop(pair, 0);
    }
  }

  void spread_pairs() {
    for_each_stamper(std::vector(pairs_.size(), true),
                     [this](NodeIndex source, std::span<const std::size_t> own) { plan_pairs(source, own); });
    for (const Choices& choices : choices_) {
      const Way& way = choices.ways[0];
      if (way.partner.empty()) continue;
      add_load({way.path}, -way.amount);
      add_load(way, way.amount);
    }
  }

  SteeredFlows steer(SteerUntil until) {
    spread_pairs();
    std::vector<double> strains{strain()};
    while (
        strains.back() > 0 && strains.size() <= kMostRounds &&
        (strains.size() <= kRoundsAtRest || kGainAtRest * strains.back() < strains.rbegin()[kRoundsAtRest])) {
      find_detours();
      for (std::size_t pass = 0; pass < passes(); ++pass) move_all();
      if (until == SteerUntil::kAllFits && std::ranges::equal(loads_, capacities_, std::less_equal())) break;
      strains.push_back(strain());
    }
    std::vector<SampledPair> flows;
    for (std::size_t pair = 0; pair < pairs_.size(); ++pair) {
      for (const Way& way : choices_[pair].ways) {
        if (way.amount > 0) {
          const double floor = way.partner.empty() ? 0 : kLeastShare * way.amount;
          flows.push_back({.share = way.amount - floor, .route = way.path, .room = pairs_[pair].room});
          if (floor > 0) flows.push_back({.share = floor, .route = way.partner, .room = pairs_[pair].room});
        }
      }
    }
    return {std::move(flows), strains.size() <= kMostRounds};
  }

  Equilibrium settle(const Progress& progress) {
    spread_pairs();
    traffic_ = most_traffic(loads_, capacities_);
    std::vector<double> carried{traffic_};
    while (carried.size() <= kMostRounds &&
           (carried.size() <= kRoundsAtRest || traffic_ > kGainAtRest * carried.rbegin()[kRoundsAtRest])) {
      progress(fmt::format("capacity with {} upgraded: round {} of at most {}",
                           std::ranges::count(graph_.modes, Mode::kMultipath), carried.size(), kMostRounds));
      find_detours();
      for (std::size_t pass = 0; pass < passes(); ++pass) {
        move_all();
        traffic_ = most_traffic(loads_, capacities_);
      }
      carried.push_back(traffic_);
    }
    Equilibrium rest{traffic_, loads_, prices(), {}, carried.size() <= kMostRounds};
    for (const Choices& choices : choices_) {
      double& paid = rest.paid.emplace_back(0);
      for (const Way& way : choices.ways)
        paid = std::max(paid, way.amount > 0 ? price_of(rest.prices, way.path) : 0);
    }
    return rest;
  }

 private:
  NodeIndex start_of(EdgeIndex edge) const { return graph_.shape->edges()[edge].from; }

  std::size_t passes() const {
    return std::clamp(kMovesPerRound / (pairs_.size() + 1), kFewestPasses, kMostPasses);
  }

  // On a large map, a few of the pairs on a dear link are enough to relieve it, so each searches with a
  // chance that follows what it pays. Those of one stamper share a draw, since they share its trees.
  std::vector<bool> draw_searchers(const EdgePrices& now) {
    std::vector<bool> is_drawn(pairs_.size(), true);
    if (pairs_.size() * graph_.modes.size() <= kWorkOfSearchingAll) return is_drawn;
    const double searches = kWorkPerRound / static_cast<double>(graph_.modes.size());
    std::vector<double> paid(pairs_.size());
    for (std::size_t pair = 0; pair < pairs_.size(); ++pair) {
      if (choices_[pair].stamp_hop == pairs_[pair].route.size()) continue;
      for (const Way& way : choices_[pair].ways)
        way.for_each_edge([&](EdgeIndex edge, double part) {
          paid[pair] += part * way.amount * now[edge] * now[edge] / capacities_[edge];
        });
    }
    const double paid_for_a_search = std::reduce(paid.begin(), paid.end()) / searches;
    std::vector<double> draws(graph_.modes.size());
    for (double& draw : draws) draw = random_.fraction() * paid_for_a_search;
    for (std::size_t pair = 0; pair < pairs_.size(); ++pair)
      is_drawn[pair] =
          paid[pair] > 0 && paid[pair] > draws[start_of(pairs_[pair].route[choices_[pair].stamp_hop])];
    return is_drawn;
  }

  void find_detours() {
    const EdgePrices now = prices();
    for_each_stamper(draw_searchers(now), [&](NodeIndex stamper, std::span<const std::size_t> own) {
      const GraphPtr view = with_last_resorts(std::make_shared<Graph>(views_.of(stamper, graph_)), stamper);
      DetourSearch search(*view, stamper, now, settings_);
      for (const std::size_t pair : own) add_detour(pair, *view, search);
    });
  }

  void move_all() {
    for (std::size_t pair = 0; pair < pairs_.size(); ++pair)
      move_to_best(choices_[pair].ways, pairs_[pair].is_one_flow);
  }

  // Every move lessens it.
  double strain() const {
    double sum = 0;
    for (EdgeIndex edge = 0; edge < loads_.size(); ++edge)
      sum += capacities_[edge] * price(edge) * price(edge);
    return sum;
  }

  // The route's length if there is none.
  std::size_t next_upgraded_hop(std::size_t pair, std::size_t hop) const {
    const EdgePath& route = pairs_[pair].route;
    while (hop < route.size() && graph_.modes[start_of(route[hop])] == Mode::kLegacy) ++hop;
    return hop;
  }

  template <typename Work>
  void for_each_stamper(const std::vector<bool>& is_wanted, const Work& work) {
    std::vector<std::vector<std::size_t>> by_router(graph_.modes.size());
    for (std::size_t pair = 0; pair < pairs_.size(); ++pair) {
      const std::size_t hop = choices_[pair].stamp_hop;
      if (is_wanted[pair] && hop < pairs_[pair].route.size())
        by_router[start_of(pairs_[pair].route[hop])].push_back(pair);
    }
    in_parallel(usable_cores(), by_router.size(), [&](unsigned, std::size_t router) {
      if (!by_router[router].empty()) work(router, by_router[router]);
    });
  }

  void plan_pairs(NodeIndex source, std::span<const std::size_t> stamped) {
    const Graph view = views_.of(source, graph_);
    std::optional<PathPlanner> planner;
    for (const std::size_t pair : stamped) {
      const NodeIndex egress = pairs_[pair].to;
      if (pairs_[pair].from != source || graph_.modes[egress] == Mode::kLegacy) continue;
      if (!planner) planner.emplace(view, source, PathSettings{.max_paths = 2});
      const PathPlan plan = planner->plan(egress, kFirstEffort);
      if (plan.status != PairStatus::kFound) continue;
      const auto id_of = [&](const EdgePath& path) {
        return encode_path_id(hops_of(graph_, path), graph_.shape->id_of(egress));
      };
      const std::array ids{id_of(plan.paths[0]), id_of(plan.paths[1])};
      choices_[pair].planned = std::make_unique<PathGroup>(
          plan.status, std::array<PathGroup::Member, 2>{{{ids[0]}, {ids[1]}}}, PathGroup::Buckets{});
      if (pairs_[pair].is_one_flow) continue;  // Its router places it by its size.
      Way& way = choices_[pair].ways[0];
      way.partner = plan.paths[share_link(*graph_.shape, way.path, plan.paths[1]) ? 0 : 1];
    }
  }

  // A router searches without regard to trails. Traffic that its detour would take back goes on to the next.
  void add_detour(std::size_t pair, const Graph& view, DetourSearch& search) {
    Choices& choices = choices_[pair];
    const EdgeSpan trail = EdgeSpan(pairs_[pair].route).first(choices.stamp_hop);
    const std::optional<Detours> found = search.find(pairs_[pair].to, choices.planned.get());
    const bool is_barred =
        found && std::ranges::find_first_of(
                     found->best, trail, {}, [this](EdgeIndex edge) { return start_of(edge); },
                     [this](EdgeIndex edge) { return start_of(edge); }) != found->best.end();
    choices.stamp_hop = next_upgraded_hop(pair, is_barred ? trail.size() + 1 : 0);
    if (choices.stamp_hop == pairs_[pair].route.size()) choices.stamp_hop = next_upgraded_hop(pair, 0);
    if (!found || is_barred) return;

    Way way{.path = {trail.begin(), trail.end()},
            .partner = found->partner.empty() ? choices.ways[0].partner : found->partner};
    way.path.insert(way.path.end(), found->best.begin(), found->best.end());
    way.length = static_cast<double>(clean_cost(view, found->best) - clean_cost(view, found->default_route)) /
                 search.cost_per_price();
    if (found->best != found->default_route) way.room = kRoomOnDetour;
    const auto is_known = [&](const Way& other) {
      return other.path == way.path && other.partner == way.partner;
    };
    if (std::ranges::any_of(choices.ways, is_known)) return;
    if (choices.ways.size() == settings_.max_paths) {
      const auto unused = std::ranges::find(choices.ways.begin() + 1, choices.ways.end(), 0.0, &Way::amount);
      if (unused == choices.ways.end()) return;
      choices.ways.erase(unused);
    }
    choices.ways.push_back(std::move(way));
  }

  double price(EdgeIndex edge) const {
    return std::max(loads_[edge] * traffic_ / capacities_[edge] - load_aimed_at(0), 0.0) * kPricePerFullness;
  }

  EdgePrices prices() const {
    EdgePrices all;
    for (EdgeIndex edge = 0; edge < loads_.size(); ++edge)
      all.push_back(static_cast<float>(std::min(price(edge), kHighestPrice)));
    return all;
  }

  double burden(const Way& way) const {
    double sum = way.length;
    way.for_each_edge([&](EdgeIndex edge, double part) { sum += part * price(edge); });
    return sum;
  }

  void add_load(const Way& way, double amount) {
    way.for_each_edge([&](EdgeIndex edge, double part) { loads_[edge] += part * amount * way.room; });
  }

  // How fast the two burdens can draw together as traffic moves from one way to the other.
  double stiffness(const Way& from, const Way& to) {
    from.for_each_edge([&](EdgeIndex edge, double part) { shifts_[edge] -= part; });
    to.for_each_edge([&](EdgeIndex edge, double part) { shifts_[edge] += part; });
    double sum = 0;
    for (const Way* way : {&from, &to}) {
      way->for_each_edge([&](EdgeIndex edge, double) {
        const double shift = std::exchange(shifts_[edge], 0);
        sum += shift * shift / capacities_[edge];
      });
    }
    return sum * traffic_ * kPricePerFullness;
  }

  void shift(Way& from, Way& to, double amount) {
    add_load(from, -amount);
    add_load(to, amount);
    from.amount -= amount;
    to.amount += amount;
  }

  void move_to_best(std::span<Way> ways, bool is_one_flow) {
    if (ways.size() < 2) return;
    absl::InlinedVector<double, kMaxPaths> burdens;
    for (const Way& way : ways) burdens.push_back(burden(way));
    Way& best = ways[std::ranges::min_element(burdens) - burdens.begin()];
    for (Way& way : ways) {
      if (way.amount <= 0 || &way == &best) continue;
      const double before = burden(way);
      const double saving = before - burden(best);
      if (saving <= 0) continue;
      const double moved = is_one_flow ? way.amount : std::min(way.amount, saving / stiffness(way, best));
      shift(way, best, moved);
      if (is_one_flow && burden(best) >= before) shift(way, best, -moved);
    }
  }

  const Graph& graph_;
  const OwnViews& views_;
  const PathSettings settings_;
  std::span<const double> capacities_;
  std::span<const SampledPair> pairs_;
  EdgeLoads loads_;
  std::vector<Choices> choices_;  // By pair.
  std::vector<double> shifts_;    // By edge; 0 outside stiffness().
  double traffic_ = 1;
  Random random_{0};
};

}  // namespace

// Links fill one after another as the traffic grows, and from then on each drops all that is added to it.
double most_traffic(const EdgeLoads& loads, std::span<const double> capacities) {
  std::vector<std::pair<double, EdgeIndex>> full_at;
  for (EdgeIndex edge = 0; edge < loads.size(); ++edge) {
    if (loads[edge] > 0) full_at.emplace_back(capacities[edge] / loads[edge], edge);
  }
  std::ranges::sort(full_at);
  double load = 0;
  double capacity = 0;
  for (const auto& [traffic, edge] : full_at) {
    if (load * traffic - capacity > kLossAtEquilibrium * traffic) break;
    load += loads[edge];
    capacity += capacities[edge];
  }
  return load > kLossAtEquilibrium ? capacity / (load - kLossAtEquilibrium) : 0;
}

Equilibrium find_equilibrium(const Graph& graph, const OwnViews& views, std::span<const double> capacities,
                             EdgeLoads loads, std::span<const SampledPair> pairs, const Progress& progress) {
  return Market(graph, views, capacities, std::move(loads), pairs).settle(progress);
}

SteeredFlows steer_by_prices(const Graph& graph, const OwnViews& views, std::span<const double> capacities,
                             EdgeLoads loads, std::span<const SampledPair> flows, SteerUntil until) {
  return Market(graph, views, capacities, std::move(loads), flows).steer(until);
}

}  // namespace plantain
