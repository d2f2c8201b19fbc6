#include "runtime/worker/access.hpp"

#include <netinet/in.h>

#include "core/forward/forwarder.hpp"
#include "core/forward/ip_packet.hpp"

namespace plantain {

Access::Access(const DataPlaneSettings& settings, unsigned worker, IoCounters& counters)
    : counters_(counters), worker_(worker) {
  if (settings.access) {
    port_.emplace(*settings.access,
                  GroupOptions{settings.socket_buffer_bytes, true, worker, settings.workers}, counters);
  }
  if (settings.tun) {
    tun_.emplace(counters);
    new_queues_ = &settings.tun->device->queues_for(worker);
    take_new_queue();
    device_ = settings.tun->device.get();
    tun_prefixes_ = PrefixCover(settings.tun->prefixes);
    if (const std::optional<Instant> since = device_->unread_since()) {
      tun_backlog_ = DeviceBacklog(*since, device_->queue_length());
      has_table_ = false;
    }
  }
}

void Access::install(std::shared_ptr<const ForwardingTable> table) {
  guard_.install(std::move(table));
  has_table_ = true;
}

int Access::descriptor(Way way) const {
  if (way == Way::kPort) return port_ ? port_->socket().descriptor() : -1;
  if (!tun_ || !reads_tun()) return -1;
  return tun_->descriptor() >= 0 ? tun_->descriptor() : new_queues_->descriptor();
}

void Access::take_new_queue() {
  for (TunQueue::Ends& queue : new_queues_->take_all()) tun_->replace(std::move(queue));
}

// With what has been read ahead.
std::size_t Access::tun_capacity() const {
  return device_->queue_length() + tun_->frames_read() - tun_->frames_taken();
}

void Access::keep_places() const { device_->filter().limit(worker_, tun_backlog_.limit(tun_capacity())); }

void Access::note_tun_empty(Instant when) {
  if (!reads_tun()) return;
  tun_backlog_.note_empty(when);
  if (tun_) keep_places();
}

Access::Read Access::read_tun(Instant now, const Accept& accept) {
  if (!reads_tun() && !tun_->has_read_ahead()) return {};
  if (tun_->descriptor() < 0) take_new_queue();
  const DeviceBacklog::Queue queue{tun_capacity(), device_->filter().offered_to(worker_)};
  const auto take = [&](MutableByteView packets) { admit(packets, accept); };
  const bool must_discard = tun_backlog_.must_discard(queue, now);
  const std::size_t to_search = must_discard ? 0 : tun_backlog_.frames_to_search(queue, now);
  if (to_search > 0 && tun_->read_to_the_end(to_search, take))
    tun_backlog_.note_end(tun_->frames_read(), now);
  const TunQueue::Read read = must_discard ? tun_->discard() : tun_->read(take);
  tun_backlog_.note_taken(tun_->frames_taken());
  if (!read.has_more) tun_backlog_.note_empty(now);
  keep_places();
  return {read.frames, read.has_more, tun_backlog_.longest_wait(now)};
}

Access::Read Access::read(Way way, ReceiveBatch& batch, Instant now, const Accept& accept) {
  last_read_ = way;
  waited_ = tun_backlog_.longest_wait(now);
  if (way == Way::kTun) return read_tun(now, accept);
  const Received received = port_->socket().receive(batch);
  for (const ReceivedMessage& message : received.messages) {
    waited_ = received.waited + (received.messages.back().arrival - message.arrival);
    for_each_segment(message.bytes, message.segment_size, std::cref(accept));
  }
  return {received.messages.size(), received.has_more, received.waited};
}

// No link runs over TCP, which is most of the traffic.
bool Access::is_refused(ByteView packet) {
  return packet.size() >= kIpv4HeaderSize && first_protocol(packet) != IPPROTO_TCP && guard_.refuses(packet);
}

// Those between the ones that the guard refuses stay together.
void Access::admit(MutableByteView packets, const Accept& accept) {
  std::uint8_t* first = packets.data();
  const auto accept_before = [&](std::uint8_t* end) {
    if (first != end) accept({first, end});
  };
  for_each_ip_packet(packets, [&](MutableByteView packet) {
    if (!is_refused(packet)) return;
    accept_before(packet.data());
    first = packet.data() + packet.size();
  });
  accept_before(packets.data() + packets.size());
}

void Access::deliver(ByteView ip_packet) {
  deliver_by(leaves_by_tun(ip_packet) ? Way::kTun : Way::kPort, ip_packet);
}

void Access::deliver_frame(const TcpFrame& frame) {
  if (leaves_by_tun(frame.bytes())) return tun_->deliver(frame);
  frame.for_each_segment([this](ByteView segment) { deliver_by(Way::kPort, segment); });
}

void Access::answer(ByteView ip_packet) {
  const bool is_one_way = last_read_ == Way::kPort && !(port_ && port_->has_peer());
  is_one_way ? deliver(ip_packet) : deliver_by(last_read_, ip_packet);
}

void Access::deliver_by(Way way, ByteView ip_packet) {
  if (way == Way::kTun) {
    if (!is_refused(ip_packet)) tun_->deliver(ip_packet);
    return;
  }
  port_ ? port_->deliver(ip_packet) : counters_[IoEvent::kDeliveryFailed].add();
}

bool Access::leaves_by_tun(ByteView ip_packet) const {
  return tun_ && (tun_prefixes_.empty() || tun_prefixes_.contains(destination_of(ip_packet)));
}

std::uint64_t Access::drops() const {
  return (port_ ? port_->socket().drops() : 0) + (tun_ && worker_ == 0 ? device_->drops() : 0);
}

void Access::flush(Instant now) {
  if (port_) port_->flush();
  if (tun_) tun_->flush(now);
}

void Access::end_round(const RoundEnd& round, bool is_rationed) {
  if (!port_) return;
  port_->socket().keep_short(is_rationed);
  if (!is_rationed) port_->socket().make_room_for(round.bytes_per_second);
}

}  // namespace plantain
