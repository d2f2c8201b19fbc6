// One worker's share of a UDP port: one socket, or several where the host grants each only a small
// buffer. The kernel then deals arrivals among them at random, so that even one sender can fill them all
// while the worker is stalled, and they are read back in order. Any thread may call drops().
#pragma once

#include "common/base/counter.hpp"
#include "common/base/time.hpp"
#include "runtime/udp/arrival_clock.hpp"
#include "runtime/udp/arrival_merger.hpp"

namespace plantain {

// A worker whose messages wait longer than this is overloaded, or was stalled for longer than is usual.
inline constexpr Duration kLateWait = 300ms;
// By then its sender has given a datagram up, and an egress would not know a packet that it has delivered.
inline constexpr Duration kLongestWait = 1s;
// For a customer's packet. It may be one that another router has delivered, and will soon forget (rule P3).
inline constexpr Duration kLongestWaitToEnter = 900ms;

// What decides which worker gets a datagram.
enum class Steering : std::uint8_t { kByLane, kBySender };

// A worker has a group for each at the data port, so that what is expedited can wake it from a pause. They go
// by the outer DSCP, like an underlay's queues, so a class's polls stay behind its data.
enum class Inlet : std::uint8_t { kOrdinary, kExpedited };
inline constexpr unsigned kInlets = 2;

struct GroupOptions {
  int buffer_bytes = UdpOptions{}.buffer_bytes;
  bool coalesce = false;
  unsigned worker = 0;  // The groups of one port must be made in this order.
  unsigned workers = 1;
  Steering steering = Steering::kBySender;
  Counter* stale =
      nullptr;  // If given, messages that are too late to be of use are counted there, and dropped.
  bool follows_pulse_socket = false;  // Which was bound to the port first, and gets the pulses.
  Inlet inlet = Inlet::kOrdinary;     // A worker's groups must be made in this order.
  unsigned inlets = 1;
  Duration longest_wait = kLongestWait;  // After which a message is stale.
};

// Whether the kernel deals a port's datagrams among its sockets by a program, as emulators do not. Without
// that, the data port has one socket, and those for pulses and for what is expedited lie unused at any port.
bool can_steer();

class SocketGroup {
 public:
  // Throws std::system_error, naming the address. Port 0 takes any free one.
  explicit SocketGroup(Endpoint local, const GroupOptions& options = {});

  int descriptor() const { return merger_ ? merger_->descriptor() : sockets_.front().descriptor(); }
  Endpoint local_endpoint() const { return sockets_.front().local_endpoint(); }

  // The messages may lie in `batch`, and need not name their senders. With `stale`, their arrivals are in
  // steady time.
  Received receive(ReceiveBatch& batch);
  // As UdpSocket::send(). When one socket's buffer is full, the next takes over.
  int send(const Destination& to, ByteView bytes, std::size_t segment_size = 0, ByteView tail = {});
  // Enlarges a lone socket's buffer, as far as the host allows, so that at this rate it outlasts a stall.
  // Given the rate that is served, it shortens the queue of a worker that is starved.
  void make_room_for(double bytes_per_second);
  // Holds only a few messages, and not for long, so that a queue that stays full delays little.
  void keep_short(bool is_short);

  void set_coalescing(bool is_on) {
    for (const UdpSocket& socket : sockets_) plantain::set_coalescing(socket.descriptor(), is_on);
  }
  void set_mark(std::uint32_t mark) {
    for (UdpSocket& socket : sockets_) socket.set_mark(mark);
  }
  void set_hop_limit(int hops);
  std::uint32_t mark() const { return sockets_.front().mark(); }

  std::uint64_t drops() const;
  int receive_buffer_bytes() const;  // Of all together.

 private:
  Received read(ReceiveBatch& batch);
  bool follows_drops(const Received& received, Duration now);

  std::vector<UdpSocket> sockets_;
  std::optional<ArrivalMerger> merger_;
  std::size_t sending_ = 0;
  int least_bytes_;
  int asked_bytes_;
  bool is_late_ = false;
  bool is_short_ = false;
  Duration longest_wait_;
  Counter* stale_;
  std::uint64_t drops_seen_ = 0;
  ArrivalClock clock_{ArrivalClock::Reading{}};
  std::vector<ReceivedMessage> restamped_;
  Duration last_look_{};  // These three are by that clock.
  Duration drops_found_{};
  Duration last_arrival_{};
  // Counts as no wait, in case this process sees another wall clock than the kernel.
  Duration least_wait_;
  bool reads_singly_ = false;
};

}  // namespace plantain
