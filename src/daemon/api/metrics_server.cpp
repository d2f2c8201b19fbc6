#include "daemon/api/metrics_server.hpp"

#include <spdlog/spdlog.h>

#include "daemon/api/metrics.hpp"
#include "daemon/process/http_server.hpp"

namespace plantain {

std::unique_ptr<StreamServer> serve_metrics(const Endpoint& address, Requests& requests) try {
  return serve_http(bind_tcp(address), [&requests](const HttpRequest& request) -> HttpReply {
    if (request.path != "/metrics") return {404, "Only GET /metrics is served.\n"};
    return {.body = metrics_text(requests.health(), requests.listed_pairs()),
            .type = "text/plain; version=0.0.4; charset=utf-8"};
  });
} catch (const std::system_error& error) {
  spdlog::error("running without metrics: {}", error.what());
  return nullptr;
}

}  // namespace plantain
