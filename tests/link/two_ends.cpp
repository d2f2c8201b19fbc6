#include "link/two_ends.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "common/base/mixing.hpp"

namespace plantain {
namespace {

constexpr Duration kStep = 100us;

SessionKey key_of(int sender, std::uint8_t id) { return {static_cast<std::uint8_t>(sender), id}; }

bool is_links_own(ByteView record) {
  return load<RecordHeader>(record.data()).kind == RecordKind::kLinkReport;
}

std::size_t hash_of(ByteView bytes) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

constexpr std::size_t kUdpOverhead = 28;

Duration time_for(std::size_t bytes, double mbps) {
  return std::chrono::duration_cast<Duration>(8us * static_cast<double>(bytes) / mbps);
}

}  // namespace

TwoEnds::End::End(TwoEnds& pair, int index, unsigned worker_count, std::uint64_t capabilities,
                  std::size_t datagram_size, StrandUse strands)
    : links(make_workers(worker_count, strands)), due(worker_count), pair_(pair), index_(index) {
  terms = {std::make_shared<LinkSession>(LinkSession{.epoch = 1,
                                                     .port = kPort,
                                                     .neighbor = RouterId(2 - index),
                                                     .neighbor_port = kPort,
                                                     .datagram_capacity = datagram_size,
                                                     .capabilities = capabilities}),
           true};
  for (Links& worker : workers) worker.set_time(pair.now);
  use_key(1);
}

Links& TwoEnds::End::make_workers(unsigned count, StrandUse strands) {
  LinkShell& shell = *this;
  for (unsigned worker = 0; worker < count; ++worker)
    workers.emplace_back(LinkSettings{.worker = worker, .workers = count, .strands = strands}, shell, drops,
                         incomplete, malformed);
  return workers.front();
}

void TwoEnds::End::install() {
  for (Links& worker : workers) worker.install(RouterId(index_ + 1), {{}, terms});
}

LinkStats TwoEnds::End::stats() const {
  LinkStats total;
  for (const Links& worker : workers) total.add(*worker.stats(kPort));
  return total;
}

void TwoEnds::End::use_key(std::uint8_t id) {
  auto session = std::make_shared<LinkSession>(*terms.session);
  session->send_key = {KeyId{id}, key_of(index_, id)};
  session->receive_keys = {{KeyId{id}, key_of(1 - index_, id)}};
  terms.session = session;
  install();
}

void TwoEnds::End::send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
                        std::uint8_t tos) {
  send_by(Strand::kOwn, link, datagrams, segment_size, tos);
}

void TwoEnds::End::send_by(Strand strand, const LinkSession& /*link*/, ByteView datagrams,
                           std::size_t segment_size, std::uint8_t tos) {
  last_sent.assign(datagrams.begin(), datagrams.end());
  pair_.carry(index_, strand, datagrams, segment_size, tos);
}

TwoEnds::TwoEnds(std::uint64_t seed, std::array<unsigned, 2> workers, std::uint64_t capabilities,
                 std::size_t datagram_size, StrandUse strands)
    : random(seed),
      ends{End(*this, 0, workers[0], capabilities, datagram_size, strands),
           End(*this, 1, workers[1], capabilities, datagram_size, strands)},
      hash_seed_(seed * kStrands) {
  run_for(50ms);
}

std::optional<Instant> TwoEnds::pass(Fibre& fibre, ByteView datagram, std::uint8_t tos) {
  const std::size_t bytes = datagram.size() + kUdpOverhead;
  fibre.bytes_offered += bytes;
  if (is_report(load<DatagramHeader>(datagram.data()).kind)) fibre.report_bytes += bytes;
  if (fibre.is_cut || datagram.size() > fibre.largest || random.chance(fibre.loss)) return std::nullopt;
  if (fibre.drops && fibre.drops()) return std::nullopt;
  if (fibre.filters_out && fibre.filters_out(datagram, tos)) return std::nullopt;
  Duration shaped{};
  if (const double mbps = fibre.class_mbps[raw(class_of(tos))]; mbps > 0 && tos != kControlTos) {
    Instant& free_at = fibre.class_free_at[raw(class_of(tos))];
    if (free_at > now + fibre.class_bucket + fibre.class_queue) return std::nullopt;
    shaped = std::max(free_at - now - fibre.class_bucket, shaped);
    free_at = std::max(now, free_at) + time_for(bytes, mbps);
  }
  const Instant ready = std::max(now, fibre.stalled_until);
  if (fibre.mbps == 0) return ready + shaped;
  if (fibre.free_at > ready + fibre.queue) return std::nullopt;
  fibre.free_at =
      std::max(ready - time_for(fibre.bucket_bytes, fibre.mbps), fibre.free_at) + time_for(bytes, fibre.mbps);
  return std::max(ready, fibre.free_at) + shaped;
}

void TwoEnds::carry(int from, Strand strand, ByteView datagrams, std::size_t segment_size, std::uint8_t tos) {
  Fibre& whole = ends[from].fibre;
  const bool is_from_other_port = strand != Strand::kOwn;
  whole.sends_from_other_ports += is_from_other_port ? 1 : 0;
  if (is_from_other_port && whole.refuses_other_ports) return;
  Fibre& fibre =
      whole.members.empty() ? whole : whole.members[mixed(hash_seed_ + raw(strand)) % whole.members.size()];
  ++fibre.sends;
  if (datagrams.size() > fibre.largest_burst && !(fibre.spares_burst && fibre.spares_burst()))
    datagrams = datagrams.first(fibre.burst_survivors * segment_size);
  std::vector<std::pair<Instant, ByteView>> passed;
  for_each_segment(datagrams, segment_size, [&](ByteView datagram) {
    const auto header = load<DatagramHeader>(datagram.data());
    const std::size_t body = hash_of(body_of(datagram));
    reused_a_nonce |=
        bodies.try_emplace({from, header.key, header.kind, header.counter}, body).first->second != body;
    const std::optional<Instant> leaves =
        fibre.is_fair && is_from_other_port && datagram.size() < 100 ? now : pass(fibre, datagram, tos);
    if (!leaves) return;
    for (int copies = 1 + random.chance(fibre.duplicate); copies > 0; --copies) {
      const Duration held = !random.chance(fibre.reorder) ? 0ms
                            : fibre.reordered_by > 0ns    ? fibre.reordered_by
                                                          : random.between(0ms, 3ms);
      passed.emplace_back(*leaves + held, datagram);
    }
  });
  const Duration delay = fibre.delay + fibre.class_delay[raw(class_of(tos))];
  for (const auto& [leaves, datagram] : passed) {
    in_flight_.push(
        (fibre.keeps_bursts ? passed.back().first : leaves) + delay,
        {1 - from, {datagram.begin(), datagram.end()}, fibre.rewrites_tos ? fibre.rewrites_tos(tos) : tos});
  }
}

TwoEnds::Packet& TwoEnds::packet_in(ByteView bytes) {
  Record record;
  EXPECT_TRUE(parse_record(bytes, record));
  const auto number = load<std::uint32_t>(record.payload.data());
  EXPECT_EQ(record.payload.back(), static_cast<std::uint8_t>(number));
  packets.at(number).was_marked |= (record.header.flags & RecordHeader::kCongested) != 0;
  return packets.at(number);
}

void TwoEnds::send(std::size_t size, std::uint8_t tos, int from) {
  const std::size_t workers = ends[from].workers.size();
  send_by(workers == 1 ? 0 : random.below(workers), size, tos, from);
}

void TwoEnds::send_by(unsigned worker, std::size_t size, std::uint8_t tos, int from) {
  unqueued_[from].push_back(packets.size());
  packets.push_back({.sent = now, .tos = tos, .size = size, .from = from, .worker = worker});
  if (flows > 1) packets.back().flow = random.below(flows);
  if (share_of_first_flow > 0 && random.chance(share_of_first_flow)) packets.back().flow = 0;
  if (now >= ends[from].paused_until) enqueue_packets(from);
}

void TwoEnds::enqueue_packets(int index) {
  for (const std::uint32_t number : unqueued_[index]) queue(number);
  unqueued_[index].clear();
}

void TwoEnds::queue(std::uint32_t number) {
  const std::size_t size = packets[number].size;
  const std::uint8_t tos = packets[number].tos;
  Bytes payload(size, static_cast<std::uint8_t>(number));
  store(payload.data(), number);
  // Where queues look for a flow, in either IP version.
  if (share_of_first_flow > 0) std::fill_n(&payload.at(8), 36, packets[number].flow);
  Record record{{.size = static_cast<std::uint16_t>(sizeof(RecordHeader) + size)}, {}, payload};
  End& end = ends[packets[number].from];
  Links& worker = end.workers[packets[number].worker];
  worker.set_time(now + end.clock_lead);
  ClassQueue* queue = worker.at(kPort)->queue_for(record, tos);
  packets[number].was_refused = queue == nullptr;
  if (queue != nullptr) queue->stream.use_strand(strand_of(mixed(packets[number].flow)));
  if (queue != nullptr) worker.at(kPort)->send(*queue, record, {RouterId{1}, kPort}, tos);
  end.due[packets[number].worker] = now;
}

void TwoEnds::receive(const Flight& flight) {
  End& end = ends[flight.to];
  const std::size_t owner = lane_in(load<DatagramHeader>(flight.bytes.data()).kind) % end.workers.size();
  Links& worker = end.workers[owner];
  end.due[owner] = now;
  if (flight.follows_drop) {
    for (Links& each : end.workers) each.note_socket_drop();
  }
  if (flight.is_detoured) return worker.receive_report(flight.bytes, true);
  if (ends[1 - flight.to].fibre.is_cut) return;
  const auto note_arrival = [&](ByteView record, const Crossing& crossing) {
    if (is_links_own(record)) return;
    Packet& packet = packet_in(record);
    packet.was_marked |= crossing.is_congested;
    ++packet.arrivals;
    packet.delay = now - packet.sent;
  };
  worker.receive(flight.bytes, flight.tos, note_arrival, end.sees_waits ? end.last_wait : 0ns);
}

void TwoEnds::serve(int index) {
  End& end = ends[index];
  std::deque<Flight>& unread = unread_[index];
  while (end.sees_waits && unread.size() > 1 && now > unread.front().arrived + 600ms) {
    unread.pop_front();
    unread.front().follows_drop = true;
  }
  for (std::size_t count = 0; count < end.most_read && !unread.empty() && now >= next_read_[index]; ++count) {
    end.last_wait = now - unread.front().arrived;
    const Bytes& next = unread.front().bytes;
    const bool is_probe = ends[1 - index].terms.probe.rate > 0 && next.size() >= kSmallestDatagram;
    if (is_data(load<DatagramHeader>(next.data()).kind) || is_probe)
      next_read_[index] = now + end.time_to_read;
    receive(unread.front());
    unread.pop_front();
  }
  enqueue_packets(index);
  for (std::size_t number = 0; number < end.workers.size(); ++number) {
    if (now < end.due[number]) continue;
    Links& worker = end.workers[number];
    end.due[number] = worker.advance() - end.clock_lead;
    if (end.longest_pause > 0ns) end.paused_until = now + random.between(0ms, end.longest_pause);
    take_returned(worker);
    for (DetouredReport& report : worker.take_detoured()) {
      if (detour) in_flight_.push(now + *detour, {1 - index, std::move(report.datagram), 0, true});
    }
  }
}

void TwoEnds::take_returned(Links& worker) {
  for (const ReturnedRecord& returned : worker.take_returned()) {
    if (is_links_own(returned.bytes)) continue;
    Packet& packet = returned.is_undelivered
                         ? packet_in(returned.bytes)
                         : packets.at(load<std::uint32_t>(&returned.bytes.at(sizeof(RecordHeader))));
    if (returned.is_undelivered && is_only_way) {
      queue(&packet - packets.data());
      continue;
    }
    ++(returned.is_undelivered ? packet.taken_back : packet.given_up);
  }
}

void TwoEnds::step() {
  now += kStep;
  for (End& end : ends) {
    for (Links& worker : end.workers) worker.set_time(now + end.clock_lead);
    if (end.stalls_per_second > 0 && now >= end.paused_until &&
        random.chance(end.stalls_per_second * (kStep / 1.0s))) {
      end.paused_until = now + random.between(0ns, end.longest_stall);
    }
  }
  in_flight_.release(now, [&](const Flight& flight) {
    const bool is_full = unread_[flight.to].size() / 10 >= ends[flight.to].most_read;
    const bool follows_drop = std::exchange(has_dropped_[flight.to], is_full);
    if (is_full) return;
    Flight& unread = unread_[flight.to].emplace_back(flight);
    unread.follows_drop = follows_drop;
    unread.arrived = now;
  });
  for (int index = 0; index < 2; ++index) {
    if (now >= ends[index].paused_until) serve(index);
  }
}

void TwoEnds::run_for(Duration time) { offer(0, time); }

void TwoEnds::offer(double mbps, Duration time, std::size_t size, std::uint8_t tos,
                    const std::function<void()>& each_step) {
  const double per_step = mbps * (kStep / 1us) / 8 / static_cast<double>(size);
  double until_next = -std::log(1 - random.fraction());
  for (const Instant end = now + time; now < end; step()) {
    for (until_next -= per_step; until_next < 0; until_next -= std::log(1 - random.fraction()))
      send(size, tos);
    if (each_step) each_step();
  }
}

double TwoEnds::delivered_share(Instant from, std::uint8_t tos) const {
  double sent = 0;
  double delivered = 0;
  for (const Packet& packet : packets) {
    if (packet.sent < from || packet.tos != tos) continue;
    ++sent;
    delivered += packet.arrivals;
  }
  return delivered / sent;
}

Duration TwoEnds::delay_quantile(double share, Instant from, std::uint8_t tos) const {
  std::vector<Duration> delays;
  for (const Packet& packet : packets) {
    if (packet.sent >= from && packet.tos == tos && packet.arrivals > 0) delays.push_back(packet.delay);
  }
  std::sort(delays.begin(), delays.end());
  return delays.at(static_cast<std::size_t>(share * static_cast<double>(delays.size() - 1)));
}

bool TwoEnds::was_ever_costed_out() const {
  return std::any_of(ends.begin(), ends.end(), [](const End& end) {
    return std::any_of(end.verdicts.begin(), end.verdicts.end(), [](const auto& entry) {
      return entry.second.liveness >= Liveness::kSilent || entry.second.loss_grade > 0;
    });
  });
}

}  // namespace plantain
