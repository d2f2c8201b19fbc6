#include "lab/sim/network.hpp"

#include <algorithm>

#include "common/base/parallel.hpp"
#include "lab/sim/draws.hpp"
#include "lab/traffic/default_load.hpp"

namespace plantain::sim {
namespace {

constexpr std::chrono::seconds kWallClockAtStart{1'800'000'000};
constexpr Duration kLongestHang = 300ms;
// Longer than any hang, so that every running router has taken one step before the next.
constexpr Duration kKeyStep = 1s;
// No longer than a real thread may take to wake.
using Ticks = std::chrono::duration<std::int64_t, std::ratio<1, 10'000>>;
constexpr std::size_t kTurnsWorthAThread = 4;

SharedKey nth_key(unsigned n) {
  const auto byte = static_cast<std::uint8_t>(n % 255 + 1);
  SharedKey key{.id = KeyId{byte}};
  key.secret.fill(byte);
  return key;
}

// A roll takes three steps: accept the new key, sign with it, forget the old one.
std::vector<SharedKey> keys_after(unsigned steps) {
  const SharedKey old_key = nth_key(steps / 3);
  const SharedKey new_key = nth_key(steps / 3 + 1);
  if (steps % 3 == 0) return {old_key};
  return steps % 3 == 1 ? std::vector{old_key, new_key} : std::vector{new_key, old_key};
}

void encrypt_some_ports(RouterSettings& settings, unsigned steps) {
  settings.timers.rekey = 2s;
  for (PortSettings& port : settings.ports) {
    const unsigned place = 7U * raw(settings.id) + raw(port.number);
    port.encrypt = place % 3 == 0 || (place % 3 == 1 && (place + steps) / 4 % 2 == 0);
  }
}

}  // namespace

Network::Network(const Scenario& scenario, const Hosts& hosts, std::ostream* log, Additions additions)
    : scenario_(scenario),
      configure_(std::move(additions.configure)),
      random_(random_for(scenario.seed, Stage::kRun)),
      state_(scenario, full_load_scale(scenario)),
      fabric_(scenario.topology, state_, hosts, random_),
      customers_(scenario, fabric_, std::move(additions.receive)),
      diary_(scenario.topology, log),
      surroundings_{fabric_,
                    customers_,
                    nonces_,
                    originals_,
                    hops_off_default_routes_,
                    troubled_ports_,
                    diary_,
                    [this](RouterIndex router) { return settings_of(router); },
                    scenario.trail_rule,
                    std::move(additions.read_data)},
      has_ticks_(scenario.modes.size() >= hosts.least_routers_for_ticks),
      threads_(hosts.threads != 0 ? hosts.threads : usable_cores()) {
  if (log != nullptr) threads_ = 1;
  std::vector<AdvertTracing> tracing(scenario.modes.size(), scenario.modes.size() <= kMostRoutersFullyTraced
                                                                ? AdvertTracing::kStored
                                                                : AdvertTracing::kNone);
  for (const Event& event : scenario.events) {
    if (event.kind != EventKind::kRestart) continue;
    tracing[*event.router] = AdvertTracing::kStored;
    for (const LinkIndex link : scenario.topology.links_of(*event.router)) {
      tracing[scenario.topology.links()[link].other(*event.router)] = AdvertTracing::kStored;
    }
  }
  for (LinkIndex link = 0; link < scenario.topology.links().size(); ++link) {
    for (const unsigned side : {0U, 1U}) link_meter_.watch(link, side, fabric_.link({link, side}));
  }
  routers_.reserve(tracing.size());
  for (RouterIndex router = 0; router < tracing.size(); ++router) {
    routers_.push_back({.storage = {.visits = VisitWriter({}, router_id(router))}});
    start(router, tracing[router]);
  }
}

RouterSettings Network::settings_of(RouterIndex router) const {
  RouterSettings settings = state_.settings(router, address_of);
  settings.keys = keys_after(fabric_.hosts().roll_keys ? key_steps_ : 0);
  if (fabric_.hosts().encrypt) encrypt_some_ports(settings, key_steps_);
  if (configure_) configure_(settings);
  return settings;
}

void Network::run_until(Instant end) {
  for (;;) {
    Turn turn = fabric_.next_turn();
    if (has_ticks_ && turn.at != kNever) turn.at = std::chrono::ceil<Ticks>(turn.at);
    const Instant next = std::min({end, turn.at, customers_.next_send(), next_key_step_, next_link_reading_});
    fabric_.advance_to(next);
    if (next == end) return;
    if (next == turn.at) {
      has_ticks_ ? take_due_turns() : take_turn(turn);
    } else if (next == next_key_step_) {
      roll_keys();
    } else if (next == next_link_reading_) {
      read_links();
    } else {
      customers_.send_next();
    }
  }
}

void Network::take_turn(const Turn& turn) {
  Process& process = *routers_[turn.router].process;
  process.run(turn.thread);
  control_wake_ups_ += turn.thread == Thread::kControl;
  if (process.has_exited()) kill(turn.router);
}

void Network::take_due_turns() {
  const std::vector<Turn> turns = fabric_.take_due_turns();
  std::vector<std::pair<std::span<const Turn>, Lane>> lanes;  // One for each router.
  for (auto first = turns.begin(); first != turns.end();) {
    const auto end = std::ranges::upper_bound(first, turns.end(), first->router, {}, &Turn::router);
    lanes.emplace_back(std::span(std::exchange(first, end), end), Lane{Random(random_.next())});
  }
  in_parallel(std::min<std::size_t>(threads_, lanes.size() / kTurnsWorthAThread), lanes.size(),
              [&](unsigned /*worker*/, std::size_t index) {
                auto& [own_turns, lane] = lanes[index];
                Lane::current = &lane;
                for (const Turn& turn : own_turns) routers_[turn.router].process->run(turn.thread);
                Lane::current = nullptr;
                lane.batch.clear();
              });
  for (const auto& [own_turns, lane] : lanes) {
    for (const std::function<void()>& effect : lane.effects) effect();
    const RouterIndex router = own_turns.front().router;
    if (routers_[router].process->has_exited()) kill(router);
  }
  control_wake_ups_ += std::ranges::count(turns, Thread::kControl, &Turn::thread);
}

void Network::start_traffic() {
  zero_ = now();
  for (Router& router : routers_) router.reserved_at_zero = router.storage.reserved;
  customers_.start(zero_);
  diary_.start(zero_);
  read_links();
  if (fabric_.hosts().roll_keys || fabric_.hosts().encrypt) next_key_step_ = zero_ + fabric_.draw(kKeyStep);
}

void Network::read_links() {
  link_meter_.read(now(), zero_);
  next_link_reading_ = zero_ + link_meter_.next_reading();
}

void Network::roll_keys() {
  ++key_steps_;
  next_key_step_ += kKeyStep;
  for (RouterIndex router = 0; router < routers_.size(); ++router) signal(router, &Process::signal_reload);
}

void Network::play(const Event& event) {
  diary_.note(now(), event);
  const RunState before = event.router ? state_.router(*event.router).run : RunState{};
  const Effects effects = state_.apply(event);
  for (const LinkIndex link : effects.links) {
    fabric_.update(link);
    signal(scenario_.topology.links()[link].a, &Process::signal_carrier);
    signal(scenario_.topology.links()[link].b, &Process::signal_carrier);
  }
  for (const LinkEnd end : effects.stalled) fabric_.link(end).stall(event.stall_from(now()), now());
  for (const RouterIndex router : effects.reconfigured) signal(router, &Process::signal_reload);
  if (event.router) act_on(*event.router, event, before);

  // A hang is excused by the change that it comes with, and a stall is none.
  if (is_change(event.kind) && random_.chance(fabric_.hosts().hang_share)) {
    const RouterIndex router = random_.below(routers_.size());
    fabric_.hold(router, Thread::kControl, now() + any_scale_between(random_, kLongestStall, kLongestHang));
  }
}

void Network::act_on(RouterIndex router, const Event& event, RunState before) {
  Storage& storage = routers_[router].storage;
  switch (event.kind) {
    case EventKind::kCrash:
      return kill(router);
    case EventKind::kStop:
      if (before == RunState::kPaused) fabric_.release(router);
      return signal(router, &Process::signal_stop);
    case EventKind::kRestart:
      kill(router);
      if (event.disk == Disk::kEmpty) storage.reserved = {};
      if (event.disk == Disk::kOld) storage.reserved = routers_[router].reserved_at_zero;
      return start(router, AdvertTracing::kStoredAndSent);
    case EventKind::kPause:
      if (before == RunState::kRunning) freeze(router);
      return;
    case EventKind::kStall:
      return freeze(router, now() + event.stall);
    case EventKind::kResume:
      if (before == RunState::kPaused) fabric_.release(router);
      return;
    default:
      return;
  }
}

void Network::start(RouterIndex router, AdvertTracing tracing) {
  Storage& storage = routers_[router].storage;
  storage.control_logs.emplace_back(std::filesystem::path{}, router_id(router), tracing, now());
  const auto wall_clock = kWallClockAtStart + state_.router(router).clock_offset +
                          std::chrono::duration_cast<std::chrono::microseconds>(now().time_since_epoch());
  routers_[router].process = std::make_unique<Process>(router, surroundings_, storage, wall_clock);
  fabric_.open_sockets(router);
  const Instant booted = now() + fabric_.draw(fabric_.hosts().boot);
  for (const Thread thread : {Thread::kControl, Thread::kData}) fabric_.sleep(router, thread, booted, booted);
}

void Network::kill(RouterIndex router) {
  freeze(router);
  fabric_.close_sockets(router);
  routers_[router].process.reset();
}

void Network::freeze(RouterIndex router, Instant until) {
  for (const Thread thread : {Thread::kControl, Thread::kData}) fabric_.hold(router, thread, until);
}

void Network::signal(RouterIndex router, void (Process::*which)()) {
  if (Process* process = routers_[router].process.get()) (process->*which)();
}

const ControlPlane* Network::control_of(RouterIndex router) const {
  return state_.router(router).run == RunState::kRunning ? &routers_[router].process->control() : nullptr;
}

HostRun Network::records() {
  HostRun host{.zero = zero_, .stats = HostStats{.damaged_packets = customers_.damaged()}};
  read_links();
  host.logs.push_back(link_meter_.view());
  for (const LogView& log : customers_.finish_logs()) host.logs.push_back(log);
  for (RouterIndex router = 0; router < routers_.size(); ++router) {
    host.routers.push_back(router);
    host.logs.push_back(routers_[router].storage.visits.view());
    for (const ControlWriter& log : routers_[router].storage.control_logs) host.logs.push_back(log.view());
  }
  return host;
}

}  // namespace plantain::sim
