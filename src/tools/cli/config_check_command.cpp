#include <fmt/core.h>

#include <set>

#include "common/input/input_error.hpp"
#include "daemon/config/idle_classes.hpp"
#include "daemon/config/nested_prefixes.hpp"
#include "tools/cli/router_client.hpp"
#include "tools/provision/host_clashes.hpp"
#include "tools/provision/stray_keys.hpp"

namespace plantain {
namespace {

std::vector<IpPrefix> parse_aggregates(const std::vector<std::string>& texts) {
  std::vector<IpPrefix> prefixes;
  for (const std::string& text : texts) {
    const std::optional<IpPrefix> prefix = IpPrefix::parse(text);
    if (!prefix) throw InputError("--aggregate takes a prefix such as 10.0.0.0/8, not " + in_quotes(text));
    prefixes.push_back(*prefix);
  }
  return prefixes;
}

ExitCode check_configs(const std::vector<std::string>& paths, std::span<const IpPrefix> aggregates,
                       bool as_json) {
  std::vector<ConfigFile> files;
  std::vector<std::string> errors;
  std::set<std::string> warnings;
  for (const std::string& path : paths) {
    try {
      files.push_back({path, load_config(path)});
      if (const auto warning = exposed_keys(path, files.back().config)) warnings.insert(*warning);
    } catch (const InputError& error) {
      errors.emplace_back(error.what());
    }
  }
  for (const auto find :
       {find_disagreements, find_shared_wires, find_unscoped_neighbors, find_hidden_ids, find_host_clashes}) {
    for (std::string& problem : find(files)) errors.push_back(std::move(problem));
  }
  std::ranges::move(find_nested_prefixes(files, aggregates), std::back_inserter(errors));
  for (std::string& warning : find_idle_classes(files)) warnings.insert(std::move(warning));
  const StrayKeys stray = find_stray_keys(files);
  std::ranges::copy(stray.errors, std::back_inserter(errors));
  warnings.insert(stray.warnings.begin(), stray.warnings.end());

  if (as_json) {
    print_json({{"ok", errors.empty()}, {"errors", errors}, {"warnings", warnings}});
  } else {
    for (const std::string& warning : warnings) fmt::print(stderr, "warning: {}\n", warning);
    for (const std::string& error : errors) fmt::print(stderr, "{}\n", error);
    if (errors.empty()) fmt::print("{} {} good\n", files.size(), files.size() == 1 ? "file is" : "files are");
  }
  return errors.empty() ? ExitCode::kOk : ExitCode::kAnswerIsNo;
}

void define(CLI::App& plantain) {
  CLI::App& command =
      *command_group(plantain, "config", "Write and check routers' configurations")
           .add_subcommand("check", "Check configurations, and that several agree on links and keys");
  auto paths = std::make_shared<std::vector<std::string>>();
  command.add_option("files", *paths, "Routers' configuration files")->required()->type_name("FILE");
  auto aggregates = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--aggregate", *aggregates,
                  "Other routers' prefixes may lie inside this one; may be repeated")
      ->type_name("PREFIX")
      ->allow_extra_args(false);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.footer("Exits 1 if anything is wrong.");
  on_run(command, [paths, aggregates, json] {
    return check_configs(*paths, parse_aggregates(*aggregates), !json->empty());
  });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
