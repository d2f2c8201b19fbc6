// Reads a database from what FRR's daemons print. The caller asks the daemon.
#pragma once

#include <functional>
#include <map>

#include "core/igp/igp_database.hpp"

namespace plantain {

// Returns the daemon's answer to a command.
using AskFrr = std::function<std::string(std::string_view command)>;

// The boxes' prefixes. It is called only if the IGP has too many routes from outside the area to list.
using ListPrefixes = std::function<std::vector<IpPrefix>()>;

// Its functions throw InputError at an answer that they cannot understand.
struct FrrDialect {
  std::string_view daemon;
  // Changes whenever the database does, and costs both sides far less than reading that.
  std::string (*version)(const AskFrr&);
  std::vector<IgpArea> (*read)(const AskFrr&, const ListPrefixes&);

  std::vector<IgpArea> database(const AskFrr& ask, const ListPrefixes& wanted = nullptr) const {
    return read(ask, wanted);
  }
};

extern const FrrDialect kFrrOspf;
extern const FrrDialect kFrrIsis;

// What OSPFv3's routers advertise, by their ids. FRR lists no costs there, so only the kinds of route are
// told apart. Throws InputError.
using PrefixesByRouter = std::map<std::string, std::vector<FurtherPrefix>>;
PrefixesByRouter ospf3_prefixes(const AskFrr& ask);

}  // namespace plantain
