#include "lab/runner/standing_lab.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <numeric>

#include "common/input/input_error.hpp"
#include "common/input/json.hpp"
#include "common/input/text_file.hpp"
#include "daemon/admin/client.hpp"
#include "daemon/api/control_socket.hpp"
#include "daemon/process/inbox.hpp"
#include "lab/check/run_folder.hpp"
#include "lab/runner/cold_start.hpp"
#include "lab/runner/customer_host.hpp"
#include "lab/runner/router_folder.hpp"
#include "lab/scenario/event_reader.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kSocket = "lab.keeper";
constexpr const char* kLock = "lab.lock";
constexpr const char* kLog = "lab.output";
constexpr const char* kSummary = "lab.json";
constexpr Duration kRouterStart = 5s;
constexpr Duration kLongestLeaving = 60s;

// The keeper holds it for as long as it lives.
FileDescriptor open_lock(const fs::path& folder) {
  const fs::path file = folder / kLock;
  return FileDescriptor(
      checked(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "cannot open " + file.string()));
}

// A keeper that was killed leaves its namespaces behind.
void clear_remains(const fs::path& folder) {
  if (!fs::exists(folder / kSummary)) return;
  const json summary = parse_json(read_text_file(folder / kSummary, 64 * kMebibyte));
  if (!summary.contains("pid") || !summary.contains("hosts")) refuse_replacing(folder / kSummary);
  for (const json& host : summary.at("hosts")) remove_namespace(host.at("namespace"), folder / kLog);
  fs::remove(folder / kSummary);
}

// The summary may be stale, or from another namespace of process ids, so that process must have the lock
// open.
void ask_keeper_by_signal(const fs::path& folder) {
  try {
    const int keeper = parse_json(read_text_file(folder / kSummary, 64 * kMebibyte)).at("pid");
    for (const fs::path& opened : fs::directory_iterator(fmt::format("/proc/{}/fd", keeper))) {
      std::error_code closed;
      if (keeper != getpid() && fs::equivalent(opened, folder / kLock, closed)) kill(keeper, SIGTERM);
    }
  } catch (const std::exception&) {
    // It has not written its summary yet, or has gone. The lock tells which.
  }
}

bool delivers(const fs::path& socket) {
  try {
    return ask_router(socket, {{"command", "status"}}).at("prefixes_withheld") == false;
  } catch (const RouterUnreachable&) {
    return false;
  }
}

class Keeper {
 public:
  Keeper(const Scenario& scenario, const std::vector<RouterIndex>& hosts, const fs::path& folder)
      : scenario_(scenario),
        folder_(fs::absolute(folder)),
        placement_(scenario, {}, 0),
        fleet_(scenario, placement_,
               {folder_, {random_key(KeyId{1})}, [this](RouterIndex router, bool, RouterConfig& config) {
                  if (hosts_.contains(router)) config.access.tun = device_of(router);
                }}) {
    for (const RouterIndex router : hosts) {
      hosts_.try_emplace(router, fmt::format("plantain{}-{}", getpid(), file_stem(scenario.topology, router)),
                         router, folder_ / kLog);
    }
    write_summary();
    fleet_.start(Fleet::Start::kFirst, interruption_);
    await_convergence(fleet_, scenario.topology, interruption_, now() + kLongestColdStart).require();
    fleet_.remember_disks();
    for (const auto& [router, host] : hosts_) attach(router);
    await_convergence(fleet_, scenario.topology, interruption_, now() + kLongestColdStart).require();
  }
  Keeper(const Keeper&) = delete;
  ~Keeper() {
    std::error_code ignored;
    fs::remove(folder_ / kSummary, ignored);
  }

  void print_directions() const {
    const std::string folder = printable(folder_.string());
    fmt::print("{} routers are up. Their configs, logs and {} are in {}\n", scenario_.modes.size(), kSummary,
               folder);
    for (const auto& [router, host] : hosts_) {
      fmt::print("Host at {}: {} and {}, in `ip netns exec {}`\n",
                 in_quotes(scenario_.topology.routers()[router].name), to_string(host.address(IpFamily::kV4)),
                 to_string(host.address(IpFamily::kV6)), host.name());
    }
  }

  // Calls `on_listening` once requests are taken.
  void serve(const std::function<void()>& on_listening) {
    Inbox inbox;
    const ControlSocket socket(folder_ / kSocket, [&](const json& request, std::uint64_t /*number*/) {
      return inbox.call([&] { return answer(request); });
    });
    on_listening();
    try {
      while (!stopping_) {
        if (interruption_.sleep_until(now() + 1s, inbox.descriptor())) inbox.run_waiting();
        for (const Death& death : fleet_.take_failures()) fmt::print(stderr, "{}\n", death.how);
      }
    } catch (const Interrupted&) {
      stopping_ = true;
    }
    inbox.close();
  }

 private:
  static std::string device_of(RouterIndex router) {
    return fmt::format("pl{:x}-{}", getpid(), raw(router_id(router)));
  }

  json answer(const json& request) {
    if (request.at("command") == "down") {
      stopping_ = true;
    } else {
      const std::string entry =
          fmt::format("event = {{ at = 0, {} }}", request.at("event").get<std::string>());
      const TomlValue value = parse_toml(entry, "event").table({"event"}).required("event");
      for (const Event& event : read_events(value, scenario_.topology)) play(event);
    }
    return true;
  }

  void play(const Event& event) {
    if (event.kind == EventKind::kOverload) throw InputError("this lab has no traffic of its own to raise");
    fleet_.play(event);
    repeat_as_command(event);
    if (event.router && (event.kind == EventKind::kRestart || event.kind == EventKind::kResume))
      send_untold(*event.router);
    if (event.kind != EventKind::kRestart || !event.router || !hosts_.contains(*event.router)) return;
    attach(*event.router);
  }

  // A reload acts only on what has changed in the file, and an operator's command may have changed the
  // router.
  void repeat_as_command(const Event& event) {
    if (event.kind != EventKind::kDrain && event.kind != EventKind::kUndrain &&
        event.kind != EventKind::kCost)
      return;
    const json command = {{"command", to_string(event.kind)}};
    if (event.router) tell(*event.router, command);
    if (!event.link) return;
    for (const LinkEnd end : {*event.link, event.link->far()}) {
      json of_port = command;
      of_port["port"] = raw(port_at(scenario_.topology, end));
      if (event.kind == EventKind::kCost) of_port["cost"] = fleet_.state().link(end.link).cost[end.side];
      tell(router_at(scenario_.topology, end), of_port);
      if (event.one_way) return;
    }
  }

  void tell(RouterIndex router, const json& command) {
    untold_[router].push_back(command);
    send_untold(router);
  }

  // Commands wait for a router that is away, since a drain that it has stored outlasts its restart.
  void send_untold(RouterIndex router) {
    if (fleet_.state().router(router).run != RunState::kRunning) return;
    std::deque<json>& commands = untold_[router];
    for (const Instant end = now() + kRouterStart; !commands.empty();) {
      try {
        ask_router(fleet_.file(router, ".sock"), commands.front());
        commands.pop_front();
      } catch (const RouterUnreachable&) {
        if (now() >= end) return;
        interruption_.sleep_until(now() + 10ms);
      } catch (const std::exception&) {
        commands.pop_front();
        throw;
      }
    }
  }

  // A router has set its device up by the time that it answers, and the move takes it down for a moment.
  void attach(RouterIndex router) {
    await_delivery(router);
    hosts_.at(router).attach(device_of(router));
    await_delivery(router);
  }

  void await_delivery(RouterIndex router) {
    for (const Instant end = now() + kRouterStart; now() < end && !delivers(fleet_.file(router, ".sock"));) {
      interruption_.sleep_until(now() + 10ms);
    }
  }

  void write_summary() const {
    json summary = {{"version", 1}, {"pid", getpid()}, {"hosts", json::object()}};
    for (const RouterIndex router : placement_.local_routers()) {
      summary["routers"][scenario_.topology.routers()[router].name] = {
          {"config", fleet_.file(router, ".toml")},
          {"socket", fleet_.file(router, ".sock")},
          {"listen", to_string(placement_.listen(router))},
          {"access", to_string(placement_.access(router))},
          {"delivers_to", to_string(placement_.sink(router))}};
    }
    for (const auto& [router, host] : hosts_) {
      summary["hosts"][scenario_.topology.routers()[router].name] = {
          {"namespace", host.name()},
          {"ipv4", to_string(host.address(IpFamily::kV4))},
          {"ipv6", to_string(host.address(IpFamily::kV6))}};
    }
    write_text_file(folder_ / kSummary, summary.dump(1, ' ', false, json::error_handler_t::replace) + '\n');
  }

  const Scenario& scenario_;
  fs::path folder_;
  Interruption interruption_;
  Placement placement_;
  std::map<RouterIndex, CustomerHost> hosts_;
  Fleet fleet_;
  std::map<RouterIndex, std::deque<json>> untold_;
  bool stopping_ = false;
};

void detach_output(const fs::path& log) {
  std::fflush(stdout);
  const FileDescriptor output(
      checked(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644), "cannot write " + log.string()));
  const FileDescriptor input(checked(open("/dev/null", O_RDONLY), "cannot open /dev/null"));
  dup2(input.get(), STDIN_FILENO);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
}

// Until it is ready, the keeper ends with the command that started it.
[[noreturn]] void keep(const Scenario& scenario, const std::vector<RouterIndex>& hosts,
                       const fs::path& folder, int ready) {
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  setsid();
  try {
    Keeper keeper(scenario, hosts, folder);
    keeper.print_directions();
    keeper.serve([&] {
      detach_output(folder / kLog);
      prctl(PR_SET_PDEATHSIG, 0);
      checked(write(ready, "", 1), "cannot report to the command");
    });
  } catch (const std::exception& error) {
    fmt::print(stderr, "plantain: {}\n", error.what());
  }
  _exit(0);
}

}  // namespace

bool bring_lab_up(const Scenario& scenario, const std::vector<RouterIndex>& hosts, const fs::path& folder) {
  std::vector<RouterIndex> routers(scenario.modes.size());
  std::iota(routers.begin(), routers.end(), 0);
  refuse_foreign_files(folder, scenario.topology, routers);
  fs::create_directories(folder);
  const FileDescriptor lock = open_lock(folder);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) throw InputError(folder, "a lab is already up here");
  clear_remains(folder);

  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  const FileDescriptor readiness(ends[0]);
  FileDescriptor keepers_end(ends[1]);
  if (checked(fork(), "cannot start a process") == 0) keep(scenario, hosts, folder, keepers_end.get());
  keepers_end = {};
  char sign = 0;
  return read(readiness.get(), &sign, 1) == 1;
}

void play_in_lab(const fs::path& folder, const std::string& event) {
  if (!fs::exists(folder / kSocket)) throw InputError(folder, "no lab is up here");
  ask_router(folder / kSocket, {{"command", "event"}, {"event", event}});
}

void take_lab_down(const fs::path& folder) {
  if (!fs::exists(folder / kLock)) throw InputError(folder, "no lab has been up here");
  const FileDescriptor lock = open_lock(folder);
  const Instant give_up = now() + kLongestLeaving;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (now() > give_up)
      throw InputError(folder, fmt::format("the lab does not stop; its process is in {}", kSummary));
    try {
      ask_router(folder / kSocket, {{"command", "down"}});
    } catch (const std::runtime_error&) {
      // The keeper is still starting, or already leaving, or its socket was deleted.
      ask_keeper_by_signal(folder);
    }
    std::this_thread::sleep_for(20ms);
  }
  clear_remains(folder);
}

}  // namespace plantain
