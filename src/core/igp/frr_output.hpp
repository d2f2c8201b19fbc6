// Reads a database from what FRR's daemons print. The caller asks the daemon.
#pragma once

#include <functional>

#include "core/igp/igp_database.hpp"

namespace plantain {

// Returns the daemon's answer to a command.
using AskFrr = std::function<std::string(std::string_view command)>;

// Its functions throw InputError at an answer that they cannot understand.
struct FrrDialect {
  std::string_view daemon;
  // Changes whenever the database does, and costs both sides far less than reading that.
  std::string (*version)(const AskFrr&);
  std::vector<IgpArea> (*database)(const AskFrr&);
  // Those that are up, and have an IPv4 address.
  std::vector<IgpAdjacency> (*adjacencies)(const AskFrr&);
};

extern const FrrDialect kFrrOspf;
extern const FrrDialect kFrrIsis;

}  // namespace plantain
