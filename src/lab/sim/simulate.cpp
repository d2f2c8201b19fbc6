#include "lab/sim/simulate.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lab/sim/convergence.hpp"

namespace plantain::sim {
namespace {

constexpr Duration kInspectionInterval = 50ms;
constexpr Duration kProgressInterval = 100ms;
// Beyond any promise. Routers that have not come to rest by then never will.
constexpr Duration kPatience = 20s;

// Returns what was still wrong when patience ran out.
std::optional<std::string> run_until_at_rest(Network& network) {
  const Instant give_up = network.now() + kPatience;
  for (;;) {
    auto unrest = find_unrest(network);
    if (!unrest || network.now() >= give_up) return unrest;
    network.run_until(network.now() + kInspectionInterval);
  }
}

void play_scenario(Network& network, const Progress& progress) {
  const Instant zero = network.now();
  const Duration duration = network.scenario().duration;
  Duration next_report{};
  const auto run_until = [&](Duration time) {
    for (; next_report <= time; next_report += kProgressInterval) {
      network.run_until(zero + next_report);
      progress(fmt::format("{:.1f} of {} s", to_seconds(next_report), to_seconds(duration)));
    }
    network.run_until(zero + time);
  };
  network.start_traffic();
  for (const Event& event : network.scenario().events) {
    run_until(event.at);
    network.play(event);
  }
  run_until(duration);
  network.run_until(zero + duration + kLongestTransit);
}

void find_detours_at_rest(Outcome& outcome) {
  const std::uint64_t detours = outcome.report.detours_at_rest;
  if (detours == 0) return;
  outcome.defects.push_back(
      fmt::format("{} packets were downgraded or dropped by the trail rule in a stable network", detours));
}

// Recovery breaks now and then by loss, and a count of such runs must not take these in.
void find_failed_links_in_use(Outcome& outcome) {
  if (const std::uint64_t uses = outcome.report.failed_links_used; uses > 0)
    outcome.defects.push_back(fmt::format("failed links were used {} times", uses));
}

void add_transfers(const Network& network, Outcome& outcome) {
  outcome.report.transfers = network.transfers().outcomes();
  for (const TransferOutcome& transfer : outcome.report.transfers) {
    if (transfer.duplicated == 0) continue;
    outcome.defects.push_back(fmt::format("{} packets of a transfer came twice", transfer.duplicated));
  }
}

void judge_default_routes(const Network& network, Report& report) {
  if (network.hops_off_default_routes() == 0) return;
  PromiseResult& exact_path = report[Promise::kExactPath];
  report.hops_off_default_routes = network.hops_off_default_routes();
  exact_path.violations += report.hops_off_default_routes;
  exact_path.offences.push_back(fmt::format(
      "{} hops of legacy routers or of downgraded packets were on no present or previous default route",
      network.hops_off_default_routes()));
}

double socket_overflows(const Network& network) {
  std::uint64_t total = 0;
  for (RouterIndex router = 0; router < network.scenario().modes.size(); ++router) {
    total += network.fabric().overflows(router);
  }
  return static_cast<double>(total);
}

double control_bytes(const Fabric& fabric) {
  return static_cast<double>(fabric.bytes_sent(Channel::kControl) + fabric.bytes_sent(Channel::kBeat));
}

}  // namespace

Outcome simulate(const Scenario& scenario, const Hosts& hosts, const CheckOptions& options, std::ostream* log,
                 const Progress& progress) {
  Outcome outcome;
  progress(fmt::format("starting {} routers", scenario.modes.size()));
  Network network(scenario, hosts, log);
  const Instant power_on = network.now();
  network.run_until(power_on + hosts.boot + kInspectionInterval);
  if (const auto unrest = run_until_at_rest(network)) outcome.defects.push_back("after booting, " + *unrest);

  const Instant zero = network.now();
  const double booting_bytes = control_bytes(network.fabric());
  play_scenario(network, progress);
  const double link_seconds =
      static_cast<double>(scenario.topology.links().size()) * to_seconds(network.now() - zero);
  const double bytes = control_bytes(network.fabric()) - booting_bytes;

  HostRun records = network.records();
  records.stats->more = {{"socket_overflows", socket_overflows(network)},
                         {"cold_start_s", to_seconds(zero - power_on)},
                         {"control_bytes_per_link_per_s", link_seconds > 0 ? bytes / link_seconds : 0}};
  progress("judging");
  outcome.report = check({scenario, {std::move(records)}}, options);
  find_detours_at_rest(outcome);
  find_failed_links_in_use(outcome);
  add_transfers(network, outcome);
  judge_default_routes(network, outcome.report);

  if (const auto unrest = run_until_at_rest(network)) outcome.defects.push_back("at the end, " + *unrest);
  if (network.nonces().repeats() > 0) {
    outcome.defects.push_back(fmt::format("{} datagrams repeated a nonce", network.nonces().repeats()));
  }
  outcome.nonces_checked = network.nonces().checked();
  outcome.fingerprint = network.fabric().fingerprint();
  return outcome;
}

}  // namespace plantain::sim
