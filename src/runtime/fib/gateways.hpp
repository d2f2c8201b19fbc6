// The neighbour entries by which a TAP device's gateways name routers. See tap_frame.hpp.
#pragma once

#include <optional>
#include <set>

#include "common/base/ids.hpp"
#include "common/base/ip.hpp"

namespace plantain {

// All here throws std::runtime_error.
class Gateways {
 public:
  explicit Gateways(int device) : device_(device) {}

  // Returns the gateway, which has its entry from now on. An entry is never wrong, so none is removed.
  IpAddress provide(RouterId router, IpFamily family);
  // Puts back those that are missing.
  void mend();

 private:
  void write(const IpAddress& gateway) const;

  const int device_;
  std::set<IpAddress> gateways_;
};

// What a border's host does with a captured packet.
struct HostsChoice {
  bool enters_device = false;
  RouterId named{};
};
// None if it has no route that delivers.
std::optional<HostsChoice> hosts_choice_for(const IpAddress& destination);

}  // namespace plantain
