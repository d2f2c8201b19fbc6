// A legacy router's hop in the trail is checked against the path ID, so over a bundle it takes the ID's name
// for that. The lowest port changes as members come and go, and packets under way then have the other name.
#pragma once

#include "core/forward/forwarding_table.hpp"
#include "core/wire/data_record.hpp"

namespace plantain {

// The ID's port, if that has lately been in one bundle with `routed`. Otherwise `routed`.
PortNumber bundle_name_for(const Record& record, PortNumber routed, const ForwardingTable& table);

}  // namespace plantain
