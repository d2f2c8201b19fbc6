#pragma once

#include <cstdint>

#include "common/base/time.hpp"
#include "core/linkstate/events.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

struct PortCounters {
  std::uint64_t datagrams_sent = 0;  // Control and beats, not data.
  std::uint64_t bytes_sent = 0;
  std::uint64_t retransmissions = 0;
  std::uint64_t times_down = 0;
  std::uint64_t times_costed_out = 0;
  std::uint64_t key_exchanges = 0;
  std::uint64_t moves = 0;  // Of any of a roaming neighbour's three ports.
};

// One port as an operator sees it.
struct PortReport {
  PortSettings settings;
  RouterId neighbor{};  // The last one heard, if any.
  LinkStatus status{};
  LinkCause cause{};
  Instant since{};
  unsigned loss_grade = 0;
  LinkStatus neighbor_status{};  // What the far end last said of the link.
  PortCounters counters;
  HealthReason reason{};  // Of the workers' worst verdict.
  bool is_encrypted = false;
  std::optional<Endpoint> heard_at;  // A roaming neighbour's control port.
};

}  // namespace plantain
