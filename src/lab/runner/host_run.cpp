#include "lab/runner/host_run.hpp"

#include <fmt/core.h>

#include <bit>
#include <set>

#include "lab/check/run_folder.hpp"
#include "lab/runner/bundles.hpp"
#include "lab/runner/cold_start.hpp"
#include "lab/runner/cost_survey.hpp"
#include "lab/runner/host_group.hpp"
#include "lab/runner/host_load.hpp"
#include "lab/runner/lab_pulses.hpp"
#include "lab/runner/router_folder.hpp"
#include "lab/runner/traffic_crew.hpp"
#include "lab/trace/router_trace.hpp"

namespace plantain {
namespace {

constexpr Duration kIdleSpan = 1s;
// The traffic processes look for time 0 at intervals, and must all have seen it before it comes.
constexpr Duration kNotice = 100ms;
constexpr Duration kWeighingTime = 300ms;
constexpr Duration kTick = 250ms;
constexpr Duration kProgressInterval = 5s;
// The lab's own thread is nearly idle, so when it is this late the whole host has stood still.
constexpr Duration kHostStall = 125ms;

// The restart promise is judged from what restarted routers sent and what their neighbours held.
std::set<RouterIndex> near_restarts(const Scenario& scenario) {
  std::set<RouterIndex> routers;
  for (const Event& event : scenario.events) {
    if (event.kind != EventKind::kRestart || !event.router) continue;
    routers.insert(*event.router);
    for (const LinkIndex link : scenario.topology.links_of(*event.router)) {
      routers.insert(scenario.topology.links()[link].other(*event.router));
    }
  }
  return routers;
}

FleetOptions fleet_options(const Scenario& scenario, const HostOptions& options,
                           const std::filesystem::path& logs) {
  const bool trace_all = scenario.modes.size() <= kMostRoutersFullyTraced;
  const auto adjust = [logs = std::filesystem::absolute(logs), trace_all, near = near_restarts(scenario)](
                          RouterIndex router, bool restarted, RouterConfig& config) {
    config.access.bundle = true;
    config.lab.trace_dir = logs;
    config.lab.trace_adverts =
        trace_all || near.contains(router) ? AdvertTracing::kStored : AdvertTracing::kNone;
    if (restarted) config.lab.trace_adverts = AdvertTracing::kStoredAndSent;
  };
  return {options.router_folder, options.shared ? options.shared->keys : std::vector{random_key(KeyId{1})},
          adjust, options.fitting.nice_by, bundles_per_second(scenario, options.fitting.bundle_wait)};
}

class HostSession {
 public:
  HostSession(const Scenario& scenario, const HostOptions& options)
      : scenario_(scenario),
        options_(options),
        record_{.host = options.shared ? options.shared->own_index : 0},
        placement_(scenario, options.shared ? options.shared->hosts : std::vector<LabHost>{}, record_.host),
        logs_(claim_folders()),
        traffic_(scenario, placement_, logs_, options.fitting),
        fleet_(scenario, placement_, fleet_options(scenario, options, logs_)),
        played_(logs_, LogKind::kPlayed),
        link_meter_(logs_) {
    fleet_.connect(link_meter_);
    record_.routers = placement_.local_routers();
    for (const std::string& excess : placement_.excesses()) fmt::print(stderr, "Warning: {}\n", excess);
    // Like the scenario, it is kept on few hosts.
    if (options.shared && std::popcount(record_.host) <= 1)
      save_assignment(options.run_folder, placement_.assignment());
  }

  HostStats run() {
    record_.zero = kNever;
    if (group_ != nullptr) {
      record_.zero = group_->assemble(interruption_);
      // The others will not wait for a lab that comes back just before time 0.
      if (record_.zero != kNever) interruption_.sleep_until(record_.zero + 1ms);
      if (record_.zero != kNever && elapsed() + kNotice >= scenario_.duration) return {};
    } else if (options_.shared) {
      record_.zero = now() + (options_.shared->start - std::chrono::system_clock::now());
    }
    record_.zero < now() ? rejoin() : start_cold();
    traffic_.set_zero(record_.zero);
    save_host_run(options_.run_folder, record_);

    CostSurvey survey(scenario_, fleet_, record_.zero, idle_);
    play_events();
    std::size_t link_ends = 0;
    for (const RouterIndex router : record_.routers) link_ends += scenario_.topology.links_of(router).size();
    survey.add_stats(stats_, link_ends);
    wait_until(scenario_.duration + kLongestTransit);
    finish();
    return stats_;
  }

 private:
  // Returns where the logs go.
  std::filesystem::path claim_folders() const {
    refuse_foreign_files(options_.router_folder, scenario_.topology, placement_.local_routers());
    return create_run_folder(options_.run_folder, scenario_, record_.host);
  }

  Duration elapsed() const { return now() - record_.zero; }

  void start_cold() {
    fmt::print(stderr, "Starting {} routers\n", record_.routers.size());
    const Instant began = now();
    fleet_.start(Fleet::Start::kFirst, interruption_);
    const ColdStart start =
        await_convergence(fleet_, scenario_.topology, interruption_,
                          record_.zero != kNever ? record_.zero - kNotice : began + kLongestColdStart);
    if (!options_.shared) start.require();
    fleet_.remember_disks();
    if (group_ != nullptr) record_.zero = group_->agree_on_zero(interruption_);
    start_pulses(0s);
    if (start.routed && start.converged) {
      fmt::print(stderr, "All routes after {:.2f} s, all paths after {:.2f} s\n",
                 to_seconds(*start.routed - began), to_seconds(*start.converged - began));
      stats_.more = {{"cold_start_s_max", to_seconds(*start.routed - began)},
                     {"cold_start_paths_s_max", to_seconds(*start.converged - began)}};
      measure_idle();
    } else {
      stats_.problems.push_back("the network had not converged by the start time: " + start.holdout);
      stats_.started_unconverged = true;
    }
    if (!options_.shared) record_.zero = now() + kNotice;
  }

  // On several hosts it is taken just before time 0, when the slowest has converged too.
  void measure_idle() {
    if (options_.shared) {
      const Instant from = record_.zero - kIdleSpan - 5 * kNotice;
      if (now() > from) return;
      interruption_.sleep_until(from);
    }
    UsageMeter meter(fleet_);
    const Usage before = meter.read();
    interruption_.sleep_until(now() + kIdleSpan);
    idle_ = meter.read() - before;
  }

  void rejoin() {
    const Duration life = elapsed();
    if (group_ == nullptr && life + kNotice >= scenario_.duration)
      throw std::runtime_error("the run that began at the start time is over");
    fmt::print(stderr, "Joining the run at {:.1f} s with {} routers\n", to_seconds(elapsed()),
               record_.routers.size());
    for (; next_event_ < scenario_.events.size() && scenario_.events[next_event_].at < life; ++next_event_) {
      fleet_.skip(scenario_.events[next_event_]);
    }
    fleet_.start(Fleet::Start::kAgain, interruption_);
    start_pulses(life);
    record_.joined = elapsed() + kNotice;
  }

  void start_pulses(Duration life) {
    if (group_ == nullptr) return;
    pulses_.emplace(scenario_.topology, placement_, group_->seal(), LabPulse{record_.host, life},
                    record_.zero);
    if (life == 0s)
      fmt::print(stderr, "Time 0 is at {:.3f} by this host's clock\n",
                 to_seconds(std::chrono::system_clock::now().time_since_epoch() - elapsed()));
  }

  void play_events() {
    for (; next_event_ < scenario_.events.size(); ++next_event_) {
      const Event& event = scenario_.events[next_event_];
      if (fleet_.concerns(event)) {
        wait_until(event.at);
        const PlayedEvent played{next_event_, elapsed()};
        played_.append(bytes_of(played));
        latest_event_ = std::max(latest_event_, played.time - event.at);
      }
      fleet_.play(event);
    }
    // Routers shrink as soon as their traffic ends.
    const std::vector<Rest>& rests = scenario_.traffic.rests;
    const bool ends_resting = !rests.empty() && rests.back().to == scenario_.duration;
    wait_until((ends_resting ? rests.back().from : scenario_.duration) - kWeighingTime);
    stats_.router_pss_mb_max = largest_pss_mib(fleet_);
    wait_until(scenario_.duration);
  }

  void wait_until(Duration time) {
    while (elapsed() < time) {
      const Duration wake =
          std::min({time, elapsed() + kTick / 5, std::max(link_meter_.next_reading(), elapsed())});
      interruption_.sleep_until(record_.zero + wake);
      longest_stall_ = std::max(longest_stall_, elapsed() - wake);
      if (options_.shared && elapsed() - wake > kHostStall) stalls_.push_back({wake, elapsed()});
      if (elapsed() >= link_meter_.next_reading()) link_meter_.read(now(), record_.zero);
      if (elapsed() < next_tick_ || time - elapsed() < kTick / 10) continue;
      next_tick_ = elapsed() + kTick;
      collect_failures();
      host_load_.note(read_cpu_times(), now());
      traffic_.set_host_full(host_load_.is_full());
      show_progress();
    }
  }

  void collect_failures() {
    for (Death& death : fleet_.take_failures(record_.zero)) {
      fmt::print(stderr, "{}\n", death.how);
      stats_.deaths.push_back(std::move(death));
    }
  }

  void show_progress() {
    if (elapsed() < next_progress_) return;
    next_progress_ += kProgressInterval * (1 + (elapsed() - next_progress_) / kProgressInterval);
    fmt::print(stderr, "{:4} of {} s: {} of {} events, {} packets sent, {} delivered\n", elapsed() / 1s,
               to_seconds(scenario_.duration), next_event_, scenario_.events.size(),
               traffic_.tally().sent.load(), traffic_.tally().arrived.load());
  }

  void note_starvation() {
    const TrafficTally& tally = traffic_.tally();
    stats_.starved = host_load_.starved(record_.zero);
    const auto add = [&](const std::vector<Spell>& spells, const std::string& shortfall) {
      stats_.starved.insert(stats_.starved.end(), spells.begin(), spells.end());
      if (!spells.empty()) stats_.shortfalls.push_back(shortfall);
    };
    const Spell whole_run{0s, scenario_.duration};
    std::vector<Spell> skips = tally.skips.all(whole_run);
    // A host that is frozen from outside freezes its customers too. That is a fault to judge, not the lab's.
    std::erase_if(skips, [&](const Spell& skip) {
      return stalls_explain(skip, stalls_, options_.fitting.longest_lag);
    });
    add(skips, fmt::format("the generators fell {} ms behind and skipped {} packets; lower the load",
                           tally.longest_lag.load() / 1ms, tally.skipped.load()));
    add(tally.overflows.all(whole_run),
        fmt::format("the sinks fell behind and dropped {} datagrams", tally.sink_overflows.load()));
  }

  void finish() {
    collect_failures();
    for (std::string& problem : traffic_.finish()) stats_.problems.push_back(std::move(problem));
    const TrafficTally& tally = traffic_.tally();
    note_starvation();
    if (pulses_) stats_.contacts = pulses_->finish();
    stats_.damaged_packets = tally.damaged;
    stats_.more.insert(stats_.more.end(), {{"generator_lag_ms_max", to_seconds(tally.longest_lag) * 1e3},
                                           {"packets_skipped", static_cast<double>(tally.skipped)},
                                           {"event_lag_ms_max", to_seconds(latest_event_) * 1e3},
                                           {"host_stall_ms_max", to_seconds(longest_stall_) * 1e3}});
    host_load_.add_stats(stats_);
    if (host_load_.was_saturated()) fmt::print(stderr, "This host ran out of CPU for a second or more\n");
    record_.stats = stats_;
    save_host_run(options_.run_folder, record_);
  }

  const Scenario& scenario_;
  const HostOptions& options_;
  HostGroup* group_ = options_.shared ? options_.shared->group : nullptr;
  Interruption interruption_;
  HostRun record_;
  Placement placement_;
  std::filesystem::path logs_;
  TrafficCrew traffic_;
  Fleet fleet_;
  TraceLog played_;
  LinkMeter link_meter_;
  std::optional<LabPulses> pulses_;

  HostStats stats_;
  Usage idle_;
  HostLoad host_load_;
  std::size_t next_event_ = 0;
  Duration next_tick_{};
  Duration next_progress_ = kProgressInterval;
  Duration latest_event_{};
  Duration longest_stall_{};
  std::vector<Spell> stalls_;
};

}  // namespace

HostStats run_on_this_host(const Scenario& scenario, const HostOptions& options) {
  return HostSession(scenario, options).run();
}

}  // namespace plantain
