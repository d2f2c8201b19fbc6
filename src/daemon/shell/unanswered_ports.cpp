#include "daemon/shell/unanswered_ports.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace plantain {

bool UnansweredPorts::note_hello(PortNumber port, const Endpoint& to, Instant now) {
  const auto first = first_hellos_.find(port);
  if (first == first_hellos_.end()) return false;
  first->second = std::min(first->second, now);
  if (now - first->second < kPatience) return false;
  first_hellos_.erase(first);
  spdlog::warn(
      "port {}: no answer from {} in {} s; check that a router runs there, that each end's `neighbor` is the "
      "other's `listen` or `local_address`, UDP port included, that each host has that address, and that no "
      "firewall is in the way",
      raw(port), to_string(to), kPatience / 1s);
  return true;
}

}  // namespace plantain
