// Warns once of each port whose link has never come up. A wrong address causes no event that could be logged.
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

  // The port is new, or has a new address.
  void expect_answer(PortNumber port) { first_hellos_[port] = kNever; }
  // Returns whether it warned.
  bool note_hello(PortNumber port, const Endpoint& to, Instant now);
  void note_session(PortNumber port) { first_hellos_.erase(port); }

 private:
  std::map<PortNumber, Instant> first_hellos_;  // Of the ports that may yet need a warning.
};

}  // namespace plantain
