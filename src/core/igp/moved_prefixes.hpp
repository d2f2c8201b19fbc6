// Finds the prefixes that an upgraded router still lists though the IGP has moved them elsewhere, as after a
// circuit has failed. That router would only send their packets back.
#pragma once

#include <memory>

#include "core/igp/igp_map.hpp"

namespace plantain {

class MovedPrefixes {
 public:
  MovedPrefixes(std::shared_ptr<const IgpMap> map, RouterId self);

  // Whether the map has the prefix, and `owner` neither advertises it nor is on a shortest route to it.
  bool operator()(const IpPrefix& prefix, RouterId owner) const;

 private:
  std::shared_ptr<const IgpMap> map_;
  std::vector<Cost> distances_;  // From this router, by node.
};

}  // namespace plantain
