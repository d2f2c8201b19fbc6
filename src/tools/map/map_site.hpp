// What `plantain map` serves: one page, and the JSON that it polls. It asks the router only questions of its
// own making, so nothing that a browser sends can change anything. Any thread may call it.
#pragma once

#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "common/base/time.hpp"
#include "daemon/process/http_server.hpp"

namespace plantain {

class MapSite {
 public:
  using Ask = std::function<nlohmann::json(const nlohmann::json& request)>;

  MapSite(Ask ask, bool is_on_loopback) : ask_(std::move(ask)), is_on_loopback_(is_on_loopback) {}

  HttpReply answer(const HttpRequest& request);

 private:
  struct View;

  // However many watch, the router is asked about once a second, or less often if that takes it long.
  std::shared_ptr<const View> view();
  HttpReply paths(std::string_view pair);

  const Ask ask_;
  const bool is_on_loopback_;
  std::mutex mutex_;  // Guards the next two.
  std::shared_ptr<const View> view_;
  Instant fresh_until_{};
};

}  // namespace plantain
