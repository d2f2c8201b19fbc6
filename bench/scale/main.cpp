// What one router's control plane costs as the network grows: a whole network is simulated without
// traffic, and this process's CPU time and memory are divided among its routers.
#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "lab/scenario/churn.hpp"
#include "lab/sim/convergence.hpp"

namespace plantain {
namespace {

struct Usage {
  double cpu_s = 0;
  double virtual_s = 0;
  double control_bytes = 0;
  double beat_bytes = 0;
  double wake_ups = 0;

  Usage operator-(const Usage& earlier) const {
    return {cpu_s - earlier.cpu_s, virtual_s - earlier.virtual_s, control_bytes - earlier.control_bytes,
            beat_bytes - earlier.beat_bytes, wake_ups - earlier.wake_ups};
  }
};

Usage usage_of(const sim::Network& network) {
  return {static_cast<double>(std::clock()) / CLOCKS_PER_SEC, to_seconds(network.now().time_since_epoch()),
          static_cast<double>(network.fabric().bytes_sent(Channel::kControl)),
          static_cast<double>(network.fabric().bytes_sent(Channel::kBeat)),
          static_cast<double>(network.control_wake_ups())};
}

template <typename Phase>
Usage measure(const sim::Network& network, Phase phase) {
  const Usage before = usage_of(network);
  phase();
  return usage_of(network) - before;
}

bool all_idle(const sim::Network& network) {
  for (RouterIndex router = 0; router < network.scenario().modes.size(); ++router) {
    if (!network.control_of(router)->is_idle()) return false;
  }
  return true;
}

void run_until_idle(sim::Network& network) {
  do {
    network.run_until(network.now() + 100ms);
  } while (!all_idle(network));
}

void play_events(sim::Network& network) {
  const Instant zero = network.now();
  for (const Event& event : network.scenario().events) {
    network.run_until(zero + event.at);
    network.play(event);
  }
  run_until_idle(network);
}

void report(const Scenario& scenario) {
  const auto routers = static_cast<double>(scenario.modes.size());
  const auto links = static_cast<double>(scenario.topology.links().size());
  const auto changes = static_cast<double>(scenario.events.size());
  sim::Network network(scenario, {}, nullptr);

  const Usage boot = measure(network, [&] { run_until_idle(network); });
  const struct mallinfo2 heap = mallinfo2();
  fmt::print("{} routers, {} links\nheap per router: {:.2f} MiB\n", routers, links,
             static_cast<double>(heap.uordblks + heap.hblkhd) / routers / (1 << 20));
  fmt::print("cold start: {:.1f} virtual s, {:.0f} ms of CPU per router, {:.0f} kB per link\n",
             boot.virtual_s, boot.cpu_s / routers * 1e3, boot.control_bytes / links / 1e3);
  std::fflush(stdout);

  network.run_until(network.now() + 2s);  // New sessions acknowledge everything at once.
  const Usage idle = measure(network, [&] { network.run_until(network.now() + 1s); });
  const Usage churn = measure(network, [&] { play_events(network); });
  const auto per_change = [&](double Usage::*what) {
    return (churn.*what - idle.*what * churn.virtual_s) / changes;
  };
  fmt::print("each of {} changes: {:.0f} us of CPU and {:.2f} wake-ups per router, {:.0f} bytes per link\n",
             changes, per_change(&Usage::cpu_s) / routers * 1e6, per_change(&Usage::wake_ups) / routers,
             (per_change(&Usage::control_bytes) + per_change(&Usage::beat_bytes)) / links);
  fmt::print("at the end: {}\n", sim::find_unrest(network).value_or("every router has the true topology"));
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  using namespace plantain;
  CLI::App app("Control-plane cost per router, in the simulator");
  std::string file;
  double upgraded = 0.5;
  Churn churn{.to = 4s, .per_second = 10, .kinds = {EventKind::kLinkDown, EventKind::kCost}};
  app.add_option("topology", file)->required();
  app.add_option("--upgraded", upgraded)->check(CLI::Range(0.0, 1.0));
  app.add_option("--per-second", churn.per_second, "Changes")->check(CLI::Range(1.0, 1000.0));
  app.add_option_function<int>("--seconds", [&](int seconds) { churn.to = seconds * 1s; })
      ->check(CLI::Range(1, 600));
  app.add_flag_callback(
      "--router-events",
      [&] {
        churn.kinds = {EventKind::kCrash, EventKind::kPause, EventKind::kStop};
        churn.to = 12s;
        churn.probed_only = true;
      },
      "Crashes, pauses and stops of transit routers, in place of link changes");
  CLI11_PARSE(app, argc, argv);

  Scenario scenario{.topology = load_topology(file)};
  scenario.modes = draw_modes(scenario.topology.routers().size(), upgraded, scenario.seed);
  const std::size_t routers = scenario.modes.size();
  for (RouterIndex source = 0; churn.probed_only && source < routers; source += 4) {
    scenario.traffic.probes.push_back({source, static_cast<RouterIndex>((source + routers / 2) % routers)});
  }
  add_churn(scenario, churn);
  report(scenario);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
