// Asks Linux whether a border's host has a way of its own to a packet's source, for the default source check.
#pragma once

#include "common/base/ip.hpp"

namespace plantain {

// True if the main table has a route there that does not lead into a router's device. Each thread remembers
// such a route's whole prefix for a second. It asks about only so many other sources a second, and refuses
// the rest.
bool host_has_own_exit(const IpAddress& source);

}  // namespace plantain
