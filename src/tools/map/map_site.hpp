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

  // However many watch, the router is asked twice a second at most, and less often in a large network.
  std::shared_ptr<const View> view();
  HttpReply network();
  nlohmann::json service_to(const std::string& router);
  HttpReply paths(std::string_view pair);

  const Ask ask_;
  const bool is_on_loopback_;
  std::mutex mutex_;  // Guards the view.
  std::shared_ptr<const View> view_;
};

}  // namespace plantain
