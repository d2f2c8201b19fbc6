#include "lab/sim/process.hpp"

#include <utility>

#include "core/wire/accusations.hpp"
#include "core/wire/control_message.hpp"
#include "lab/daemon/stock_routing.hpp"
#include "lab/sim/draws.hpp"
#include "lab/trace/visit_trace.hpp"

namespace plantain::sim {
namespace {

constexpr Duration kLateJob = 300ms;
// So short a wait in a socket counts as none (journal/overdue-answers.md).
constexpr Duration kIdleHostsWake = 20us;
// A little later, it would not fit in nanoseconds.
constexpr std::chrono::microseconds kLatestTimeOfDay = 9'000'000'000s;

// The link seems so fast that the simulated packets add nothing to its load, and none is lost for want of
// room.
LinkStats crowded_by_others(LinkStats stats, double load, Duration age) {
  constexpr std::uint64_t kBytesPerSecond = 10'000'000'000;
  stats.gauges[LinkGauge::kLearntBytesPerSecond].set(kBytesPerSecond);
  stats.events[LinkEvent::kBytesSent].add(
      static_cast<std::uint64_t>(load * kBytesPerSecond * to_seconds(age)));
  return stats;
}

}  // namespace

Process::Process(RouterIndex router, const Surroundings& surroundings, Storage& storage,
                 std::chrono::microseconds wall_clock)
    : router_(router),
      surroundings_(surroundings),
      fabric_(surroundings.fabric),
      storage_(storage),
      nonces_(surroundings.nonces),
      clock_lead_(any_scale_between(fabric_.random(), 1ms, 10'000h) - fabric_.now().time_since_epoch()),
      wall_clock_(std::min(wall_clock, kLatestTimeOfDay)),
      busy_until_(fabric_.now()),
      forwarder_({.links = {.burst_bytes = 4096},
                  .observer = this,
                  .legacy_routing = surroundings.legacy_trail_rule ? nullptr : route_like_a_stock_router},
                 *this) {
  control_.emplace(surroundings.settings_of(router), PathSettings{},
                   SequenceHints{storage.reserved, wall_clock}, static_cast<ControlShell&>(*this),
                   fabric_.now() + clock_lead_);
}

void Process::run(Thread thread) { thread == Thread::kControl ? run_control() : run_data(); }

void Process::signal(bool& flag) {
  flag = true;
  fabric_.wake(router_, Thread::kControl, fabric_.now());
}

void Process::run_control() {
  const Instant now = fabric_.now() + clock_lead_;
  busy_until_ = fabric_.now();
  handle_signals(now);
  read(Channel::kControl, now);
  if (now >= control_->next_look()) read_pulses(now);
  if (now >= control_->next_beat()) read(Channel::kBeat, now);
  for (const LaneStatus& verdict : std::exchange(verdicts_, {})) control_->hear_verdict(verdict, now);
  if (job_done_ <= fabric_.now()) {
    job_done_ = kNever;
    job_->run();
    control_->finish_job(std::move(job_));
  }
  exited_ = stop_ && fabric_.now() >= stop_->next_look() &&
            stop_->may_go(*control_, forwarder_.counters(), fabric_.now());
  if (exited_) control_->leave(now);
  control_->advance(now);
  storage_.control_logs.back().end_turn(busy_until_);
  nonces_.check_control(*ports_);
  const Instant timer =
      std::min({control_->next_wake() - clock_lead_, job_done_, stop_ ? stop_->next_look() : kNever});
  fabric_.sleep(router_, Thread::kControl, timer, busy_until_);
}

void Process::handle_signals(Instant now) {
  if (std::exchange(stop_signalled_, false) && !stop_) {
    stop_.emplace(control_->settings().timers, fabric_.now());
    control_->announce_stop(stop_->longest_wait());
    reload_signalled_ = true;
  }
  if (std::exchange(reload_signalled_, false)) {
    RouterSettings settings = surroundings_.settings_of(router_);
    settings.drained = settings.drained || stop_.has_value();
    control_->reconfigure(std::move(settings), {}, now);
  }
  if (std::exchange(carrier_signalled_, false)) {
    for (const PortSettings& port : control_->settings().ports) {
      control_->set_carrier(port.number, fabric_.has_carrier(router_, port.number), now);
    }
  }
}

void Process::read(Channel channel, Instant now) {
  for (const Datagram& datagram : fabric_.read(router_, channel)) {
    const Endpoint& neighbor = control_->settings().ports[raw(datagram.port) - 1].neighbor_address;
    control_->receive(datagram.bytes, endpoint_of(neighbor, channel), now);
  }
}

void Process::read_pulses(Instant now) {
  for (const Datagram& datagram : fabric_.read_pulses(router_)) {
    const Endpoint& neighbor = control_->settings().ports[raw(datagram.port) - 1].neighbor_address;
    control_->receive_pulse(datagram.bytes, endpoint_of(neighbor, Channel::kData),
                            datagram.arrival + clock_lead_, now);
  }
}

void Process::run_data() {
  forwarder_.set_time(fabric_.now() + clock_lead_);
  install_due_table();
  for (const PortNumber port : std::exchange(links_to_check_, {})) forwarder_.check_link(port);
  std::vector<Datagram>& arrived = fabric_.read(router_, Channel::kData);
  const Instant read_on =
      surroundings_.read_data ? surroundings_.read_data(router_, arrived, forwarder_) : kNever;
  for (const Datagram& datagram : arrived) {
    const Duration waited = fabric_.now() - datagram.arrival;
    forwarder_.receive(datagram.bytes, 0, waited > kIdleHostsWake ? waited : 0ns);
  }
  for (Datagram& packet : fabric_.read_customers(router_)) forwarder_.inject(packet.bytes);
  const Instant due = forwarder_.advance();
  const Instant new_ports = ports_due_ > fabric_.now() ? ports_due_ : kNever;
  fabric_.sleep(router_, Thread::kData,
                std::min({due == kNever ? kNever : due - clock_lead_, new_ports, read_on}), fabric_.now());
}

void Process::install_due_table() {
  std::shared_ptr<const ForwardingTable> newest;
  for (; !due_tables_.empty() && due_tables_.front().first <= fabric_.now(); due_tables_.pop_front()) {
    newest = std::move(due_tables_.front().second);
    routes_.note_installed(newest, fabric_.now());
  }
  if (newest) forwarder_.install(newest);
}

void Process::send(PortNumber port, Channel channel, ByteView datagram) {
  nonces_.sent_control(port, datagram);
  fabric_.transmit(router_, port, channel, datagram, busy_until_);
}

void Process::fill_random(MutableByteView bytes) {
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(fabric_.random().next());
}

void Process::report(const LinkStateEvent& event) {
  storage_.control_logs.back().record(event, fabric_.now());
  surroundings_.diary.note(fabric_.now(), router_, event);
  if (const auto* change = std::get_if<LinkChanged>(&event)) {
    in_order([this, change = *change] {
      surroundings_.troubled_ports.note({router_id(router_), change.port}, change, fabric_.now());
    });
  }
}

Advert Process::copy_to_keep(const Advert& advert) {
  for (const Accusation& each : accusations_in(advert)) {
    if (advert.key().origin != router_id(router_) && each.router != router_id(router_)) continue;
    in_order([this, accused = each.router] {
      for (const PortSettings& port : surroundings_.settings_of(router_index(accused)).ports)
        surroundings_.troubled_ports.note_accusation({accused, port.number}, fabric_.now());
    });
  }
  Originals& originals = surroundings_.originals;
  const std::uint32_t key = KeyRange::number_of(advert.key());
  if (advert.key().origin == router_id(router_))
    in_order([&originals, key, advert] { originals.insert_or_assign(key, advert); });
  const auto original = originals.find(key);
  const bool is_shared =
      original != originals.end() && std::ranges::equal(original->second.bytes(), advert.bytes());
  return is_shared ? original->second : advert;
}

void Process::deliver(ByteView ip_packet) {
  in_order([this, packet = Bytes(ip_packet.begin(), ip_packet.end())] {
    surroundings_.customers.receive(router_, packet);
  });
}

void Process::publish(std::shared_ptr<const ForwardingTable> table) {
  busy_until_ += fabric_.draw(fabric_.hosts().compute);
  if (std::exchange(ports_, table->ports) != ports_) {
    ports_due_ = busy_until_;
    fabric_.wake(router_, Thread::kData, ports_due_);
  }
  due_tables_.emplace_back(busy_until_, std::move(table));
}

void Process::check_link(PortNumber port) {
  links_to_check_.push_back(port);
  fabric_.wake(router_, Thread::kData, fabric_.now());
}

void Process::judge(const LaneStatus& verdict) {
  verdicts_.push_back(verdict);
  fabric_.wake(router_, Thread::kControl, fabric_.now());
}

void Process::start_job(std::unique_ptr<PlanJob> job) {
  const bool late = fabric_.random().chance(fabric_.hosts().late_job_share);
  job_ = std::move(job);
  job_done_ = busy_until_ + fabric_.draw(late ? kLateJob : fabric_.hosts().plan_job);
}

LinkStats Process::link_stats(PortNumber port) const {
  const LinkStats* stats = forwarder_.link_stats(port);
  if (stats == nullptr) return {};
  const unsigned crowded = fabric_.hosts().crowded_ports;
  const std::size_t place = 7 * router_ + raw(port);
  if (crowded == 0 || place % crowded != 0 || std::ranges::count(fabric_.hosts().uncrowded, router_) > 0)
    return *stats;
  return crowded_by_others(*stats, 0.85 + 0.01 * static_cast<double>(place % 7), fabric_.now() - started_);
}

void Process::send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
                   std::uint8_t /*tos*/) {
  for_each_segment(datagrams, segment_size, [&](ByteView datagram) {
    nonces_.sent_data(link, datagram);
    fabric_.transmit(router_, link.port, Channel::kData, datagram, fabric_.now());
  });
}

void Process::observe(const PacketEvent& event) {
  in_order([this] { surroundings_.troubled_ports.forget_old(fabric_.now()); });
  if (!routes_.allows(event)) ++surroundings_.hops_off_default_routes;
  record_visit(storage_.visits, event, [this] { return fabric_.now(); });
}

}  // namespace plantain::sim
