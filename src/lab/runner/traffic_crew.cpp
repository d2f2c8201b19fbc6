#include "lab/runner/traffic_crew.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cmath>

#include "lab/runner/sink.hpp"

namespace plantain {
namespace {

// A process is given about half a core's worth of work. Datagrams cost far more than packets.
constexpr double kPacketSeconds = 0.25e-6;
constexpr double kByteSeconds = 1e-9;  // For packets of one size, if that comes to more.
constexpr double kDatagramSeconds = 5e-6;
constexpr double kCoresPerProcess = 0.5;

std::shared_ptr<TrafficTally> map_shared_tally() {
  void* memory =
      mmap(nullptr, sizeof(TrafficTally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  checked(memory == MAP_FAILED ? -1 : 0, "cannot map shared memory");
  return {new (memory) TrafficTally{}, [](TrafficTally* tally) { munmap(tally, sizeof *tally); }};
}

// The cores that sending each router's traffic takes, at the height of any overload.
std::vector<double> estimate_work(const Scenario& scenario, const TrafficModel& model, Duration bundle_wait) {
  const double overload = peak_overload(scenario);
  const double packet_seconds = std::max(kPacketSeconds, scenario.traffic.size.value_or(0) * kByteSeconds);
  std::vector<double> work(scenario.topology.routers().size());
  for (const Stream& stream : model.streams()) {
    const double pps = stream.pps * (is_bulk(stream.kind) ? overload : 1);
    const double bundles =
        stream.kind == StreamKind::kProbe ? pps : std::min(pps, 0.5 / to_seconds(bundle_wait));
    work[stream.source] += pps * packet_seconds + bundles * kDatagramSeconds;
  }
  return work;
}

std::vector<std::vector<RouterIndex>> share_out(std::vector<RouterIndex> routers,
                                                const std::vector<double>& work) {
  double total = 0;
  for (const RouterIndex router : routers) total += work[router];
  std::vector<std::vector<RouterIndex>> shares(
      std::min<std::size_t>(routers.size(), 1 + total / kCoresPerProcess));
  std::vector<double> loads(shares.size());
  std::sort(routers.begin(), routers.end(), [&](RouterIndex a, RouterIndex b) { return work[a] > work[b]; });
  for (const RouterIndex router : routers) {
    const auto lightest = std::min_element(loads.begin(), loads.end());
    *lightest += work[router];
    shares[lightest - loads.begin()].push_back(router);
  }
  return shares;
}

}  // namespace

TrafficCrew::TrafficCrew(const Scenario& scenario, const Placement& placement,
                         const std::filesystem::path& logs, const Fitting& fitting)
    : tally_(map_shared_tally()) {
  const TrafficModel model(scenario);
  for (const auto& routers :
       share_out(placement.local_routers(), estimate_work(scenario, model, fitting.bundle_wait))) {
    const TrafficJob job{scenario, model, placement, routers, logs, fitting, *tally_};
    for (const auto& [name, run] : {std::pair{"lab-generator", &run_generator}, {"lab-sink", &run_sink}}) {
      processes_.push_back(ChildProcess::fork(name, [&, run = run] { run(job); }));
    }
  }
}

std::vector<std::string> TrafficCrew::finish() {
  std::vector<std::string> problems;
  for (ChildProcess& process : processes_) {
    const std::string ending = process.reap(ChildProcess::Wait::kYes).value_or("");
    if (!ending.empty()) problems.push_back("a traffic process " + ending);
  }
  return problems;
}

}  // namespace plantain
