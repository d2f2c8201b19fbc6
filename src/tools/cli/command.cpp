#include "tools/cli/command.hpp"

namespace plantain {
namespace {

std::vector<CommandDefinition>& definitions() {
  static std::vector<CommandDefinition> all;
  return all;
}

}  // namespace

CommandRegistration::CommandRegistration(CommandDefinition define) noexcept {
  definitions().push_back(define);
}

void define_commands(CLI::App& plantain) {
  for (const CommandDefinition define : definitions()) define(plantain);
}

void on_run(CLI::App& command, std::function<ExitCode()> action) {
  command.callback([action = std::move(action)] {
    if (const ExitCode code = action(); code != ExitCode::kOk)
      throw CLI::RuntimeError(static_cast<int>(code));
  });
}

CLI::App& command_group(CLI::App& parent, const std::string& name, const std::string& help) {
  const auto existing =
      parent.get_subcommands([&](const CLI::App* command) { return command->check_name(name); });
  return existing.empty() ? *parent.add_subcommand(name, help)->require_subcommand(1) : *existing.front();
}

}  // namespace plantain
