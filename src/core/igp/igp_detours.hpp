// Where tunnels would take traffic out of its way with no fault, so that it stays with the IGP (rules I7 and
// I11).
#pragma once

#include "core/igp/igp_map.hpp"

namespace plantain {

class IgpDetours {
 public:
  // Boxes of 0.10.0 end no tunnel at an unnumbered link, whether their own or another's.
  IgpDetours(const IgpMap& map, RouterId self, bool is_beside_0_10 = false);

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
