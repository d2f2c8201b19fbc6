// Finds the prefixes whose routes into the device, if they stood in the main table, would take a link's own
// datagrams. No rule can prevent that, since Linux does not go on to a table's next best route.
#pragma once

#include <map>
#include <vector>

#include "common/base/ip.hpp"

namespace plantain {

class LinkEnds {
 public:
  // Asks the host how it routes each link. Returns the prefixes for which would_swallow() may have changed.
  // Throws std::runtime_error.
  std::vector<IpPrefix> update(const std::vector<Destination>& links);
  bool would_swallow(const IpPrefix& prefix) const;

 private:
  // The length of the host's own route to each far end, or 0 if it has none that is in use.
  std::map<IpAddress, std::uint8_t> lengths_;
};

}  // namespace plantain
