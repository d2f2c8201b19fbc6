// One worker's way to the customers: its share of the UDP access port and of the TUN device, whichever the
// router has. Only the worker calls it, except for drops(), guard_underlay() and note_digest().
#pragma once

#include <functional>
#include <optional>

#include "core/forward/prefix_cover.hpp"
#include "runtime/tun/device_backlog.hpp"
#include "runtime/tun/tun_device.hpp"
#include "runtime/tun/tun_queue.hpp"
#include "runtime/tun/underlay_guard.hpp"
#include "runtime/udp/access_port.hpp"
#include "runtime/udp/underlay.hpp"

namespace plantain {

// Not abstract, since deliver() is called for each packet and has to cost no more than its copy.
class Access {
 public:
  enum class Way : std::uint8_t { kPort, kTun };
  using Accept = TunQueue::Accept;
  struct Read {
    std::size_t messages = 0;
    bool has_more = false;  // Read again, without waiting for the descriptor.
    Duration waited{};      // By the last of them. In the device, at most.
  };

  // Those of one router must be made in order of `worker`. Throws with a message for the operator.
  Access(const DataPlaneSettings& settings, unsigned worker, IoCounters& counters);

  // Polls as readable while packets wait, or is -1. Ask before each wait, since it can change.
  int descriptor(Way way) const;
  // Reads one batch from a way that has polled as readable.
  Read read(Way way, ReceiveBatch& batch, Instant now, const Accept& accept);
  // By what is being accepted, at most.
  Duration waited() const { return waited_; }
  // Its egress, if the host has named one.
  RouterId named() const { return last_read_ == Way::kTun ? tun_->named() : RouterId::kNone; }
  // It is a TcpFrame.
  bool offers_frame() const { return tun_ && tun_->offers_tcp_frame(); }
  // It had nothing to read at that time or later.
  void note_tun_empty(Instant when);
  bool has_read_tun_ahead() const { return tun_ && tun_->has_read_ahead(); }
  bool has_voice() const { return tun_ && tun_->has_voice(); }
  // The packet may wait for others until flush().
  void deliver(ByteView ip_packet);
  void deliver_frame(const TcpFrame& frame);
  // As deliver(), but by the way that is being read.
  void answer(ByteView ip_packet);
  bool leaves_by_tun(ByteView ip_packet) const;
  void flush(Instant now);
  // `is_rationed`: customers' packets are being left unread.
  void end_round(const RoundEnd& round, bool is_rationed);

  void guard_underlay(const std::vector<Endpoint>& routers, const std::vector<SharedKey>& keys) {
    guard_.set_routers(routers, keys);
  }
  void note_digest(std::uint64_t digest) { guard_.note_digest(digest); }
  void install(std::shared_ptr<const ForwardingTable> table);
  // What comes from now on waits in the device for the router's next life. Any thread may call it.
  void leave_device_unread() { is_leaving_ = true; }

  // Messages that the access port or the device had no room for.
  std::uint64_t drops() const;

 private:
  bool reads_tun() const { return has_table_ && !is_leaving_.load(std::memory_order_relaxed); }
  void take_new_queue();
  std::size_t tun_capacity() const;
  void keep_places() const;
  Read read_tun(Instant now, const Accept& accept);
  bool is_refused(ByteView packet);
  void admit(MutableByteView packets, const Accept& accept);
  void deliver_by(Way way, ByteView ip_packet);

  IoCounters& counters_;
  UnderlayGuard guard_{counters_};
  std::optional<AccessPort> port_;
  std::optional<TunQueue> tun_;
  Mailbox<TunQueue::Ends>* new_queues_ = nullptr;
  const TunDevice* device_ = nullptr;
  unsigned worker_;
  DeviceBacklog tun_backlog_{Instant::clock::now()};
  bool has_table_ = true;  // Or the device is new, and has nothing to lose.
  std::atomic<bool> is_leaving_ = false;
  Way last_read_ = Way::kPort;
  Duration waited_{};
  PrefixCover tun_prefixes_;
};

}  // namespace plantain
