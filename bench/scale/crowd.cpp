// One crowded machine of a large network. The topology's first routers really run, on the given cores,
// and the rest are played by Surroundings: a cold start, then link failures far away.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "daemon/admin/client.hpp"
#include "lab/emulation/random.hpp"
#include "lab/runner/child_process.hpp"
#include "lab/runner/work_folder.hpp"
#include "lab/scenario/network_state.hpp"
#include "surroundings.hpp"

namespace plantain {
namespace {

constexpr Duration kBootTime = 3s;
constexpr Duration kChurnTime = 10s;
constexpr std::size_t kLinksDownAtOnce = 25;
constexpr Duration kGiveUp = 60s;

struct Options {
  std::string topology;
  std::string daemon = "build/bin/plantaind";
  std::string cores = "0";
  std::size_t routers = 26;
  double per_second = 50;
  std::filesystem::path out;
};

Instant now() { return std::chrono::steady_clock::now(); }

Endpoint address_of(RouterIndex router) {
  const auto byte = [](std::size_t value) { return static_cast<std::uint8_t>(value); };
  return {{.bytes = {127, byte(128 + ::getpid() % 100), byte(router >> 8), byte(router)}}, 7000};
}

class Crowd {
 public:
  Crowd(const Options& options, const Scenario& scenario)
      : options_(options),
        topology_(scenario.topology),
        state_(scenario),
        folder_(options.out),
        surroundings_(topology_, options.routers, [this](RouterIndex router) { return config_of(router); }) {
    for (LinkIndex link = 0; link < topology_.links().size(); ++link) {
      const TopologyLink& ends = topology_.links()[link];
      if (std::min(ends.a, ends.b) >= options.routers) far_links_.push_back(link);
    }
    random_.shuffle(far_links_);
  }

  void boot() {
    for (RouterIndex router = 0; router < options_.routers; ++router) {
      save_config(config_of(router), file_of(router, "toml"));
    }
    for (RouterIndex router = 0; router < options_.routers; ++router) {
      routers_.push_back(ChildProcess::execute(
          {"/usr/bin/taskset", "-c", options_.cores, options_.daemon, file_of(router, "toml")},
          file_of(router, "log")));
    }
    play(far_links_.size(), kBootTime,
         [&](std::size_t step) { surroundings_.set_link(far_links_[step], true); });
    report("cold start");
  }

  void churn() {
    const auto failures = static_cast<std::size_t>(options_.per_second * to_seconds(kChurnTime) / 2);
    play(failures + kLinksDownAtOnce, kChurnTime, [&](std::size_t step) {
      if (step < failures) surroundings_.set_link(far_links_[step % far_links_.size()], false);
      if (step < kLinksDownAtOnce) return;
      surroundings_.set_link(far_links_[(step - kLinksDownAtOnce) % far_links_.size()], true);
    });
    report("churn");
  }

 private:
  std::filesystem::path file_of(RouterIndex router, std::string_view kind) const {
    return folder_.path() / fmt::format("{}.{}", router, kind);
  }

  RouterConfig config_of(RouterIndex router) const {
    RouterConfig config{.router = state_.settings(router, address_of), .listen = address_of(router)};
    config.router.keys = {key_};
    return config;
  }

  void run_while(const std::function<bool()>& going_on) {
    while (going_on()) {
      surroundings_.take_turn();
      digest_ = surroundings_.digest();
      std::this_thread::sleep_for(500us);
    }
  }

  void play(std::size_t steps, Duration span, const std::function<void(std::size_t)>& take_step) {
    const Instant start = now();
    std::size_t step = 0;
    run_while([&] {
      while (step < steps && now() >= start + span * step / steps) take_step(step++);
      return step < steps;
    });
  }

  nlohmann::json ask(RouterIndex router, const char* command) const {
    return ask_router(file_of(router, "sock"), {{"command", command}}, kGiveUp);
  }

  bool has_caught_up(RouterIndex router) const {
    if (!std::filesystem::exists(file_of(router, "sock"))) return false;
    const nlohmann::json status = ask(router, "status");
    return status.at("database_digest") == fmt::format("{:016x}", digest_.load()) &&
           status.at("reachable_routers") == topology_.routers().size() &&
           status.at("links_up") == status.at("ports");
  }

  // Seconds until every router has the whole database and a route to every other.
  double await_routes() const {
    const Instant start = now();
    for (RouterIndex router = 0; router < options_.routers; ++router) {
      while (!has_caught_up(router) && now() < start + kGiveUp) std::this_thread::sleep_for(20ms);
    }
    return to_seconds(now() - start);
  }

  std::map<std::string, double> survey() const {
    std::map<std::string, double> totals{{"routes_after_s", await_routes()}};
    for (RouterIndex router = 0; router < options_.routers; ++router) {
      const nlohmann::json counters = ask(router, "counters");
      for (const char* name : {"times_down", "times_costed_out", "retransmissions"}) {
        totals[name] += counters.at("control").at(name).get<double>();
      }
      for (const std::string thread : {"control", "planner"}) {
        totals[thread + "_cpu_s"] += counters.at("cpu_ns").at(thread).get<double>() / 1e9;
      }
    }
    return totals;
  }

  // Asking takes a thread of its own, since the surroundings must keep beating.
  void report(std::string_view phase) {
    auto surveyed = std::async(std::launch::async, [this] { return survey(); });
    run_while([&] { return surveyed.wait_for(0s) != std::future_status::ready; });
    std::map<std::string, double> totals = surveyed.get();
    const PortCounters border = surroundings_.counters();
    totals["times_down"] += static_cast<double>(border.times_down);
    totals["times_costed_out"] += static_cast<double>(border.times_costed_out);
    totals["retransmissions"] += static_cast<double>(border.retransmissions);
    reported_.erase("routes_after_s");
    fmt::print("{:<11}", phase);
    for (const auto& [name, total] : totals) fmt::print(" {}={:.4g}", name, total - reported_[name]);
    fmt::print("\n");
    std::fflush(stdout);
    reported_ = totals;
  }

  const Options& options_;
  const Topology& topology_;
  NetworkState state_;
  WorkFolder folder_;
  SharedKey key_ = random_key(KeyId{1});
  Surroundings surroundings_;
  std::atomic<std::uint64_t> digest_ = 0;
  Random random_{1};
  std::vector<LinkIndex> far_links_;
  std::vector<ChildProcess> routers_;
  std::map<std::string, double> reported_;
};

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  using namespace plantain;
  CLI::App app("A few real routers of a large network, short of CPU");
  Options options;
  app.add_option("topology", options.topology)->required();
  app.add_option("--daemon", options.daemon)->check(CLI::ExistingFile);
  app.add_option("--routers", options.routers, "How many really run")->check(CLI::Range(1, 1000));
  app.add_option("--cores", options.cores, "Theirs, as for taskset; keep this program off them");
  app.add_option("--per-second", options.per_second, "Changes")->check(CLI::Range(1.0, 1000.0));
  app.add_option("--out", options.out, "Keep the routers' logs here")->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);

  Scenario scenario{.topology = load_topology(options.topology)};
  scenario.modes = draw_modes(scenario.topology.routers().size(), 0.5, scenario.seed);
  Crowd crowd(options, scenario);
  crowd.boot();
  crowd.churn();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
