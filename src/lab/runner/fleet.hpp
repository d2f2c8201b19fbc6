// The routers of one host: their files, their processes, and what events do to them. Main thread only,
// but any thread may call running().
#pragma once

#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "daemon/config/router_config.hpp"
#include "lab/check/run.hpp"
#include "lab/emulation/conditions_file.hpp"
#include "lab/runner/child_process.hpp"
#include "lab/runner/interruption.hpp"
#include "lab/runner/placement.hpp"
#include "lab/scenario/network_state.hpp"
#include "lab/trace/link_meter.hpp"

namespace plantain {

struct FleetOptions {
  std::filesystem::path folder;  // For each router's config, log, socket and state.
  std::vector<SharedKey> keys;
  // Adds to a router's config, each time that it is written. `restarted`: not its first process.
  std::function<void(RouterIndex router, bool restarted, RouterConfig& config)> adjust;
  std::vector<int> nice_by;                  // By router. Empty: all run at the lab's own priority.
  std::vector<double> bundles_per_second{};  // See full_load_scale().
};

struct RunningRouter {
  RouterIndex index;
  pid_t pid;
  std::filesystem::path socket;
};

class Fleet {
 public:
  // Starts nothing. `scenario` and `placement` must outlive it.
  Fleet(const Scenario& scenario, const Placement& placement, FleetOptions options);
  ~Fleet();

  // Takes note of an event from before start().
  void skip(const Event& event);
  enum class Start : bool { kFirst, kAgain };
  void start(Start start, const Interruption& interruption);
  // Copies the state folders, for restarts with an "old" disk.
  void remember_disks() const;

  // Whether the event is this host's to play, wholly or in part.
  bool concerns(const Event& event) const;
  void play(const Event& event);

  // Has the meter watch all that this host's routers send on.
  void connect(LinkMeter& meter) const;

  // Describes each router that has ended unasked, or not as it was asked to, since the last call. Times are
  // from `zero`.
  std::vector<Death> take_failures(Instant zero = {});
  // Not the paused ones.
  std::vector<RunningRouter> running() const;
  const NetworkState& state() const { return state_; }
  std::filesystem::path file(RouterIndex router, std::string_view extension) const;

 private:
  struct Member {
    ConditionsFile conditions;
    ChildProcess process;
    bool restarted = false;
    Instant stalled_until{};
    Instant seen_alive{};
    std::pair<unsigned, unsigned> cores{};  // That its process has been confined to.
    std::set<std::string> asked_endings;    // Of this process, as ChildProcess::reap() words them.
  };

  void write_config(RouterIndex router) const;
  // Null unless its sender is on this host.
  EmulatedLink* link_from(LinkEnd end) const;
  void write_conditions(LinkEnd end);
  Effects apply(const Event& event);
  void steal_cpu(const std::stop_token& stop);
  void stall(RouterIndex router, Instant until);
  void resume_if_due(RouterIndex router);
  void look_for_death(RouterIndex router);
  void launch(RouterIndex router);
  void play_on_router(const Event& event, RouterIndex router);
  void restore_disk(RouterIndex router, Disk disk) const;

  const Scenario& scenario_;
  const Placement& placement_;
  FleetOptions options_;
  std::filesystem::path daemon_;
  mutable std::mutex mutex_;  // Held to change the two below, and by running().
  NetworkState state_;
  std::map<RouterIndex, Member> members_;
  std::vector<Death> failures_;  // Their times are from the clock's own zero.
  // Each ends one stall on time, whatever the main thread is doing.
  std::vector<std::future<void>> stall_ends_;
  std::jthread thief_;  // From the first starve on.
};

}  // namespace plantain
