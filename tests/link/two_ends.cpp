#include "link/two_ends.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace plantain {
namespace {

constexpr Duration kStep = 100us;

SessionKey key_of(int sender, std::uint8_t id) { return {static_cast<std::uint8_t>(sender), id}; }

}  // namespace

TwoEnds::End::End(TwoEnds& pair, int index) : pair_(pair), index_(index) {
  terms = {std::make_shared<LinkSession>(LinkSession{.epoch = 1,
                                                     .port = kPort,
                                                     .neighbor = RouterId(2 - index),
                                                     .neighbor_port = kPort,
                                                     .datagram_capacity = 1472}),
           true};
  links.set_time(pair.now);
  use_key(1);
}

void TwoEnds::End::use_key(std::uint8_t id) {
  auto session = std::make_shared<LinkSession>(*terms.session);
  session->send_key = {KeyId{id}, key_of(index_, id)};
  session->receive_keys = {{KeyId{id}, key_of(1 - index_, id)}};
  terms.session = session;
  install();
}

void TwoEnds::End::send(const LinkSession& /*link*/, ByteView datagrams, std::size_t segment_size,
                        std::uint8_t tos) {
  for_each_segment(datagrams, segment_size, [&](ByteView datagram) { pair_.carry(index_, datagram, tos); });
}

TwoEnds::TwoEnds(std::uint64_t seed) : random(seed) { run_for(50ms); }

void TwoEnds::carry(int from, ByteView datagram, std::uint8_t tos) {
  const auto header = load<DatagramHeader>(datagram.data());
  const auto tag = load<std::uint64_t>(datagram.last(kTagSize).data());
  reused_a_nonce |=
      tags.try_emplace({from, header.key, header.kind, header.counter}, tag).first->second != tag;

  Fibre& fibre = ends[from].fibre;
  fibre.bytes_offered += datagram.size() + 28;
  if (fibre.is_cut || datagram.size() > fibre.largest || random.chance(fibre.loss)) return;
  if (fibre.drops && fibre.drops()) return;
  Instant leaves = std::max(now, fibre.stalled_until);
  if (fibre.mbps > 0) {
    if (fibre.free_at > leaves + fibre.queue) return;
    leaves =
        std::max(leaves, fibre.free_at) +
        std::chrono::duration_cast<Duration>(8us * static_cast<double>(datagram.size() + 28) / fibre.mbps);
    fibre.free_at = leaves;
  }
  for (int copies = 1 + random.chance(fibre.duplicate); copies > 0; --copies) {
    const Duration held = !random.chance(fibre.reorder) ? 0ms
                          : fibre.reordered_by > 0ns    ? fibre.reordered_by
                                                        : random.between(0ms, 3ms);
    in_flight_.push(leaves + fibre.delay + held, {1 - from, {datagram.begin(), datagram.end()}, tos});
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

void TwoEnds::send(std::size_t size, std::uint8_t tos) {
  packets.push_back({now, tos, size});
  if (now >= ends[0].paused_until) enqueue_packets();
}

void TwoEnds::enqueue_packets() {
  while (packets_enqueued_ < packets.size()) queue(packets_enqueued_++);
}

void TwoEnds::queue(std::uint32_t number) {
  const std::size_t size = packets[number].size;
  const std::uint8_t tos = packets[number].tos;
  Bytes payload(size, static_cast<std::uint8_t>(number));
  store(payload.data(), number);
  Record record{{.size = static_cast<std::uint16_t>(sizeof(RecordHeader) + size)}, {}, payload};
  ends[0].links.set_time(now);
  ClassQueue* queue = ends[0].link().queue_for(record, tos);
  packets[number].was_refused = queue == nullptr;
  if (queue != nullptr) ends[0].link().send(*queue, record, {RouterId{1}, kPort}, tos);
  ends[0].due = now;
}

void TwoEnds::receive(const Flight& flight) {
  End& end = ends[flight.to];
  end.due = now;
  if (flight.is_detoured) return end.links.receive_report(flight.bytes, true);
  if (ends[1 - flight.to].fibre.is_cut) return;
  end.links.receive(flight.bytes, flight.tos, [&](ByteView record, const Crossing& /*crossing*/) {
    Packet& packet = packet_in(record);
    ++packet.arrivals;
    packet.delay = now - packet.sent;
  });
}

void TwoEnds::serve(int index) {
  End& end = ends[index];
  for (const Flight& flight : std::exchange(unread_[index], {})) receive(flight);
  if (index == 0) enqueue_packets();
  if (now < end.due) return;
  end.due = end.links.advance();
  if (end.longest_pause > 0ns) end.paused_until = now + random.between(0ms, end.longest_pause);
  for (const ReturnedRecord& returned : end.links.take_returned()) {
    Packet& packet = returned.is_undelivered
                         ? packet_in(returned.bytes)
                         : packets.at(load<std::uint32_t>(&returned.bytes.at(sizeof(RecordHeader))));
    if (returned.is_undelivered && is_only_way) {
      queue(&packet - packets.data());
      continue;
    }
    ++(returned.is_undelivered ? packet.taken_back : packet.given_up);
  }
  for (DetouredReport& report : end.links.take_detoured()) {
    if (detour) in_flight_.push(now + *detour, {1 - index, std::move(report.datagram), 0, true});
  }
}

void TwoEnds::step() {
  now += kStep;
  for (End& end : ends) end.links.set_time(now);
  in_flight_.release(now, [&](const Flight& flight) { unread_[flight.to].push_back(flight); });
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
