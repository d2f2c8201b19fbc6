// A router's whole life as a process: arguments, configuration, servers and exit code.
#pragma once

#include "daemon/config/router_config.hpp"
#include "daemon/router/wiring.hpp"

namespace plantain {

struct DaemonProgram {
  const char* name;
  const char* description;
  // Called once, with the configuration and its file. Throws InputError to refuse them.
  Wiring (*wire)(const RouterConfig&, const std::filesystem::path&);
};

// Returns the exit code.
int run_daemon(const DaemonProgram& program, int argc, char** argv);

}  // namespace plantain
