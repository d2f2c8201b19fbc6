#include "core/igp/narrow_tunnels.hpp"

namespace plantain {

std::set<PortNumber> NarrowTunnels::review(std::span<const TunnelPort> ports,
                                           const std::set<PortNumber>& with_spare_sources,
                                           const std::set<PortNumber>& full, Instant now) {
  std::map<PortNumber, Entry> before = std::exchange(entries_, {});
  std::set<PortNumber> left;
  for (const TunnelPort& port : ports) {
    if (!port.tunnel.forks || with_spare_sources.contains(port.number)) continue;
    Entry& entry = entries_[port.number] = before[port.number];
    const bool is_full_alone = full == std::set{port.number} && now >= entry.held_until;
    entry.full_since = is_full_alone ? std::min(entry.full_since, now) : kNever;
    if (is_full_alone && now >= entry.full_since + kPatience) {
      entry.holds.add(1, now);
      entry.held_until = now + std::max(kFirstHold, entry.holds.hold(2 * kFirstHold, kLongestHold, now));
    }
    if (now < entry.held_until) left.insert(port.number);
  }
  return left;
}

}  // namespace plantain
