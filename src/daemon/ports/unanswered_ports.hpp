// Warns of a port whose hellos go unanswered, once each time. That is no event, so nothing else logs it.
#pragma once

#include <map>

#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "common/base/time.hpp"

namespace plantain {

class UnansweredPorts {
 public:
  // Longer than routers that are started together take to find each other.
  static constexpr Duration kPatience = 10s;

  // The port is new, has a new address, or has a session that may end.
  void expect_answer(PortNumber port) { hellos_[port] = {}; }
  // Returns whether it warned.
  bool note_hello(PortNumber port, const Endpoint& to, Instant now);

 private:
  struct Hellos {
    Instant first;
    Instant last = Instant::min();
  };

  std::map<PortNumber, Hellos> hellos_;  // Of the ports that may yet need a warning.
};

}  // namespace plantain
