#include "lab/sim/fabric.hpp"

#include <algorithm>

#include "lab/sim/draws.hpp"
#include "runtime/base/socket_count.hpp"

namespace plantain::sim {

Endpoint address_of(RouterIndex router) {
  const auto high = static_cast<std::uint8_t>(router >> 8);
  const auto low = static_cast<std::uint8_t>(router);
  return {.address = {.bytes = {198, 18, high, low}}, .port = 7000};
}

Fabric::Fabric(const Topology& topology, const NetworkState& state, const Hosts& hosts, Random& random)
    : topology_(topology),
      state_(state),
      hosts_(hosts),
      random_(random),
      agenda_(2 * topology.routers().size()),
      links_(2 * topology.links().size()) {
  const Socket control(hosts.socket_bytes);
  // Linux allows twice what it grants, for its bookkeeping.
  const Socket data(hosts.socket_bytes, socket_count_for(hosts.socket_bytes / 2));
  for (RouterIndex router = 0; router < topology.routers().size(); ++router) {
    machines_.push_back({.sockets = {control, control, data, control}, .customers = data});
    for (const LinkIndex index : topology.links_of(router)) {
      const LinkEnd end = end_at(topology, index, router);
      link(end).set(state.conditions(end));
      machines_.back().fibres.push_back(
          {&link(end), router_at(topology, end.far()), port_at(topology, end.far())});
    }
  }
}

Turn Fabric::next_turn() const {
  const Agenda::Entry first = agenda_.first();
  return {first.at, first.actor / 2, static_cast<Thread>(first.actor % 2)};
}

std::vector<Turn> Fabric::take_due_turns() {
  std::vector<Turn> turns;
  for (Turn turn = next_turn(); turn.at <= now_; turn = next_turn()) {
    turns.push_back(turn);
    agenda_.set(actor(turn.router, turn.thread), kNever);
  }
  std::ranges::stable_sort(turns, {}, &Turn::router);
  return turns;
}

void Fabric::sleep(RouterIndex router, Thread thread, Instant timer, Instant busy_until) {
  Machine& machine = machines_[router];
  const bool is_control = thread == Thread::kControl;
  Sleeper& sleeper = machine.threads[raw(thread)];
  sleeper.held_until = busy_until;
  const Duration usual = is_control ? hosts_.control_wake : hosts_.data_wake;
  sleeper.latency = draw(random().chance(hosts_.stall_share) ? kLongestStall : usual);

  Instant due =
      std::min(timer, machine.sockets[raw(is_control ? Channel::kControl : Channel::kData)].next_arrival());
  if (!is_control) due = std::min(due, machine.customers.next_arrival());
  if (due != kNever) due = std::max(std::max(due, now_) + sleeper.latency, busy_until);
  if (Lane::current == nullptr) return agenda_.set(actor(router, thread), due);
  // An earlier lane may have woken it.
  in_order([this, who = actor(router, thread), due] { agenda_.bring_forward(who, due); });
}

void Fabric::wake(RouterIndex router, Thread thread, Instant at) {
  in_order([this, router, thread, at] {
    const Sleeper& sleeper = machines_[router].threads[raw(thread)];
    agenda_.bring_forward(actor(router, thread), std::max(at + sleeper.latency, sleeper.held_until));
  });
}

void Fabric::hold(RouterIndex router, Thread thread, Instant until) {
  Instant& held_until = machines_[router].threads[raw(thread)].held_until;
  held_until = std::max(held_until, until);
  agenda_.set(actor(router, thread), held_until);
}

void Fabric::release(RouterIndex router) {
  for (const Thread thread : {Thread::kControl, Thread::kData}) sleep(router, thread, now_, now_);
}

void Fabric::open_sockets(RouterIndex router) {
  for (Socket& socket : machines_[router].sockets) read(socket);
  read_customers(router);
  machines_[router].listening = true;
}

void Fabric::close_sockets(RouterIndex router) { machines_[router].listening = false; }

std::vector<Datagram>& Fabric::read(RouterIndex router, Channel channel) {
  return read(machines_[router].sockets[raw(channel)]);
}

std::vector<Datagram>& Fabric::read_customers(RouterIndex router) {
  return read(machines_[router].customers);
}

std::vector<Datagram>& Fabric::read(Socket& socket) {
  std::vector<Datagram>& batch = Lane::current != nullptr ? Lane::current->batch : batch_;
  if (Lane::current == nullptr) {
    for (Datagram& datagram : batch) spare_buffers_.push_back(std::move(datagram.bytes));
  }
  batch.clear();
  if (socket.next_arrival() <= now_) socket.read(now_, batch);
  return batch;
}

std::uint64_t Fabric::overflows(RouterIndex router) const {
  std::uint64_t total = 0;
  for (const Socket& socket : machines_[router].sockets) total += socket.overflows();
  return total;
}

void Fabric::transmit(RouterIndex from, PortNumber port, Channel channel, ByteView bytes, Instant departure) {
  const Fibre& fibre = machines_[from].fibres[raw(port) - 1];
  const Fate fate = fibre.link->carry(channel, bytes.size(), now_, random());
  if (Lane::current == nullptr) return seal_fate(fibre, channel, bytes, fate, departure);
  in_order([=, this, copy = Bytes(bytes.begin(), bytes.end())] {
    seal_fate(fibre, channel, copy, fate, departure);
  });
}

void Fabric::seal_fate(const Fibre& fibre, Channel channel, ByteView bytes, const Fate& fate,
                       Instant departure) {
  const auto tag = load<std::uint64_t>(&bytes[bytes.size() - kTagSize]);
  fingerprint_ = scramble(fingerprint_ ^ tag) + departure.time_since_epoch().count();
  bytes_sent_[raw(channel)] += bytes.size();
  if (fate.copies == 0) return;
  for (std::size_t i = 0; i < fate.copies; ++i) convey(fibre, channel, bytes, departure + fate.delays[i]);
  if (random_.chance(hosts_.replay_share)) {
    convey(fibre, channel, bytes, departure + fate.delays[0] + any_scale_between(random_, 1ms, 3s));
  }
}

void Fabric::convey(const Fibre& fibre, Channel channel, ByteView bytes, Instant arrival) {
  Bytes copy = spare_buffer();
  copy.assign(bytes.begin(), bytes.end());
  const bool is_pulse = load<DatagramHeader>(bytes.data()).kind == DatagramKind::kPulse;
  machines_[fibre.to].sockets[is_pulse ? kPulses : raw(channel)].expect(
      {arrival, fibre.to_port, std::move(copy)});
  if (channel == Channel::kBeat || is_pulse) return;
  wake(fibre.to, channel == Channel::kControl ? Thread::kControl : Thread::kData, arrival);
}

Bytes Fabric::spare_buffer() {
  if (spare_buffers_.empty()) return {};
  Bytes buffer = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
  return buffer;
}

void Fabric::offer(RouterIndex router, Bytes customer_packet) {
  if (!machines_[router].listening) return;
  machines_[router].customers.expect({now_, PortNumber::kNone, std::move(customer_packet)});
  wake(router, Thread::kData, now_);
}

void Fabric::update(LinkIndex link) {
  for (const LinkEnd end : {LinkEnd{link, 0}, LinkEnd{link, 1}}) {
    const Fibre& fibre = machines_[router_at(topology_, end)].fibres[raw(port_at(topology_, end)) - 1];
    const LinkConditions conditions = state_.conditions(end);
    fibre.link->set(conditions);
    if (!conditions.cut) continue;
    for (Socket& socket : machines_[fibre.to].sockets) socket.lose_in_flight(fibre.to_port, now_);
  }
}

bool Fabric::has_carrier(RouterIndex router, PortNumber port) const {
  return machines_[router].fibres[raw(port) - 1].link->conditions().carrier;
}

}  // namespace plantain::sim
