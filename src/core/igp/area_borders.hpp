// Joins areas at borders that are upgraded (rule I14). That waits until all of an area's borders are, since
// tunnels would otherwise draw to some what the IGP sends by others.
#pragma once

#include "common/base/ids.hpp"
#include "core/igp/igp_database.hpp"

namespace plantain {

// Leaves the area with the markers that count for `self`. Returns the borders that keep it from being joined.
std::vector<std::string> mark_borders(IgpArea& area, RouterId self, const IpPrefix& markers);

}  // namespace plantain
