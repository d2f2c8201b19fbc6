#pragma once

#include <memory>

#include "common/base/ip.hpp"
#include "daemon/api/requests.hpp"
#include "daemon/process/stream_server.hpp"

namespace plantain {

// Answers GET /metrics. A router forwards without its metrics, so if the address is taken this logs it and
// returns null.
std::unique_ptr<StreamServer> serve_metrics(const Endpoint& address, Requests& requests);

}  // namespace plantain
