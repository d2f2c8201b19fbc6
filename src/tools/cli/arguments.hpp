// What holds for the arguments of every command.
#pragma once

#include <string>
#include <vector>

#include "tools/cli/command.hpp"

namespace plantain {

// Fills in the commands' options and runs the chosen command. No value may be empty, every number is decimal,
// and --socket and --json may stand before the command's name.
void parse_arguments(CLI::App& plantain, std::vector<std::string> words);

}  // namespace plantain
