// A dead router's advertisement stays in the database for up to an hour, and the IGP takes no notice of it.
#pragma once

#include <map>
#include <set>

#include "core/igp/igp_database.hpp"

namespace plantain {

// By each LAN's own advertisement.
using LanMembers = std::map<std::string, std::set<std::string>>;

// Removes links to LANs that do not list their router, and then the routers to which no links that both ends
// list lead from `self`.
void keep_reachable(std::vector<IgpRouter>& routers, LanMembers lans, const std::string& self);

}  // namespace plantain
