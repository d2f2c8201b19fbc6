#pragma once

#include <string>

#include "tools/cli/command.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

// The TOPOLOGY argument and the options for reading it, for every command that takes one.
class TopologyArgument {
 public:
  // This object must stay where it is until the command has run.
  void add_to(CLI::App& command);
  // Prints the notices on standard error.
  Topology load() const;
  const std::string& file() const { return file_; }
  bool has_options() const { return unit_costs_ || !delay_unit_.empty(); }

 private:
  std::string file_;
  bool unit_costs_ = false;
  std::string delay_unit_;
};

}  // namespace plantain
