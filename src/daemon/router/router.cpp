#include "daemon/router/router.hpp"

#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <csignal>

#include "common/base/pages.hpp"
#include "common/base/spare_memory.hpp"
#include "common/base/thread_priority.hpp"
#include "core/linkstate/idle_link_monitor.hpp"
#include "core/wire/features.hpp"
#include "daemon/config/own_profile.hpp"
#include "daemon/igp/igp_agent.hpp"
#include "daemon/ports/udp_control_underlay.hpp"
#include "daemon/process/watched_step.hpp"
#include "runtime/udp/strand_sources.hpp"

namespace plantain {
namespace {

enum Source : Poller::Sources {
  kControlSocket = 1 << 0,
  kBeatSocket = 1 << 1,
  kSignals = 1 << 2,
  kInbox = 1 << 3,
  kInterfaces = 1 << 4,
  kProbeAnswers = 1 << 5,
  kVerdicts = 1 << 6,
  kStrangers = 1 << 7,
};

// A turn that begins later than this may have been held up after polling, so the poll is out of date.
constexpr Duration kLateTurn = 2ms;
// For packets that neighbours sent before they heard that this router is leaving.
constexpr Duration kLinger = 50ms;
constexpr Duration kLingerBeyondRoundTrip = 25ms;
constexpr Duration kLongestLinger = 350ms;
// Between two beats: a sixth of a stock socket buffer, which each datagram costs more than its size.
constexpr std::size_t kMuchJunk = 64 << 10;
constexpr std::size_t kSocketBytesPerDatagram = 768;
constexpr Duration kJunkMemory = 10s;
constexpr Duration kStrangersInterval = 10ms;
// Linux runs first the thread whose slice would end first. A worker's counts as about 9 ms.
constexpr Duration kSliceAheadOfWorkers = 100us;
constexpr Duration kSliceBehindWorkers = 30ms;
constexpr Duration kLatenessMemory = 2s;

DataPlaneSettings data_plane_settings(const RouterConfig& config, const CustomerSide& customers,
                                      const ControlUnderlay& control,
                                      std::shared_ptr<const StrandSources> sources) {
  const int pulse_socket = control.descriptor(Channel::kData, Origin::kNeighbor);
  DataPlaneSettings settings{.listen = config.listen,
                             .workers = config.workers,
                             .pulse_socket = can_steer() ? pulse_socket : -1,
                             .udp_gro = config.udp_gro,
                             .udp_gso = config.udp_gso,
                             .batching = config.batching,
                             .is_beside_igp = config.igp.has_value(),
                             .strand_sources = std::move(sources)};
  const AccessConfig& access = config.access;
  if (access.listen) settings.access = {*access.listen, access.peer, access.bundle, access.allow_remote};
  if (customers.device()) settings.tun = {customers.device(), access.tun_prefixes};
  return settings;
}

std::unique_ptr<ControlUnderlay> open_underlay(const RouterConfig& config, const Wiring& wiring) {
  std::unique_ptr<ControlUnderlay> underlay = std::make_unique<UdpControlUnderlay>(
      config.listen, config.access.tun.empty() && !config.igp ? 0 : kLinkMark);
  if (wiring.wrap_control) wiring.wrap_control(underlay);
  return underlay;
}

std::optional<BackgroundThread> planner_for(Mode mode) {
  if (mode == Mode::kLegacy) return std::nullopt;
  // Against a busy data worker at nice 5, nice 10 still gets a quarter of the core.
  return std::make_optional<BackgroundThread>([] { set_up_thread("planner", {.nice = 10, .batch = true}); });
}

std::chrono::microseconds wall_clock() {
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now().time_since_epoch());
}

bool counts_pairs(const ControlPlane& plane, RouterId router) {
  const Advert* first = plane.database().find({router, 0});
  return first != nullptr && (features_of(*first) & kCountsPairs) != 0;
}

// Work on a drained router or link often includes a restart, which must not bring the traffic back.
RouterSettings with_drains(RouterSettings settings, const std::set<Drain>& drains) {
  for (const Drain drain : drains) {
    bool* drained = drain_flag(settings, drain);
    if (drained == nullptr) continue;
    *drained = true;
    if (drain == Drain::kPrefixes) {
      spdlog::warn("the prefixes are still drained by an operator; `plantain undrain --prefixes` lifts that");
    } else {
      spdlog::warn("{} is still drained by an operator; `plantain undrain` lifts that",
                   drain == Drain::kRouter ? "the router" : to_string(drain));
    }
  }
  return settings;
}

}  // namespace

Router::Router(const RouterConfig& config, const Wiring& wiring, StateFolder& folder, Signals& signals)
    : signals_(signals),
      path_settings_(config.paths),
      profile_(own_profile(config).encode()),
      listen_(config.listen),
      interfaces_(config.interfaces),
      sockets_(open_underlay(config, wiring), config.router.ports),
      succession_(config, wiring.outlives_restarts),
      customers_(config, succession_),
      strand_sources_(config.igp ? std::make_shared<StrandSources>() : nullptr),
      data_(data_plane_settings(config, customers_, underlay_, strand_sources_), wiring.rewire_worker),
      pair_meter_(
          data_.pair_book(), [this](RouterId id) { return counts_pairs(plane_, id); }, randombytes_random(),
          now_),
      state_(folder),
      recorder_(config.router.id, plane_, data_, now_),
      on_event_(wiring.on_event),
      on_turn_end_(wiring.on_turn_end),
      planner_(planner_for(config.router.mode)),
      plane_(with_presumed_drains(with_drains(config.router, state_.drains())), config.paths,
             {state_.reservation_at_start(), wall_clock() + wiring.wall_clock_offset}, *this, now_) {
  poller_.watch_input(underlay_.descriptor(Channel::kControl, Origin::kNeighbor), kControlSocket);
  poller_.watch_errors(underlay_.descriptor(Channel::kBeat, Origin::kNeighbor), kBeatSocket);
  for (const Channel channel : {Channel::kControl, Channel::kBeat})
    poller_.watch_input(underlay_.descriptor(channel, Origin::kStranger), kStrangers);
  poller_.watch_input(signals_.descriptor(), kSignals);
  poller_.watch_input(inbox_->descriptor(), kInbox);
  poller_.watch_input(data_.probe_answer_descriptor(), kProbeAnswers);
  poller_.watch_input(data_.verdict_descriptor(), kVerdicts);
  customers_.watch(
      inbox_, plane_, [this] { change_settings(settings()); }, [this] { update_carrier(); },
      [this] { publish(plane_.table()); });
  sflow_.configure(config);
  keep_memory_in_reserve();
  guard_underlay();
  forget_lifted_drains();
  update_carrier();
  now_ = std::chrono::steady_clock::now();
  plane_.advance(now_);
  sockets_.flush();
  if (!config.igp) return;
  igp_ = std::make_shared<const IgpState>(config);
  igp_agent_ = std::make_unique<IgpAgent>(config, [this](const std::shared_ptr<const IgpState>& state) {
    inbox_->post([this, state] { follow_igp(state); });
  });
}

Router::~Router() = default;

void Router::run(const std::function<void()>& on_hangup) {
  choose_slice();
  ::prctl(PR_SET_TIMERSLACK, Duration(10us).count());
  try {
    while (!may_go_) take_turn(on_hangup);
  } catch (...) {
    inbox_->close();  // Or the clients' threads would wait for ever.
    throw;
  }
  leave();
}

// An idle turn makes four system calls: the wait, a read each of the pulses and the beats, and one send.
void Router::take_turn(const std::function<void()>& on_hangup) {
  const Instant next_look = stop_ ? stop_->next_look() : kNever;
  const Instant sign_of_life = igp_agent_ ? igp_agent_->next_sign_of_life() : kNever;
  const Poller::Sources ready = poller_.wait_until(
      std::min({plane_.next_wake(), underlay_.next_due(), hear_strangers_at_, next_look, sign_of_life}));
  now_ = std::chrono::steady_clock::now();
  const bool at_beat = now_ >= plane_.next_beat();
  if (at_beat) beat_lateness_.add(now_ - plane_.next_beat());
  if (now_ - plane_.next_beat() > settings().timers.beat) last_late_ = now_;
  watch_workers();
  succession_.keep(customers_.device().get(), data_.all_read_until(), now_);
  if (igp_agent_) igp_agent_->show_life(data_.overdue(now_), now_);
  if (igp_agent_ && at_beat) {
    igp_agent_->note_loads(plane_.load_report());
    igp_agent_->note_beside_0_10(std::ranges::any_of(
        plane_.routers_without(kSharesBundles),
        [this](RouterId id) { return published_routes_ && reaches(*published_routes_, id); }));
  }
  underlay_.begin_turn(now_, at_beat);
  read_datagrams(ready, at_beat);
  if (ready == 0 && now_ < std::min(plane_.next_wake(), next_look)) return sockets_.flush();
  if (ready & kSignals) handle_signals(on_hangup);
  if (ready & kInterfaces) update_carrier();
  if (ready & kProbeAnswers) prober_.take_answers();
  if (ready & kVerdicts) {
    for (const LaneStatus& verdict : data_.take_verdicts()) plane_.hear_verdict(verdict, now_);
  }
  if (ready & kInbox) inbox_->run_waiting();
  if (const std::optional<std::set<Drain>> drains = state_.advance(now_)) {
    change_settings(with_drains(settings(), *drains));
    forget_lifted_drains();
  }
  if (state_.is_unread() && last_drained_ != plane_.ports_last_drained()) {
    last_drained_ = plane_.ports_last_drained();
    change_settings(settings());
  }
  plane_.advance(now_);
  data_.note_digest(plane_.database_digest());
  sockets_.flush();
  if (on_turn_end_) on_turn_end_();
  recorder_.end_turn(now_);
  if (pair_meter_.is_due(now_)) data_.send_pair_notes(pair_meter_.tick(now_, time_of_day(now_)));
  choose_slice();
  watchdog_.feed(data_.overdue(now_), now_);
  standby_.look(plane_, now_);
  policy_log_.look(plane_, standby_, now_);
  if (convergence_.is_unsettled()) convergence_.end_turn(plane_.is_idle(), now_);
  if (stop_ && now_ >= next_look) may_go_ |= stop_->may_go(plane_, data_.counters().forwarding, now_);
}

// Rule L9. If this thread is late too, the whole host may have stood still, and the workers get a beat to
// show it.
void Router::watch_workers() {
  const Duration beat = settings().timers.beat;
  const Duration overdue = data_.overdue(now_);
  overdue_since_ = overdue > 0ns ? std::min(overdue_since_, now_) : kNever;
  const bool counts = now_ < plane_.next_beat() + beat || overdue_since_ <= now_ - beat;
  // Twice, since the far end may be as late, and this one later still before the next look.
  const Duration late = 2 * std::max(data_.recent_lateness(), counts ? overdue : 0ns);
  workers_lateness_ = std::max(late - SilenceLimits{}.suspect, Duration{});
}

void Router::note_self_drain(bool is_on) {
  if (is_on) return spdlog::warn("this router gets too little CPU, so it keeps transit traffic away");
  spdlog::info("this router has CPU again, and takes transit traffic back");
}

// Nobody waits for a stub's news, so on a shared host it lets other routers' workers go first. Its share of a
// core stays the same, and unlike a nice value a slice can be taken back without privileges.
void Router::choose_slice() {
  const bool gives_way = plane_.is_stub() && now_ >= last_late_ + kLatenessMemory && workers_lateness_ == 0ns;
  const Duration slice = gives_way ? kSliceBehindWorkers : kSliceAheadOfWorkers;
  if (std::exchange(slice_, slice) != slice) set_up_thread("plantaind", {.slice = slice});
}

void Router::read_datagrams(Poller::Sources ready, bool at_beat) {
  const auto receive = [this](const ReceivedMessage& message) {
    plane_.receive(message.bytes, message.sender, now_, message.destination);
  };
  if ((ready & kControlSocket) || (at_beat && now_ - plane_.next_beat() > kLateTurn)) {
    sockets_.read_messages(Channel::kControl, Origin::kNeighbor, receive);
  }
  if (now_ >= plane_.next_look() || (at_beat && sockets_.has_roaming_neighbor())) read_pulses();
  if (at_beat || (ready & kBeatSocket)) read_beats(at_beat);
  if (ready & kStrangers) {
    for (const Channel channel : {Channel::kControl, Channel::kBeat})
      sockets_.read_messages(channel, Origin::kStranger, receive);
  }
  pace_strangers(ready & kStrangers);
}

// The kernel stamps them by the wall clock. One from the future shows that the clock was set, and counts as
// old.
void Router::read_pulses() {
  const Duration now = time_of_day(now_);
  sockets_.read_messages(Channel::kData, Origin::kNeighbor, [&](const ReceivedMessage& message) {
    const Duration waited = now - message.arrival;
    plane_.receive_pulse(message.bytes, message.sender, now_ - (waited < -kPulseInterval ? -waited : waited),
                         now_);
  });
  plane_.look_for_pulses(now_);
}

Duration Router::time_of_day(Instant at) const {
  return std::chrono::system_clock::now().time_since_epoch() - (std::chrono::steady_clock::now() - at);
}

// Strangers get one short read every so often, so that a flood of theirs takes little of this thread's time.
void Router::pace_strangers(bool were_read) {
  if (!were_read && now_ < hear_strangers_at_) return;
  hear_strangers_at_ = were_read ? now_ + kStrangersInterval : kNever;
  for (const Channel channel : {Channel::kControl, Channel::kBeat})
    poller_.wake_on_input(underlay_.descriptor(channel, Origin::kStranger), kStrangers, !were_read);
}

// Beats can wait for the next beat, but junk that waited with them would fill the socket and shut them out.
void Router::read_beats(bool at_beat) {
  sockets_.read_messages(Channel::kBeat, Origin::kNeighbor, [this](const ReceivedMessage& message) {
    refused_ = false;
    plane_.receive(message.bytes, message.sender, now_, message.destination);
    if (refused_) junk_bytes_ += message.bytes.size() + kSocketBytesPerDatagram;
  });
  if (!at_beat) return;
  if (std::exchange(junk_bytes_, 0) >= kMuchJunk) junk_until_ = now_ + kJunkMemory;
  if (const bool junk = now_ < junk_until_; std::exchange(wakes_for_beats_, junk) != junk) {
    poller_.wake_on_input(underlay_.descriptor(Channel::kBeat, Origin::kNeighbor), kBeatSocket, junk);
  }
}

void Router::handle_signals(const std::function<void()>& on_hangup) {
  while (const std::optional<int> signal = signals_.take()) {
    if (signal == SIGHUP) {
      on_hangup();
    } else if (signal == SIGUSR1) {
      update_carrier();
    } else {
      if (signal == SIGINT) customers_.leave();
      begin_stopping();
    }
  }
}

void Router::update_carrier() {
  if (!carrier_monitor_ && !interfaces_.empty()) {
    poller_.watch_input(carrier_monitor_.emplace().descriptor(), kInterfaces);
  }
  if (carrier_monitor_) carrier_monitor_->discard_notices();
  if (interfaces_.look_up()) change_settings(settings());
  for (const PortSettings& port : settings().ports) {
    const std::string* interface = interfaces_.name_of(port.number);
    const bool real = interface == nullptr || carrier_monitor_->has_carrier(*interface);
    plane_.set_carrier(port.number,
                       real && underlay_.has_carrier(port.number) && !customers_.swallows(port.number), now_);
  }
}

void Router::guard_underlay() {
  std::vector<Endpoint> routers{listen_};
  for (const PortSettings& port : settings().ports) {
    if (!port.roams) routers.push_back(port.neighbor_address);
    if (port.outlet.address) routers.push_back({*port.outlet.address, listen_.port});
  }
  data_.guard_underlay(routers, settings().keys);
  // Beside an IGP nothing that the host sends unbidden leads into the device, and there are hundreds of
  // ports.
  if (!igp_) customers_.watch_links(settings().ports);
}

void Router::begin_stopping() {
  if (stop_) {
    spdlog::info("told again to stop, so not waiting for the drain");
    may_go_ = true;
    return;
  }
  spdlog::info("draining before stopping");
  plane_.announce_stop(stop_.emplace(settings().timers, now_).longest_wait());
  publish(plane_.table());
  change_settings(settings());
}

void Router::leave() {
  inbox_->close();
  prober_.give_up();
  data_.leave_device_unread();
  const Duration round_trip = settling_time() - settings().timers.settling();
  plane_.leave(now_);  // With no advance(), so that forwarding keeps its sessions while it lingers.
  sockets_.flush();
  const Instant end = now_ + std::clamp(round_trip + kLingerBeyondRoundTrip, kLinger, kLongestLinger);
  while (underlay_.next_due() < end) {
    std::this_thread::sleep_until(underlay_.next_due());
    now_ = std::chrono::steady_clock::now();
    underlay_.begin_turn(now_, true);
    sockets_.flush();
  }
  std::this_thread::sleep_until(end);
}

void Router::change_settings(RouterSettings settings) {
  settings.drained |= stop_.has_value();
  settings.prefixes_drained |= stop_.has_value();
  settings.prefixes = igp_ ? igp_->without_moved(customers_.prefixes()) : customers_.prefixes();
  interfaces_.fill_in(settings.ports);
  plane_.reconfigure(with_presumed_drains(std::move(settings)), path_settings_, now_);
  sockets_.set_ports(plane_.settings().ports);  // Only now, since a removed port says goodbye.
  guard_underlay();
}

// A drained router is still the last resort, so one that was not drained loses no packet by this.
RouterSettings Router::with_presumed_drains(RouterSettings settings) {
  unpresumed_ = state_.is_unread() ? std::optional(settings) : std::nullopt;
  settings.drained |= state_.is_unknown(Drain::kRouter);
  settings.prefixes_drained |= state_.is_unknown(Drain::kPrefixes);
  for (PortSettings& port : settings.ports)
    port.drained |=
        state_.is_unknown(drain_of(port.number)) && std::ranges::count(last_drained_, port.number) != 0;
  return settings;
}

Duration Router::settling_time() const {
  std::uint64_t longest = 0;
  for (const PortSettings& port : settings().ports)
    longest = std::max(longest, link_stats(port.number).gauges(LinkGauge::kRoundTripMicroseconds));
  return settings().timers.settling() + std::chrono::microseconds(longest);
}

void Router::reconfigure(RouterConfig config) {
  profile_ = own_profile(config).encode();
  if (igp_agent_) {
    igp_agent_->reconfigure(config);
    config.router.ports = igp_->port_settings();
    config.interfaces = igp_->interfaces();
  }
  sflow_.configure(config);
  path_settings_ = config.paths;
  customers_.reconfigure(config);
  publish(plane_.table());
  interfaces_.set_names(config.interfaces);
  interfaces_.look_up();
  change_settings(std::move(config.router));
  forget_lifted_drains();
  update_carrier();
}

void Router::set_trial_end(Instant end) {
  trial_end_ = end;
  forget_lifted_drains();
}

void Router::follow_igp(std::shared_ptr<const IgpState> state) {
  const bool has_same_prefixes = igp_->moved == state->moved;
  igp_ = std::move(state);
  igp_->set_sources(*strand_sources_);
  customers_.avoid(igp_->is_detour);
  interfaces_.set_names(igp_->interfaces());
  interfaces_.look_up();
  RouterSettings next = settings();
  next.ports = igp_->port_settings();
  interfaces_.fill_in(next.ports);
  if (next.ports == settings().ports && has_same_prefixes) return;
  change_settings(std::move(next));
  update_carrier();
}

void Router::forget_lifted_drains() {
  if (trial_end_ != kNever) return;
  RouterSettings running = settings();
  for (const Drain drain : state_.drains()) {
    const bool* drained = drain_flag(running, drain);
    if (drained == nullptr || !*drained) state_.store_drain(drain, false);
  }
}

HealthSnapshot Router::health() {
  plane_.advance(now_);  // `idle` must take in what this turn has read.
  return {
      .taken = now_,
      .uptime = now_ - started_,
      .name = settings().name,
      .drained = plane_.settings().drained,
      .idle = plane_.is_idle() && !customers_.leaves_routes_out() && !customers_.kernel_status().is_behind,
      .leaves_routes_out = customers_.leaves_routes_out(),
      .duplicate_id = plane_.has_duplicate_id(now_),
      .trial_end = trial_end_,
      .has_undone_reload = recorder_.last_noted() == RouterNews::Kind::kReloadUndone,
      .database_digest = plane_.database_digest(),
      .routers = plane_.installed_graph().shape->node_count(),
      .ports = plane_.ports(),
      .neighbor_names = recorder_.neighbor_names(),
      .prices = plane_.load_report(),
      .standby = standby_.status(plane_),
      .old_routers = plane_.routers_without(kBaseFeatures),
      .classes = settings().classes,
      .missing_interfaces = interfaces_.missing(),
      .table = plane_.table(),
      .kernel = customers_.kernel_status(),
      .events = recorder_.counts(),
      .convergence = convergence_,
      .beat_lateness = beat_lateness_,
      .data = data_.counters(),
      .socket_drops = sockets_.drops(),
      .send_failures = underlay_.send_failures(),
      .state_failures = state_.failures(),
      .control_cpu = cpu_time(CLOCK_THREAD_CPUTIME_ID),
      .planner_cpu = planner_cpu_,
      .process_cpu = cpu_time(CLOCK_PROCESS_CPUTIME_ID)};
}

TopologySnapshot Router::topology(const WantedPrefixes& wanted) const {
  TopologySnapshot snapshot{.graph = plane_.installed_graph(),
                            .tree = plane_.route_tree(),
                            .table = customers_.with_policy(*plane_.table()),
                            .classes = settings().classes};
  snapshot.igp = igp_;
  plane_.for_each_advert([&](const Advert& advert) { snapshot.take_in(advert, wanted); });
  return snapshot;
}

void Router::send(PortNumber port, Channel channel, ByteView datagram) {
  sockets_.send(port, channel, datagram);
}

void Router::fill_random(MutableByteView bytes) { randombytes_buf(bytes.data(), bytes.size()); }

bool Router::has_room_for_prefixes(std::size_t bytes) {
  keep_memory_in_reserve();
  if (has_memory_to_spare(bytes)) return true;
  if (now_ >= next_word_of_no_room_) {
    spdlog::error(
        "no memory for more of the network's prefixes; packets that might be for those that are "
        "missing are dropped, and neighbours that hear of them only from here are cut off");
    next_word_of_no_room_ = now_ + 1min;
  }
  return false;
}

void Router::reserve_sequence(Sequence limit) { state_.store_reservation(limit); }

void Router::report(const LinkStateEvent& event) {
  // A tunnel's two ports do not come and go at the same moment, which is nobody's mistake.
  if (const auto* refusal = std::get_if<DatagramRejected>(&event);
      refusal != nullptr && refusal->reason == Rejection::kUnknownSender && igp_ &&
      igp_->has_tunnel_to(refusal->sender.address))
    return report(DatagramRejected{Rejection::kStaleSession, refusal->sender, refusal->wire_version});
  const auto* stored = std::get_if<AdvertStored>(&event);
  if (stored != nullptr && stored->key.part != kLoadPart) convergence_.heard_change(now_);
  refused_ |= std::holds_alternative<DatagramRejected>(event);
  if (on_event_) on_event_(event);
  recorder_.record(event, now_);
}

void Router::publish(std::shared_ptr<const ForwardingTable> table) {
  const bool new_routes = std::exchange(published_routes_, table->routes) != table->routes;
  data_.publish(customers_.with_policy(*table));
  customers_.tell_host(*table, igp_ && stop_);
  if (igp_agent_ && new_routes) igp_agent_->note_routes(table->routes);
  recorder_.note_table(*table);
  if (new_routes && table->routes) pair_meter_.note_routes(table->routes, now_);
  if (new_routes) convergence_.published_routes(now_, std::chrono::steady_clock::now());
}

void Router::start_job(std::unique_ptr<PlanJob> job) {
  // std::function must be able to copy what it holds.
  planner_->post([this, inbox = inbox_, held = std::make_shared<std::unique_ptr<PlanJob>>(std::move(job))] {
    const WatchedStep watched;
    (*held)->run();
    inbox->post([this, held, cpu = cpu_time(CLOCK_THREAD_CPUTIME_ID)] {
      planner_cpu_ = cpu;
      plane_.finish_job(std::move(*held));
    });
  });
}

}  // namespace plantain
