// Makes each tunnel's datagrams leave by the tunnel's own interface, whichever the IGP would choose.
//
// One rule leads them to a table with a default route for each interface. It knows them by their mark and the
// ports that they go to, since they may come from any. A datagram names its interface, and Linux passes over
// the routes by the others.
//
// A second rule lets a loose reverse path filter find a way back there too. The IGP may have none to a
// tunnel's far end for many seconds after another link has failed. The filter sees a datagram's ports only if
// some rule names a protocol and not the loopback interface, so a third does that, and nothing else.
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
  enum class Rule : std::uint8_t { kSending, kWayBack, kShowingPorts };
  static constexpr std::array kRules{Rule::kSending, Rule::kWayBack, Rule::kShowingPorts};

  int change_rule(Rule rule, int type, int flags) const;

  const std::array<std::uint16_t, 2> ports_;
  bool has_rule_ = false;
};

}  // namespace plantain
