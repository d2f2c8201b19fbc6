// Carries out an operator's requests. Any thread but the control thread may call it: files are read and
// replies are built here, and the control thread is asked only for a snapshot or a change.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "daemon/config/router_config.hpp"

namespace plantain {

class Router;
class TopologyViews;
struct HealthSnapshot;

class Requests {
 public:
  // `loaded` is what `config_file` held when the router started.
  Requests(Router& router, std::filesystem::path config_file, RouterConfig loaded);

  nlohmann::json answer(const nlohmann::json& request);
  // If the file is bad, this logs why and throws, and nothing changes.
  void reload();
  HealthSnapshot health();

 private:
  using View = nlohmann::json (TopologyViews::*)(RouterId) const;

  TopologyViews topology(std::size_t max_prefixes = 0);
  nlohmann::json list(const nlohmann::json& request, View view, std::size_t max_prefixes);
  nlohmann::json probe(const nlohmann::json& request);
  nlohmann::json set_cost(const nlohmann::json& request);
  nlohmann::json set_drained(const nlohmann::json& request, bool drained);
  nlohmann::json retire(const nlohmann::json& request);
  PortNumber chosen_port(const nlohmann::json& request);
  // Both return how long the network will take to follow.
  nlohmann::json change_port(PortNumber port, const std::function<void(PortSettings&)>& change);
  nlohmann::json change_settings(const std::function<void(RouterSettings&)>& change);

  Router& router_;
  const std::filesystem::path config_file_;
  std::mutex reloading_;  // Guards loaded_.
  RouterConfig loaded_;
};

}  // namespace plantain
