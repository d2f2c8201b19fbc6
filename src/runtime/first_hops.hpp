// Makes each tunnel's datagrams leave by the tunnel's own interface, whichever the IGP would choose.
//
// One rule leads them to a table with a default route for each interface. It knows them by their mark and the
// ports that they go to, since they may come from any. A datagram names its interface, and Linux passes over
// the routes by the others.
#pragma once

#include <map>

#include "common/base/ip.hpp"

namespace plantain {

class FirstHops {
 public:
  FirstHops(std::uint16_t first_port, std::uint16_t last_port) : ports_{first_port, last_port} {}
  FirstHops(const FirstHops&) = delete;
  // Removes the rule and the routes.
  ~FirstHops();

  // By the interface's index. Adds what the kernel lacks, and removes the rest. Throws std::runtime_error.
  void keep(std::map<int, IpAddress> gateways);

 private:
  int change_rule(int type, int flags) const;

  const std::array<std::uint16_t, 2> ports_;
  bool has_rule_ = false;
};

}  // namespace plantain
