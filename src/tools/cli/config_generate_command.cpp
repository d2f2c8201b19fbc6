#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/file_descriptor.hpp"
#include "common/input/input_error.hpp"
#include "common/input/text_table.hpp"
#include "tools/cli/topology_argument.hpp"
#include "tools/provision/generate.hpp"
#include "tools/provision/numbering.hpp"

namespace plantain {
namespace {

struct Options {
  TopologyArgument topology;
  std::string folder = kDefaultConfigsFolder;
  std::string inventory;
  GenerateOptions generate;
  bool json = false;
};

const char* to_string(FileOutcome outcome) {
  constexpr std::array kWords{"created", "changed", "unchanged", "retired"};
  return kWords.at(static_cast<std::size_t>(outcome));
}

void print_json(const std::vector<GeneratedFile>& files) {
  auto list = nlohmann::ordered_json::array();
  for (const GeneratedFile& file : files) {
    list.push_back({{"router", file.router},
                    {"file", file.file.filename()},
                    {"outcome", to_string(file.outcome)},
                    {"changes", file.changes}});
  }
  fmt::print("{}\n", list.dump(2));
}

void add_rows(TextTable& table, const GeneratedFile& file) {
  constexpr std::size_t kShown = 20;
  const std::vector<std::string>& changes = file.changes;
  table.add_row(
      {file.router, file.file.filename(), to_string(file.outcome), changes.empty() ? "" : changes[0]});
  for (std::size_t i = 1; i < std::min(kShown, changes.size()); ++i) table.add_row({"", "", "", changes[i]});
  if (changes.size() > kShown) {
    table.add_row({"", "", "",
                   fmt::format("and {} more; compare with {}.previous", changes.size() - kShown,
                               file.file.filename().native())});
  }
}

void print_table(const std::vector<GeneratedFile>& files) {
  TextTable table({"router", "file", "outcome", "changes"});
  std::map<FileOutcome, std::size_t> counts;
  for (const GeneratedFile& file : files) {
    ++counts[file.outcome];
    if (file.outcome != FileOutcome::kUnchanged) add_rows(table, file);
  }
  std::vector<std::string> totals;
  totals.reserve(counts.size());
  for (const auto& [outcome, count] : counts)
    totals.push_back(fmt::format("{} {}", count, to_string(outcome)));
  if (counts[FileOutcome::kUnchanged] < files.size()) fmt::print("{}\n", table.to_string());
  fmt::print("{}\n", fmt::join(totals, ", "));
}

ExitCode generate(Options& options) {
  const Topology topology = options.topology.load();
  options.generate.folder = options.folder;
  if (!options.inventory.empty()) options.generate.inventory = load_inventory(options.inventory, topology);
  try {
    const auto warnings =
        generate_configs(topology, options.generate, [&](const std::vector<GeneratedFile>& files) {
          (options.json ? print_json : print_table)(files);
          checked(std::fflush(stdout), "cannot write the list of files");
        });
    for (const std::string& warning : warnings) fmt::print(stderr, "warning: {}\n", warning);
  } catch (const std::filesystem::filesystem_error& error) {
    throw InputError(error.path1(), error.code().message());
  }
  if (options.generate.is_dry_run)
    fmt::print(stderr, "dry run: nothing was written{}\n", options.json ? "" : "; --json lists every change");
  return ExitCode::kOk;
}

void define(CLI::App& plantain) {
  CLI::App& group = command_group(plantain, "config", "Check and generate router configurations");
  CLI::App& command =
      *group.add_subcommand("generate", "Write or update every router's configuration, and the keys");
  const auto options = std::make_shared<Options>();
  options->topology.add_to(command);
  command.add_option("-o,--output", options->folder, "The folder to write or update")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_option("--inventory", options->inventory,
                  "Addresses, prefixes and any other settings: of routers, of links, and for all")
      ->type_name("FILE");
  command
      .add_option("--loopback-port", options->generate.loopback_port,
                  "First UDP port of new routers that have no address in the inventory")
      ->check(CLI::Range(1, 65533))
      ->capture_default_str();
  command.add_flag("--for-service", options->generate.for_service,
                   "Keep state and the control socket where the systemd unit allows them");
  command.add_flag("--link-keys", options->generate.keys.for_every_link,
                   "Give every link a key of its own; on links in service, this begins a roll");
  const std::map<std::string, RollStep> steps{
      {"add", RollStep::kAdd}, {"use", RollStep::kUse}, {"drop", RollStep::kDrop}};
  command
      .add_option_function<std::string>(
          "--roll-keys",
          [options, steps](const std::string& word) { options->generate.keys.step = steps.at(word); },
          "Roll the links' own keys: add, then use, then drop. Reload every router after each")
      ->type_name("NAME")
      ->check(CLI::IsMember(steps).description(""));
  command.add_flag("--dry-run", options->generate.is_dry_run, "Say what the run would do, and write nothing");
  command.add_flag("--json", options->json, "Print JSON");
  on_run(command, [options] { return generate(*options); });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
