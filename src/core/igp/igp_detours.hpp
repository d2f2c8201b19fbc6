// Finds the prefixes that tunnels would take out of their way with no fault, and that stay with the IGP (rule
// I7).
#pragma once

#include <memory>

#include "core/igp/igp_map.hpp"

namespace plantain {

class IgpDetours {
 public:
  // A prefix that a box has once advertised, and that the map lacks, goes by its longest covering one. Any
  // other may be one that only Plantain can carry.
  IgpDetours(std::shared_ptr<const IgpMap> map, RouterId self, std::set<IpPrefix> once_advertised = {});

  // True if the IGP reaches `owner` by a link at which no tunnel can end, since any other may be a thin
  // backup. Also if the map has the prefix, and `owner` neither advertises it nor is on a shortest route to
  // it, as after a circuit has failed.
  bool operator()(const IpPrefix& prefix, RouterId owner) const;

 private:
  std::span<const IgpMap::Advertiser> origins_for(const IpPrefix& prefix) const;

  std::shared_ptr<const IgpMap> map_;
  std::set<IpPrefix> once_advertised_;
  std::vector<Cost> distances_;  // From this router, by node.
  std::vector<Cost> distances_for_tunnels_;
};

}  // namespace plantain
