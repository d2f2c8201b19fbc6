// Follows stock routers' own routes towards one upgraded router, over every next hop of equal cost. It looks
// only as far out as some way is still clear of other upgraded routers.
#pragma once

#include "core/igp/igp_map.hpp"

namespace plantain {

class StockRoutes {
 public:
  // From one router.
  struct Way {
    Cost cost = 0;  // Of the dearest branch, up to the upgraded router.
    bool is_clear =
        false;  // Every branch gets there, across stock routers alone, and none that is being worked on.
    bool is_sideways = false;  // Some branch arrives from another neighbour than the one addressed.
  };

  explicit StockRoutes(const IgpMap& map) : map_(map), states_(map.routers().size()) {}

  // Each forgets the last.
  void aim_at_router(IgpMap::Node target);
  void aim_at_interface(IgpMap::ArcIndex interface);

  // Those with a clear way.
  const std::vector<IgpMap::Node>& sources() const { return sources_; }
  const Way& way_from(IgpMap::Node node) const { return states_[node].way; }
  // The arcs of a clear way, none before one that leads to it.
  std::vector<IgpMap::ArcIndex> arcs_from(IgpMap::Node node) const;

 private:
  struct State {
    Cost distance = kUnusable;  // To the prefix, which is what routers compare.
    bool advertises = false;
    Way way;
  };

  void search(std::span<const IgpMap::Advertiser> advertisers);
  Way judge(IgpMap::Node node) const;
  bool is_at_entrance(IgpMap::Node node) const;
  bool lets_pass(IgpMap::Node node) const;
  template <typename Visit>
  void for_each_next_hop(IgpMap::Node node, const Visit& visit) const;

  const IgpMap& map_;
  IgpMap::Node target_ = 0;
  std::optional<IgpMap::ArcIndex> entrance_;
  bool is_by_marker_ = false;  // Then the entrance is only the way that is hoped for.
  std::vector<State> states_;  // By node.
  std::vector<IgpMap::Node> touched_;
  std::vector<IgpMap::Node> sources_;
};

}  // namespace plantain
