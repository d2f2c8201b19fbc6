// Where tunnels would take traffic out of its way with no fault, so that it stays with the IGP (rules I7 and
// I11).
#pragma once

#include "core/igp/igp_map.hpp"

namespace plantain {

class IgpDetours {
 public:
  IgpDetours(const IgpMap& map, RouterId self);

  // True if the IGP reaches `owner` by a link at which no tunnel can end, since any other may be a thin
  // backup.
  bool operator()(const IpPrefix& /*prefix*/, RouterId owner) const { return owners_.contains(owner); }

 private:
  std::set<RouterId> owners_;
};

// Those of `self` by which another upgraded router can be reached. The rest lead to routers that are behind
// it.
std::vector<IgpMap::ArcIndex> links_towards_boxes(const IgpMap& map, RouterId self);

}  // namespace plantain
