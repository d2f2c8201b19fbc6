// Joins OSPF's areas at borders that are upgraded (rule I14). A border's marker is in the backbone, so its
// other areas see only a summary of it.
#pragma once

#include "core/igp/igp_database.hpp"

namespace plantain {

// Gives the area's borders their markers, if all have one. Tunnels would otherwise draw to some borders what
// the IGP sends by others. Returns the ids of those that have none.
std::vector<std::string> mark_borders(IgpArea& area, const IpPrefix& markers);

}  // namespace plantain
