// Times a cold start of real routers, from before the first is launched until all ordered pairs deliver.
// It is apart from the lab because the probes would slow every run's start, and disturb its idle figures.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "lab/runner/fleet.hpp"
#include "lab/runner/work_folder.hpp"
#include "lab/scenario/scenario_file.hpp"
#include "pair_prober.hpp"

namespace plantain {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr double kSweepPps = 60'000;  // As for FRR and BIRD.
constexpr Duration kSweepPatience = 1s;
constexpr Duration kWatchInterval = 50ms;

// Each pair is probed until it has delivered. As for FRR and BIRD, a sweep of all pairs then confirms the
// time, and if that loses a packet the time is the start of the first sweep that does not.
void time_delivery(PairProber& prober, Instant began, Instant deadline) {
  const auto check_deadline = [&] {
    if (now() < deadline) return;
    throw std::runtime_error(fmt::format("{} of {} pairs do not deliver", prober.missing(), prober.pairs()));
  };
  while (prober.missing() > 0) {
    check_deadline();
    prober.probe_missing(kRetryInterval);
  }
  const Instant each_delivered = prober.last_missing_arrived();
  Instant delivering = each_delivered;
  for (;; delivering = now()) {
    prober.forget_deliveries();
    prober.probe_missing(from_seconds(static_cast<double>(prober.pairs()) / kSweepPps));
    prober.receive_until(now() + kSweepPatience);
    if (prober.missing() == 0) break;
    check_deadline();
    fmt::print(stderr, "A sweep lost {} packets\n", prober.missing());
  }
  fmt::print(R"({{"pairs":{},"each_pair_delivered_s":{:.3f},"cold_start_s":{:.3f}}})"
             "\n",
             prober.pairs(), to_seconds(each_delivered - began), to_seconds(delivering - began));
  std::fflush(stdout);
}

bool start_cold(const Scenario& scenario, Duration limit) {
  const Interruption interruption;
  const WorkFolder folder({});
  const Placement placement(scenario, {}, 0);
  Fleet fleet(scenario, placement,
              {folder.path(), {random_key(KeyId{1})}, [](RouterIndex, bool, RouterConfig& config) {
                 config.access.bundle = true;
               }});
  const Instant began = now();
  ChildProcess probing = ChildProcess::fork("prober", [&] {
    PairProber prober(scenario, placement);
    time_delivery(prober, began, began + limit);
  });
  fleet.start(Fleet::Start::kFirst, interruption);
  for (;; interruption.sleep_until(now() + kWatchInterval)) {
    if (const auto failures = fleet.take_failures(); !failures.empty())
      throw std::runtime_error(failures.front().how);
    if (const auto ending = probing.reap(ChildProcess::Wait::kNo)) return ending->empty();
  }
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  using namespace plantain;
  CLI::App app("Times a cold start until all pairs of routers deliver packets, and prints it as JSON");
  std::string file;
  double limit_s = 90;
  app.add_option("scenario", file, "Gives the network; its traffic and events are not played")->required();
  app.add_option("--limit", limit_s, "Give up after so many seconds")->check(CLI::Range(0.1, 1800.0));
  CLI11_PARSE(app, argc, argv);
  return start_cold(load_scenario(file), from_seconds(limit_s)) ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
