#include "lab/runner/cold_start.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "daemon/admin/client.hpp"

namespace plantain {
namespace {

constexpr Duration kPollInterval = 20ms;

struct Components {
  std::vector<std::size_t> of_router;
  std::vector<std::size_t> sizes;
};

Components find_components(const Topology& topology) {
  const std::size_t unseen = topology.routers().size();
  Components components{std::vector(unseen, unseen)};
  for (RouterIndex first = 0; first < unseen; ++first) {
    std::size_t size = 0;
    for (std::vector<RouterIndex> open{first}; !open.empty();) {
      const RouterIndex router = open.back();
      open.pop_back();
      if (components.of_router[router] != unseen) continue;
      components.of_router[router] = first;
      ++size;
      for (const LinkIndex link : topology.links_of(router))
        open.push_back(topology.links()[link].other(router));
    }
    components.sizes.push_back(size);
  }
  return components;
}

class Inspector {
 public:
  explicit Inspector(const Topology& topology) : components_(find_components(topology)) {}

  // What the router still lacks; empty if nothing.
  std::string lack(const RunningRouter& router, bool only_routes) {
    nlohmann::json status;
    try {
      status = ask_router(router.socket, {{"command", "status"}}, 1s);
    } catch (const RouterUnreachable&) {
      return "does not answer";
    }
    const std::size_t component = components_.of_router[router.index];
    const std::size_t reached = status.at("reachable_routers");
    if (reached != components_.sizes[component]) {
      return fmt::format("reaches {} of {} routers", reached, components_.sizes[component]);
    }
    if (only_routes) return "";
    if (status.at("links_up") != status.at("ports")) return "has links that are not up";
    if (!status.at("idle").get<bool>()) return "is still computing";
    const std::string digest = status.at("database_digest");
    return std::exchange(digests_.try_emplace(component, digest).first->second, digest) == digest
               ? ""
               : "has another database than the rest";
  }

 private:
  Components components_;
  std::map<std::size_t, std::string> digests_;  // The last one seen in each component.
};

}  // namespace

// Asking only the first router that is not ready keeps the questions from slowing the start that they time.
ColdStart await_convergence(Fleet& fleet, const Topology& topology, const Interruption& interruption,
                            Instant deadline) {
  const std::vector<RunningRouter> routers = fleet.running();
  Inspector inspector(topology);
  ColdStart start;
  for (std::optional<Instant>* stage : {&start.routed, &start.converged}) {
    for (std::size_t next = 0, ready = 0; ready < routers.size();) {
      interruption.check();
      const RunningRouter& router = routers[next % routers.size()];
      const std::string lack = inspector.lack(router, stage == &start.routed);
      if (lack.empty()) {
        ++next;
        ++ready;
        continue;
      }
      start.holdout = fmt::format("router {} {}", in_quotes(topology.routers()[router.index].name), lack);
      if (const auto failures = fleet.take_failures(); !failures.empty())
        throw std::runtime_error(failures.front().how);
      if (now() >= deadline) return start;
      interruption.sleep_until(now() + kPollInterval);
      ready = 0;
    }
    *stage = now();
  }
  return start;
}

}  // namespace plantain
