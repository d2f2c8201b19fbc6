// What the host's reverse path filters would make of a packet's source.
#pragma once

#include <optional>

#include "common/base/ip.hpp"

namespace plantain {

// Whether the host would take a packet from `source` that arrives on that interface. It takes none from an
// IPv4 address of its own, or against a reverse path filter. True too if there is no such interface.
bool kernel_accepts_source(const IpAddress& source, int interface, bool may_firewall_refuse);

// Whether its filter drops IPv4 packets whose sources the host routes by another interface.
bool refuses_asymmetric_sources(int interface);

// Whether any interface has rp_filter on.
bool has_reverse_path_filter();

// Whether a rule of the host's firewall looks at routes, as a reverse path filter must. True if it cannot be
// told.
class FirewallMonitor {
 public:
  bool may_filter_by_route();

 private:
  std::optional<std::uint32_t> generation_;  // Of the rules that were last read.
  bool has_such_rule_ = true;
};

}  // namespace plantain
