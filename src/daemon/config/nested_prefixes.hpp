// The longest prefix wins, so one that is mistyped inside another router's silently takes that one's traffic.
#pragma once

#include "daemon/config/network_check.hpp"

namespace plantain {

// One "file: cause" for each prefix that others lie directly inside, at routers that do not own it. That is
// meant for a default route and for the `aggregates`, and where an outer owner lists the inner prefix too.
std::vector<std::string> find_nested_prefixes(std::span<const ConfigFile> files,
                                              std::span<const IpPrefix> aggregates = {});

}  // namespace plantain
