// A scenario's routers, running in virtual time. One thread drives it, and it touches nothing global.
#pragma once

#include <memory>
#include <vector>

#include "lab/check/run.hpp"
#include "lab/sim/process.hpp"
#include "lab/trace/link_meter.hpp"

namespace plantain::sim {

// For a driver that needs settings or traffic which no scenario can describe. Any may be empty.
struct Additions {
  std::function<void(RouterSettings&)> configure;
  Receiver receive;
  DataReader read_data;
};

class Network {
 public:
  // Boots every router. `scenario` must outlive this.
  Network(const Scenario& scenario, const Hosts& hosts, std::ostream* log, Additions additions = {});
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;

  Instant now() const { return fabric_.now(); }
  void run_until(Instant end);
  // This moment becomes the scenario's time 0.
  void start_traffic();
  void play(const Event& event);

  const Scenario& scenario() const { return scenario_; }
  const NetworkState& state() const { return state_; }
  const Fabric& fabric() const { return fabric_; }
  Fabric& fabric() { return fabric_; }
  const Transfers& transfers() const { return customers_.transfers(); }
  const NonceChecker& nonces() const { return nonces_; }
  std::uint64_t hops_off_default_routes() const { return hops_off_default_routes_; }
  // Of all routers together.
  std::uint64_t control_wake_ups() const { return control_wake_ups_; }
  // Null unless the router runs.
  const ControlPlane* control_of(RouterIndex router) const;
  // For the checker. Valid until the network runs on.
  HostRun records();

 private:
  struct Router {
    Storage storage;
    Sequence reserved_at_zero{};
    std::unique_ptr<Process> process;
  };

  RouterSettings settings_of(RouterIndex router) const;
  void take_turn(const Turn& turn);
  void take_due_turns();
  void act_on(RouterIndex router, const Event& event, RunState before);
  void start(RouterIndex router, AdvertTracing tracing);
  void kill(RouterIndex router);
  void freeze(RouterIndex router, Instant until = kNever);
  void signal(RouterIndex router, void (Process::*which)());
  void roll_keys();
  void read_links();

  const Scenario& scenario_;
  std::function<void(RouterSettings&)> configure_;
  Random random_;
  NetworkState state_;
  Fabric fabric_;
  Customers customers_;
  NonceChecker nonces_;
  Originals originals_;
  std::atomic<std::uint64_t> hops_off_default_routes_ = 0;
  std::uint64_t control_wake_ups_ = 0;
  TroubledPorts troubled_ports_;
  Diary diary_;
  LinkMeter link_meter_{{}};
  Surroundings surroundings_;
  std::vector<Router> routers_;
  bool has_ticks_;
  unsigned threads_;
  Instant zero_{};
  unsigned key_steps_ = 0;
  Instant next_key_step_ = kNever;
  Instant next_link_reading_ = kNever;
};

}  // namespace plantain::sim
