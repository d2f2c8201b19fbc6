#include "daemon/ports/unanswered_ports.hpp"

#include <spdlog/spdlog.h>

namespace plantain {

bool UnansweredPorts::note_hello(PortNumber port, const Endpoint& to, Instant now) {
  const auto entry = hellos_.find(port);
  if (entry == hellos_.end()) return false;
  auto& [first, last] = entry->second;
  if (now > last + kPatience / 2) first = now;  // The port had no carrier, or this router was paused.
  last = now;
  if (now - first < kPatience) return false;
  hellos_.erase(entry);
  spdlog::warn(
      "port {}: no answer from {} in {} s; check that a router runs there, that each end's `neighbor` is the "
      "other's `listen` or `local_address`, UDP port included, that the far end's `neighbor_id` is this "
      "router's `id`, that each host has that address, and that no firewall is in the way",
      raw(port), to_string(to), kPatience / 1s);
  return true;
}

}  // namespace plantain
