#include "tools/cli/topology_argument.hpp"

#include "tools/cli/notices.hpp"

namespace plantain {

void TopologyArgument::add_to(CLI::App& command) {
  command.add_option("topology", file_, "A .json, .graphml, .gml or REPETITA .graph file")
      ->required()
      ->type_name("FILE");
  command.add_flag("--unit-costs", unit_costs_, "Give every link the cost 1");
  command
      .add_option("--delay-unit", delay_unit_,
                  "Unit of a REPETITA graph's delays; default: ms if none exceeds 100")
      ->check(CLI::IsMember({"us", "ms"}));
}

Topology TopologyArgument::load() const {
  LoadOptions options{.unit_costs = unit_costs_};
  if (!delay_unit_.empty()) options.repetita_delay_unit = delay_unit_ == "ms" ? 1ms : 1us;
  return load_topology_with_notices(file_, options);
}

}  // namespace plantain
