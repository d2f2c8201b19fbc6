// Carries out an operator's requests. Any thread but the control thread may call it:
// replies are built here, and the control thread is asked only for a snapshot or a change.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "daemon/state/drain.hpp"

namespace plantain {

class Reloader;
class Router;
class TopologyViews;
struct HealthSnapshot;
struct ListedPairs;
struct WantedPrefixes;

class Requests {
 public:
  Requests(Router& router, Reloader& reloader) : router_(router), reloader_(reloader) {}

  // Of two changes to one setting, that with the higher `number` stands, whichever is carried out first.
  nlohmann::json answer(const nlohmann::json& request, std::uint64_t number);
  HealthSnapshot health();
  ListedPairs listed_pairs();

 private:
  using View = nlohmann::json (TopologyViews::*)(RouterId) const;

  TopologyViews topology();
  TopologyViews topology(const WantedPrefixes& wanted);
  nlohmann::json list(const nlohmann::json& request, View view, std::size_t max_prefixes);
  nlohmann::json history(const nlohmann::json& request, bool with_events);
  nlohmann::json pairs(const nlohmann::json& request);
  nlohmann::json probe(const nlohmann::json& request);
  nlohmann::json set_cost(const nlohmann::json& request, std::uint64_t number);
  nlohmann::json set_drained(const nlohmann::json& request, std::uint64_t number, bool drained);
  nlohmann::json retire(const nlohmann::json& request);
  PortNumber chosen_port(const nlohmann::json& request);
  nlohmann::json reload(const nlohmann::json& request);
  nlohmann::json config(const nlohmann::json& request);
  nlohmann::json await(const std::shared_future<nlohmann::json>& outcome, std::string_view deed);
  // On the control thread. Returns how long the network will take to follow.
  nlohmann::json change_settings(PortNumber port, const std::function<void(RouterSettings&)>& change);
  // Whether the work was done in time.
  template <typename Result>
  bool wait_for_disk(const std::shared_future<Result>& outcome);

  Router& router_;
  Reloader& reloader_;
  // These three belong to the control thread.
  std::map<PortNumber, std::uint64_t> last_costs_;  // Requests' numbers,
  std::map<Drain, std::uint64_t> last_drains_;      // like these.
  std::map<Drain, std::shared_future<std::optional<std::string>>> stored_drains_;
  std::atomic<std::size_t> waiting_for_disk_ = 0;
};

}  // namespace plantain
