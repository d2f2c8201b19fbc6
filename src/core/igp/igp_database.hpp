// What a stock IGP's database says, in terms that OSPFv2, IS-IS and a map share.
//
// This folder turns that into one router's ports, in steps: IgpArea, IgpMap, Tunnel, TunnelPorts. The
// daemon's IgpAgent reads the database and owns the socket. `plantain plan` starts from a map, and stops at
// the tunnels.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/ip.hpp"

namespace plantain {

struct IgpLink {
  std::string to;  // The id of a router, or of a LAN.
  std::uint32_t cost = 1;
  // This end's address or, where the database does not tell, the /31 or /30 that it is in.
  std::optional<IpPrefix> address;
  bool is_lan = false;
  bool is_costed_out = false;   // It has the largest cost, which operators set before they work on a link.
  std::uint32_t interface = 0;  // Its index on the router, which OSPF gives in place of an address.

  bool operator==(const IgpLink&) const = default;
};

struct IgpPrefix {
  IpPrefix prefix;
  std::uint32_t cost = 0;

  bool operator==(const IgpPrefix&) const = default;
};

struct IgpRouter {
  std::string id;
  std::string name;  // May be empty.
  bool is_overloaded = false;
  std::vector<IgpLink> links;
  std::vector<IgpPrefix> prefixes;       // IPv4.
  bool is_border = false;                // Of an area other than the backbone: it offers a way out.
  std::vector<IgpPrefix> own_elsewhere;  // Those of its OSPF summaries that are of its own addresses.

  bool operator==(const IgpRouter&) const = default;
};

// What only a router itself knows of one of its links.
struct IgpAdjacency {
  std::string neighbor;  // Its id.
  std::string interface;
  IpAddress address;                 // The neighbour's.
  std::vector<std::uint32_t> costs;  // One for each level. None in OSPF, whose database tells them apart.
  std::string area;                  // Only in OSPF, where an adjacency has just one.

  bool operator==(const IgpAdjacency&) const = default;
};

// Of a link in a map. One outside the backbone also has its area's name as a tag.
inline constexpr std::string_view kUnnumberedTag = "unnumbered";

enum class AreaKind : std::uint8_t {
  kBackbone,
  kOuter,     // OSPF's others, which carry nothing from the backbone back to it.
  kLevelOne,  // Its routes beat those of level 2, whatever they cost.
};

// Or a level.
struct IgpArea {
  std::string name;
  std::vector<IgpRouter> routers;
  AreaKind kind = AreaKind::kBackbone;

  bool operator==(const IgpArea&) const = default;
};

}  // namespace plantain
