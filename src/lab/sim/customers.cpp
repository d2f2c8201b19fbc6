#include "lab/sim/customers.hpp"

#include "lab/traffic/test_packet.hpp"

namespace plantain::sim {

Customers::Customers(const Scenario& scenario, Fabric& fabric, Receiver others)
    : fabric_(fabric),
      others_(std::move(others)),
      model_(scenario),
      duration_(scenario.duration),
      streams_(model_.streams().size()),
      sent_counts_(model_.streams().size()),
      transfers_(scenario, fabric) {}

void Customers::start(Instant zero) {
  zero_ = zero;
  transfers_.start(zero);
  for (std::size_t stream = 0; stream < sent_counts_.size(); ++stream) schedule(stream);
}

void Customers::schedule(std::size_t stream) {
  const Duration due = model_.due(packet_id(stream, sent_counts_[stream]));
  streams_.set(stream, due < duration_ ? zero_ + due : kNever);
}

void Customers::send_next() {
  if (transfers_.next_send() < streams_.first().at) return transfers_.send_next();
  const std::size_t stream = streams_.first().actor;
  const PacketPlan plan = model_.describe(packet_id(stream, sent_counts_[stream]++));
  Bytes packet = fabric_.spare_buffer();
  packet.resize(plan.size);
  write_test_packet(plan, fabric_.now() - zero_, packet);
  sent_.sent(plan.id);
  fabric_.offer(plan.source, std::move(packet));
  schedule(stream);
}

void Customers::receive(RouterIndex router, ByteView packet) {
  if (transfers_.receive(router, packet) || (others_ && others_(router, packet))) return;
  const Duration now = fabric_.now() - zero_;
  if (const auto received = read_test_packet(model_, packet, now)) {
    arrivals_.arrived(received->plan.id, router_id(router), now - received->sent);
  } else {
    ++damaged_;
  }
}

std::array<LogView, 2> Customers::finish_logs() {
  sent_.flush();
  return {sent_.view(), arrivals_.view()};
}

}  // namespace plantain::sim
