// A link with no address of its own ends tunnels at its router's marker (rule I12). Several may share that,
// so each end is known by an alias: an address in 0.0.0.0/8, which every reader of the database derives
// alike.
#pragma once

#include "core/igp/tunnel_set.hpp"

namespace plantain {

// `rank` counts such links from the one router to the other.
IpPrefix alias_of(const std::string& from, const std::string& to, std::uint32_t rank);
inline bool is_alias(const IpAddress& address) { return address.bytes[0] == 0; }
// The address that datagrams bear for an end of a tunnel at `router`.
IpAddress on_the_wire(const IpAddress& end, RouterId router, const IpPrefix& markers);

using AliasedLinks = std::map<IpPrefix, IgpAdjacency>;  // By alias.

// Which of a router's adjacencies its own aliases stand for. Those of `before` stay if they can, since ranks
// shift when one of several parallel links fails.
AliasedLinks deal_adjacencies(const IgpMap& map, RouterId self, std::vector<IgpAdjacency> adjacencies,
                              const AliasedLinks& before);

}  // namespace plantain
