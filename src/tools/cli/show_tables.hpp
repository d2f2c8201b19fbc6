// A router's answers as text for a terminal.
#pragma once

#include <string>

#include "tools/cli/router_client.hpp"

namespace plantain {

inline constexpr std::size_t kPrefixesInATable = 2;

std::string status_table(const Json& status);
std::string neighbors_table(const Json& ports);
std::string exits_table(const Json& exits);
std::string igp_table(const Json& igp);
std::string counters_table(const Json& groups, bool with_zeros);
std::string classes_table(const Json& classes);
std::string flow_text(const Json& flow);

// For these, a table has a line for each router and the details say all about one.
std::string database_table(const Json& routers);
std::string database_details(const Json& router);
std::string routes_table(const Json& routes);
std::string route_details(const Json& route);
std::string paths_table(const Json& destinations);
std::string paths_details(const Json& destination);

}  // namespace plantain
