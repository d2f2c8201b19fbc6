// A non-blocking, unconnected UDP socket. It belongs to one thread, but any may call send() or drops().
#pragma once

#include <sys/socket.h>

#include <chrono>
#include <optional>
#include <span>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/file_descriptor.hpp"
#include "common/base/ip.hpp"
#include "common/base/pages.hpp"

namespace plantain {

inline constexpr std::size_t kMaxUdpPayload = 65'507;
// Room for any message, coalesced or not.
inline constexpr std::size_t kLongestMessage = 65'536 + 64;

struct UdpOptions {
  int buffer_bytes = 4 << 20;  // Asked for each way; the kernel may grant less.
  bool coalesce = false;       // UDP_GRO: one message may hold several datagrams.
  bool read_tos = false;
  bool share_port = false;  // SO_REUSEPORT.
  bool stamp_arrivals = false;
  bool count_drops = false;  // SO_RXQ_OVFL.
  bool read_destination = false;
};

struct ReceivedMessage {
  MutableByteView bytes;
  std::size_t segment_size = 0;  // Of each datagram in `bytes`, but the last may be shorter.
  Endpoint sender;
  std::chrono::nanoseconds arrival{};    // With stamp_arrivals: by the kernel's wall clock.
  std::uint8_t tos = 0;                  // With read_tos.
  std::uint32_t drops_before = 0;        // With count_drops: all that its socket had dropped when it came.
  std::optional<IpAddress> destination;  // With read_destination.
};

struct Received {
  std::span<const ReceivedMessage> messages;  // Valid until the next read.
  bool has_more = false;                      // Read again, without waiting for the descriptor.
  std::chrono::nanoseconds waited{};          // By the last of them, if a SocketGroup read it.
  bool follows_drops = false;  // This host may have dropped some since those before, or among them.
};

// Naming the sender costs a few percent of receiving a datagram.
enum class Senders : std::uint8_t { kNamed, kIgnored };

// Room for the messages of one system call. Only the pages that messages reach take memory.
class ReceiveBatch {
 public:
  // A message longer than `message_bytes` is cut short.
  ReceiveBatch(std::size_t messages, std::size_t message_bytes, Senders senders = Senders::kNamed);
  ~ReceiveBatch();

  std::size_t capacity() const { return messages_.size(); }

 private:
  friend class UdpSocket;
  struct Slot;

  ScratchBuffer memory_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
  std::vector<ReceivedMessage> messages_;
};

class UdpSocket {
 public:
  // Throws std::system_error, naming the address. Port 0 takes any free one.
  explicit UdpSocket(const Endpoint& local, UdpOptions options = {});

  int descriptor() const { return descriptor_.get(); }
  Endpoint local_endpoint() const;
  const IpAddress& bound_address() const { return bound_address_; }

  // What is waiting, up to the batch's capacity or `most`. Valid until the batch is used again.
  std::span<const ReceivedMessage> receive(ReceiveBatch& batch, std::size_t most = SIZE_MAX);

  // Returns 0 or an errno. With a `segment_size`, the kernel cuts `bytes` into datagrams of that size.
  // If there are several and all are full, a shorter `tail` may follow them.
  int send(const Destination& to, ByteView bytes, std::size_t segment_size = 0, ByteView tail = {});

  // Messages that the kernel dropped because the receive buffer was full.
  std::uint64_t drops() const;
  int receive_buffer_bytes() const;
  void ask_for_receive_buffer(int bytes);
  // On all that it sends from now on. Without CAP_NET_ADMIN there is none, and no rule that needs one either.
  void set_mark(std::uint32_t mark);
  std::uint32_t mark() const;
  // Lets an outlet name an IPv4 address that the host lacks. It needs CAP_NET_ADMIN.
  void allow_any_source();

 private:
  void forbid_fragments(bool forbids);

  FileDescriptor descriptor_;
  IpAddress bound_address_;
  bool forbids_fragments_ = false;
};

// See UdpOptions::coalesce.
void set_coalescing(int socket, bool is_on);

// The MTU of the kernel's present route to `to`, if there is one.
std::optional<std::size_t> path_mtu(const Destination& to);

}  // namespace plantain
