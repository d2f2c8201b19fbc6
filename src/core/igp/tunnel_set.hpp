// Chooses the tunnels of a network (rule I2). It is a function of the map alone, so both ends of a tunnel
// come to want it without a word.
#pragma once

#include <array>

#include "core/igp/igp_map.hpp"

namespace plantain {

struct TunnelEnd {
  RouterId router{};
  IpPrefix address;        // As in IgpLink, or an alias (rule I12).
  IpPrefix next_hop;       // The same for the far end of that physical link.
  std::uint32_t cost = 1;  // Of leaving from here.

  bool operator==(const TunnelEnd&) const = default;
};

// From an interface of one upgraded router to an interface of another. It may be a single link.
struct Tunnel {
  std::array<TunnelEnd, 2> ends;
  // What it may cross in either direction, each once, in the order in which it is met from the first end.
  std::vector<std::string> links;
  std::vector<std::string> stock_routers;
  bool forks = false;  // Some stock router has several next hops for it, from the first end.

  bool operator==(const Tunnel&) const = default;
};

// Those that the IGP's own routes follow come first. Given a router, only its tunnels, with it as their first
// end.
std::vector<Tunnel> choose_tunnels(const IgpMap& map, RouterId only = RouterId::kNone);

// The graph that the upgraded routers hold once all of `tunnels` are up, but for those that find no free
// port.
Graph graph_of(const IgpMap& map, std::span<const Tunnel> tunnels);

}  // namespace plantain
