#include "lab/sim/hosts.hpp"

#include "lab/sim/draws.hpp"

namespace plantain::sim {
namespace {

constexpr std::size_t kStockSocketBytes = 425'984;

std::vector<RouterIndex> ends_of_limited_links(const Scenario& scenario) {
  std::vector<RouterIndex> ends;
  for (const Event& event : scenario.events) {
    if (!event.link || event.impairment.rate_mbps == 0) continue;
    for (const LinkEnd end : {*event.link, event.link->far()})
      ends.push_back(router_at(scenario.topology, end));
  }
  return ends;
}

}  // namespace

Hosts draw_rough_hosts(const Scenario& scenario, bool encrypt) {
  Random random = random_for(scenario.seed, Stage::kHosts);
  return {
      .control_wake = any_scale_between(random, 10us, 3ms),
      .data_wake = any_scale_between(random, 5us, 1ms),
      .compute = any_scale_between(random, 10us, 4ms),
      .plan_job = any_scale_between(random, 100us, 20ms),
      .boot = any_scale_between(random, 100us, 50ms),
      .stall_share = one_of(random, {0.0, 0.001, 0.02}),
      .hang_share = one_of(random, {0.0, 0.1, 0.3}),
      .late_job_share = one_of(random, {0.0, 0.02}),
      .replay_share = one_of(random, {0.0, 0.002, 0.02}),
      .socket_bytes = one_of(random, {kStockSocketBytes, Hosts{}.socket_bytes}),
      .roll_keys = random.chance(0.2),
      .crowded_ports = scenario.capacity ? 0 : one_of(random, {0U, 0U, 3U, 10U}),
      .uncrowded = ends_of_limited_links(scenario),
      .encrypt = encrypt,
  };
}

}  // namespace plantain::sim
