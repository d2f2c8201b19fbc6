// Whether a hop begins a default route at some mixture of costs, in which each link has one cost.
#pragma once

#include "lab/check/heard_views.hpp"

namespace plantain {

// By router: its default route's port when every link has its `bound`. None if it has no route.
std::vector<PortNumber> default_ports(const Topology& topology, const CostRanges& costs,
                                      std::uint64_t CostRange::*bound, RouterIndex destination);

// Whether two links out of one router lead to the same neighbour, and can have had the same cost.
bool may_share_a_bundle(const Topology& topology, const CostRanges& costs, LinkEnd one, LinkEnd other);

// Nothing if `max_mixtures` do not settle it.
std::optional<bool> begins_a_default_route(const Topology& topology, CostRanges costs, LinkEnd hop,
                                           RouterIndex destination, int max_mixtures);

}  // namespace plantain
