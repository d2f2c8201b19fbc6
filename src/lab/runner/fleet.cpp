#include "lab/runner/fleet.hpp"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "common/input/input_error.hpp"
#include "lab/runner/router_folder.hpp"
#include "lab/traffic/default_load.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

// About as long as a hypervisor or a CPU quota keeps a core away.
constexpr Duration kTheftPeriod = 50ms;

// To `count` of the lab's own cores, from the `first` on. 0 gives it all.
void confine(pid_t process, unsigned first, unsigned count) {
  cpu_set_t usable;
  checked(sched_getaffinity(0, sizeof usable, &usable), "cannot list the cores");
  const unsigned all = CPU_COUNT(&usable);
  for (unsigned core = 0, nth = 0; count > 0 && core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &usable) && (nth++ + all - first % all) % all >= count) CPU_CLR(core, &usable);
  }
  std::error_code gone;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process), gone), end; thread != end;
       thread.increment(gone))
    sched_setaffinity(std::stoi(thread->path().filename()), sizeof usable, &usable);
}

fs::path find_daemon() {
  fs::path daemon = fs::read_symlink("/proc/self/exe").parent_path() / "plantaind-lab";
  if (!fs::exists(daemon)) throw InputError(daemon, "not found; the lab needs it beside plantain");
  return daemon;
}

void copy_folder(const fs::path& from, const fs::path& to) {
  fs::remove_all(to);
  if (fs::exists(from)) fs::copy(from, to, fs::copy_options::recursive);
}

}  // namespace

Fleet::Fleet(const Scenario& scenario, const Placement& placement, FleetOptions options)
    : scenario_(scenario),
      placement_(placement),
      options_(std::move(options)),
      daemon_(find_daemon()),
      state_(scenario, full_load_scale(scenario, options_.bundles_per_second)) {
  options_.folder = fs::absolute(options_.folder);
  fs::create_directories(options_.folder);
  for (const RouterIndex router : placement.local_routers()) {
    members_.emplace(router, Member{ConditionsFile::create(file(router, ".links"))});
  }
}

// Killing them all before waiting for any is quicker, and none lives to report its neighbours' deaths.
Fleet::~Fleet() {
  for (const int number : {SIGSTOP, SIGKILL}) {
    for (const auto& [router, member] : members_) member.process.signal(number);
  }
}

fs::path Fleet::file(RouterIndex router, std::string_view extension) const {
  return options_.folder / file_stem(scenario_.topology, router).append(extension);
}

void Fleet::start(Start start, const Interruption& interruption) {
  for (auto& [router, member] : members_) {
    member.restarted = start == Start::kAgain;
    // An earlier lab's drains are no part of this one's scenario.
    if (start == Start::kFirst) restore_disk(router, Disk::kEmpty);
    for (const LinkIndex link : scenario_.topology.links_of(router)) {
      write_conditions(end_at(scenario_.topology, link, router));
    }
    write_config(router);
  }
  const std::scoped_lock lock(mutex_);
  for (const auto& [router, member] : members_) {
    interruption.check();  // On an overloaded host, launching takes minutes.
    const RunState run = state_.router(router).run;
    if (run != RunState::kStopped) launch(router);
    if (run == RunState::kPaused) member.process.signal(SIGSTOP);
  }
}

void Fleet::write_config(RouterIndex router) const {
  RouterConfig config{
      .router = state_.settings(router, [&](RouterIndex other) { return placement_.listen(other); }),
      .listen = placement_.listen(router),
      .state_dir = file(router, ".state"),
      .control_socket = file(router, ".sock")};
  config.router.keys = options_.keys;
  config.access.listen = placement_.access(router);
  config.access.peer = placement_.sink(router);
  config.lab.conditions_file = file(router, ".links");
  config.lab.trail_rule = scenario_.trail_rule || config.router.mode == Mode::kMultipath;
  config.lab.clock_offset = state_.router(router).clock_offset;
  options_.adjust(router, members_.at(router).restarted, config);
  save_config(config, file(router, ".toml"));
}

EmulatedLink* Fleet::link_from(LinkEnd end) const {
  const auto found = members_.find(router_at(scenario_.topology, end));
  return found == members_.end() ? nullptr : &found->second.conditions.link(port_at(scenario_.topology, end));
}

void Fleet::write_conditions(LinkEnd end) {
  if (EmulatedLink* link = link_from(end)) link->set(state_.conditions(end));
}

void Fleet::connect(LinkMeter& meter) const {
  for (LinkIndex index = 0; index < scenario_.topology.links().size(); ++index) {
    for (const unsigned side : {0U, 1U}) {
      if (const EmulatedLink* link = link_from({index, side})) meter.watch(index, side, *link);
    }
  }
}

void Fleet::launch(RouterIndex router) {
  members_.at(router).asked_endings.clear();
  members_.at(router).seen_alive = now();
  members_.at(router).cores = {};
  members_.at(router).process =
      ChildProcess::execute({daemon_, file(router, ".toml")}, file(router, ".log"),
                            options_.nice_by.empty() ? 0 : options_.nice_by[router]);
}

void Fleet::remember_disks() const {
  for (const RouterIndex router : placement_.local_routers())
    copy_folder(file(router, ".state"), file(router, ".old-state"));
}

void Fleet::restore_disk(RouterIndex router, Disk disk) const {
  if (disk == Disk::kEmpty) fs::remove_all(file(router, ".state"));
  if (disk == Disk::kOld) copy_folder(file(router, ".old-state"), file(router, ".state"));
}

bool Fleet::concerns(const Event& event) const {
  if (event.kind == EventKind::kStall && event.router) {
    for (const LinkIndex link : scenario_.topology.links_of(*event.router)) {
      if (placement_.is_local(scenario_.topology.links()[link].other(*event.router))) return true;
    }
  }
  if (event.router) return placement_.is_local(*event.router);
  if (!event.link) return true;
  return placement_.is_local(router_at(scenario_.topology, *event.link)) ||
         placement_.is_local(router_at(scenario_.topology, event.link->far()));
}

Effects Fleet::apply(const Event& event) {
  if (event.kind == EventKind::kStarve && !thief_.joinable())
    thief_ = std::jthread([this](const std::stop_token& stop) { steal_cpu(stop); });
  return state_.apply(event);
}

void Fleet::skip(const Event& event) {
  const std::scoped_lock lock(mutex_);
  apply(event);
}

void Fleet::play(const Event& event) {
  const std::scoped_lock lock(mutex_);
  const auto tell = [&](RouterIndex router, int number) {
    if (placement_.is_local(router)) members_.at(router).process.signal(number);
  };
  const bool had_carrier = !event.link || state_.conditions(*event.link).carrier;
  const Effects effects = apply(event);
  for (const LinkIndex link : effects.links) {
    for (const unsigned side : {0U, 1U}) write_conditions({link, side});
  }
  for (const LinkEnd end : effects.stalled) {
    if (EmulatedLink* link = link_from(end)) link->stall(event.stall_from(now()), now());
  }
  if (event.link && state_.conditions(*event.link).carrier != had_carrier) {
    for (const LinkEnd end : {*event.link, event.link->far()})
      tell(router_at(scenario_.topology, end), SIGUSR1);
  }
  for (const RouterIndex router : effects.reconfigured) {
    if (placement_.is_local(router)) write_config(router);
  }
  for (const RouterIndex router : effects.reconfigured) tell(router, SIGHUP);
  if (event.router && placement_.is_local(*event.router)) play_on_router(event, *event.router);
}

void Fleet::play_on_router(const Event& event, RouterIndex router) {
  Member& member = members_.at(router);
  look_for_death(router);
  switch (event.kind) {
    case EventKind::kCrash:
      member.asked_endings.insert("died of SIGKILL");
      return member.process.signal(SIGKILL);
    case EventKind::kStop:
      // One that has only just been started does not handle the signal yet.
      member.asked_endings.insert({"", "died of SIGTERM"});
      member.process.signal(SIGTERM);
      return member.process.signal(SIGCONT);
    case EventKind::kPause:
      return member.process.signal(SIGSTOP);
    case EventKind::kResume:
      return resume_if_due(router);
    case EventKind::kStall:
      return stall(router, now() + event.stall);
    case EventKind::kRestart:
      member.process = {};
      member.restarted = true;
      restore_disk(router, event.disk);
      write_config(router);
      return launch(router);
    default:
      return;
  }
}

void Fleet::stall(RouterIndex router, Instant until) {
  Member& member = members_.at(router);
  member.stalled_until = std::max(member.stalled_until, until);
  member.process.signal(SIGSTOP);
  std::erase_if(stall_ends_, [](const auto& end) { return end.wait_for(0s) == std::future_status::ready; });
  stall_ends_.push_back(std::async(std::launch::async, [this, router, until] {
    std::this_thread::sleep_until(until);
    const std::scoped_lock lock(mutex_);
    resume_if_due(router);
  }));
}

void Fleet::steal_cpu(const std::stop_token& stop) {
  for (Instant period = now(); !stop.stop_requested(); period = std::max(period + kTheftPeriod, now())) {
    std::this_thread::sleep_until(period);
    std::map<Instant, std::vector<RouterIndex>> stopped_until;
    std::unique_lock lock(mutex_);
    for (auto& [router, member] : members_) {
      const RouterState& state = state_.router(router);
      if (std::exchange(member.cores, state.cores) != state.cores)
        confine(member.process.pid(), state.cores.first, state.cores.second);
      if (state.stolen == 0) continue;
      member.process.signal(SIGSTOP);
      stopped_until[period + std::chrono::round<Duration>(kTheftPeriod * state.stolen)].push_back(router);
    }
    for (const auto& [until, routers] : stopped_until) {
      lock.unlock();
      std::this_thread::sleep_until(until);
      lock.lock();
      for (const RouterIndex router : routers) resume_if_due(router);
    }
  }
}

void Fleet::resume_if_due(RouterIndex router) {
  const Member& member = members_.at(router);
  if (state_.router(router).run == RunState::kPaused || now() < member.stalled_until) return;
  member.process.signal(SIGCONT);
}

void Fleet::look_for_death(RouterIndex router) {
  Member& member = members_.at(router);
  const Instant seen_alive = std::exchange(member.seen_alive, now());
  const auto ending = member.process.reap(ChildProcess::Wait::kNo);
  if (!ending || member.asked_endings.contains(*ending)) return;
  failures_.push_back(
      {router,
       fmt::format("router {} {}; its log ends: {}", in_quotes(scenario_.topology.routers()[router].name),
                   ending->empty() ? "exited" : *ending, last_line(file(router, ".log"))),
       seen_alive.time_since_epoch(), now().time_since_epoch()});
}

std::vector<Death> Fleet::take_failures(Instant zero) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [router, member] : members_) look_for_death(router);
  for (Death& death : failures_) {
    death.earliest -= zero.time_since_epoch();
    death.latest -= zero.time_since_epoch();
  }
  return std::exchange(failures_, {});
}

std::vector<RunningRouter> Fleet::running() const {
  const std::scoped_lock lock(mutex_);
  std::vector<RunningRouter> routers;
  for (const auto& [router, member] : members_) {
    if (member.process.pid() == 0 || state_.router(router).run != RunState::kRunning) continue;
    routers.push_back({router, member.process.pid(), file(router, ".sock")});
  }
  return routers;
}

}  // namespace plantain
