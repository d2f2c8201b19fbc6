// Reads back the commands' own definitions, so that the manual and completion cannot drift from them.
#pragma once

#include <string>
#include <vector>

#include "tools/cli/command.hpp"

namespace plantain {

struct Command {
  std::string words;  // "plantain lab run"
  const CLI::App* app;
};

std::vector<const CLI::App*> subcommands_of(const CLI::App& app);
std::vector<const CLI::Option*> options_of(const CLI::App& app);
// `command` and all below it.
std::vector<Command> commands_from(const Command& command);

std::vector<std::string> spellings(const CLI::Option& option);
bool takes_value(const CLI::Option& option);
std::vector<std::string> choices(const CLI::Option& option);

}  // namespace plantain
