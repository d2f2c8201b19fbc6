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

Scenario load_scenario_with_notices(const std::string& file, std::optional<std::uint64_t> seed) {
  std::vector<std::string> notices;
  Scenario scenario = load_scenario(file, seed, &notices);
  for (const std::string& notice : notices) print_notice(scenario.topology.file(), notice);
  return scenario;
}

}  // namespace plantain
