#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "common/input/text_table.hpp"
#include "tools/cli/output_files.hpp"
#include "tools/cli/topology_argument.hpp"
#include "tools/topology/summary.hpp"

namespace plantain {
namespace {

struct InfoOptions {
  TopologyArgument topology;
  std::string demands;
  bool json = false;
};

ExitCode show_info(const InfoOptions& options) {
  const Topology topology = options.topology.load();
  const TopologySummary summary = summarize(topology);
  nlohmann::ordered_json facts{{"name", topology.name()},
                               {"routers", topology.routers().size()},
                               {"links", topology.links().size()},
                               {"parallel_links", summary.parallel_links},
                               {"bridges", summary.bridges},
                               {"components", summary.components},
                               {"diameter_hops", summary.diameter_hops},
                               {"largest_degree", summary.largest_degree},
                               {"routers_without_position", summary.routers_without_position}};
  if (!options.demands.empty()) facts["demands"] = load_demands(options.demands, topology).size();

  TextTable table;
  for (const auto& fact : facts.items()) {
    std::string label = fact.key();
    std::replace(label.begin(), label.end(), '_', ' ');
    table.add_row({label, fact.value().is_string() ? fact.value().get<std::string>() : fact.value().dump()});
  }
  fmt::print("{}", options.json ? facts.dump(2) + "\n" : table.to_string());
  return ExitCode::kOk;
}

struct ConvertOptions {
  TopologyArgument topology;
  std::string output;
};

ExitCode convert(const ConvertOptions& options) {
  const Topology topology = options.topology.load();
  if (topology.live().value_or(LiveState{}).has_penalties())
    throw InputError(
        topology.file(),
        "it has drained, lossy or standby links, which a plain map cannot hold; `plan` reads it as it is");
  const std::string json = to_json(topology);
  if (options.output.empty()) {
    fmt::print("{}", json);
  } else {
    refuse_overwriting(options.output, {topology.file()});
    refuse_overwriting_run(options.output);
    if (!is_named_as_json(options.output))
      throw InputError(options.output, "only JSON is written, so the name must end in .json");
    write_text_file(options.output, json);
  }
  return ExitCode::kOk;
}

void define(CLI::App& plantain) {
  CLI::App& group = command_group(plantain, "topology", "Inspect and convert topology files");

  CLI::App& info = *group.add_subcommand("info", "Count a topology's routers, links, bridges and hops");
  const auto info_options = std::make_shared<InfoOptions>();
  info_options->topology.add_to(info);
  info.add_option("--demands", info_options->demands, "Also read this REPETITA .demands file")
      ->type_name("FILE");
  info.add_flag("--json", info_options->json, "Print JSON");
  on_run(info, [info_options] { return show_info(*info_options); });

  CLI::App& converter = *group.add_subcommand("convert", "Write a topology as Plantain's JSON");
  const auto convert_options = std::make_shared<ConvertOptions>();
  convert_options->topology.add_to(converter);
  converter.add_option("-o,--output", convert_options->output, "A .json file. Default: standard output")
      ->type_name("FILE");
  on_run(converter, [convert_options] { return convert(*convert_options); });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
