// A network under load, without packets. Every router runs its own path search, link pricing and balancing,
// in ticks of LinkPricer::kInterval. Traffic is divisible, and what a full link drops still loads the later
// ones.
#pragma once

#include <memory>
#include <vector>

#include "core/paths/path_settings.hpp"
#include "tools/plan/traffic_matrix.hpp"

namespace plantain {

struct LoadModelSettings {
  PathSettings paths;
  bool follows_load = true;
  bool has_any_ends = true;   // If not, only traffic between two upgraded routers can be steered.
  unsigned report_ticks = 1;  // That a price takes to reach the sources.
  // Of all traffic. The less there is, the more a link's load varies by chance.
  double bytes_per_second = 1e11;
  unsigned threads = 1;
};

// Shares are of all traffic.
struct LoadTick {
  double lost_share = 0;
  double fullest_link = 0;
  double moved_share = 0;  // Onto another path, in this tick.
  double mean_cost = 0;    // Against that of default routes.
  std::size_t priced_links = 0;
  std::size_t reports = 0;
};

class LoadModel {
 public:
  // `capacities` is by edge, in any unit.
  LoadModel(GraphPtr graph, std::vector<double> capacities, const TrafficMatrix& traffic,
            LoadModelSettings settings);
  ~LoadModel();

  // The share of its capacity that default routes alone would offer the fullest link of the first graph.
  void set_load(double load);
  // The same routers and links, with other costs.
  void change(GraphPtr graph);
  LoadTick tick();
  // By edge, as a share of its capacity, in the last tick.
  std::vector<double> fullness() const;

  // Raises the load in steps of 2% from `from`, and returns the last at which 99.9% came to be delivered.
  double most_load(double from = 1);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// By edge of to_graph(topology).
std::vector<double> edge_capacities(const Topology& topology, const GraphShape& shape);

}  // namespace plantain
