#pragma once

#include "tools/cli/command.hpp"

namespace plantain {

inline CLI::App& lab_group(CLI::App& plantain) {
  return command_group(plantain, "lab", "Run a network of real routers, on this machine or on several");
}

}  // namespace plantain
