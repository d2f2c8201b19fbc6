#include "tools/cli/notices.hpp"

#include <fmt/core.h>

#include "common/input/input_error.hpp"
#include "lab/scenario/scenario_file.hpp"

namespace plantain {

void print_notice(const std::string& file, const std::string& notice) {
  fmt::print(stderr, "notice: {}: {}\n", printable(file), notice);
}

Topology load_topology_with_notices(const std::string& file, const LoadOptions& options) {
  std::vector<std::string> notices;
  Topology topology = load_topology(file, options, &notices);
  for (const std::string& notice : notices) print_notice(file, notice);
  return topology;
}

void drop_live_state(Topology& topology) {
  if (topology.live())
    print_notice(topology.file(),
                 "a live map's modes, drains, lossy links and standby links are ignored here");
  topology.set_live(std::nullopt);
}

Scenario load_scenario_with_notices(const std::string& file, std::optional<std::uint64_t> seed) {
  std::vector<std::string> notices;
  Scenario scenario = load_scenario(file, seed, &notices);
  for (const std::string& notice : notices) print_notice(scenario.topology.file(), notice);
  drop_live_state(scenario.topology);
  return scenario;
}

}  // namespace plantain
