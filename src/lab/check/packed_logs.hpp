// A host's logs as one small file, so that a thousand hosts' can be gathered.
#pragma once

#include <deque>

#include "lab/check/run.hpp"

namespace plantain {

// Arrivals become a list of the packets that did not arrive in the ordinary way, which is far shorter
// and, with the traffic model, says as much.
Bytes pack_logs(const Scenario& scenario, const HostRun& host);

// The views point into `storage`. Throws std::runtime_error if `packed` is damaged.
std::vector<LogView> unpack_logs(ByteView packed, std::deque<Bytes>& storage);

}  // namespace plantain
