// One worker's queue of a TUN device. The kernel passes TCP and UDP in long packets both ways; the network
// carries TCP's as a TcpFrame, and otherwise ordinary ones, with their checksums filled in.
#pragma once

#include <deque>
#include <optional>

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"
#include "core/forward/tcp_frame.hpp"
#include "runtime/base/io_counters.hpp"
#include "runtime/tun/joined_frames.hpp"
#include "runtime/tun/tap_frame.hpp"

namespace plantain {

class TunQueue {
 public:
  // Both are non-blocking, and carry an OffloadHeader before each packet.
  struct Ends {
    FileDescriptor reading;
    FileDescriptor writing;  // Without it, `reading` serves for both.
    bool takes_joined_udp = false;
    DeviceKind kind{};
  };
  // Takes one IP packet or several back to back, which it may overwrite.
  using Accept = std::function<void(MutableByteView)>;

  // It is busy while it delivers this many packets in this time: a quarter of what single writes can carry.
  static constexpr std::size_t kBusyPackets = 500;
  static constexpr Duration kBusyTime = 10ms;
  // Frames that it may have read ahead: a few milliseconds of a busy worker's.
  static constexpr std::size_t kMostAhead = 128;

  // It has no descriptor until replace().
  explicit TunQueue(IoCounters& counters) : counters_(counters) {}

  // -1 if it only writes, or once the device has been deleted.
  int descriptor() const { return ends_.reading.get(); }

  void replace(Ends ends) { ends_ = std::move(ends); }

  struct Read {
    std::size_t frames = 0;
    bool has_more = true;
  };
  // Up to a batch of ordinary packets, and one long one.
  Read read(const Accept& accept);
  // Drops a batch of frames, and counts their packets as stale. It is far quicker than read().
  Read discard();
  // Reads ahead until the device is empty. False if that takes more frames, or more memory than it may have.
  bool read_to_the_end(std::size_t most, const Accept& accept);
  // The egress that the host has chosen for what is being accepted, or kNone.
  RouterId named() const { return named_; }
  // What is being accepted is a TcpFrame.
  bool offers_tcp_frame() const { return offers_tcp_frame_; }
  std::uint64_t frames_read() const { return frames_read_; }
  // Then read() has more, whatever the descriptor says.
  bool has_read_ahead() const { return !ahead_.empty(); }
  // So many of the queue's frames, from its very first on, have all been accepted or dropped.
  std::uint64_t frames_taken() const { return ahead_.empty() ? frames_read_ : ahead_.front().frames_before; }
  // Expedited packets have lately passed, in either direction.
  bool has_voice() const { return has_new_voice_ || voice_until_.has_value(); }
  // The packet may wait for others until flush().
  void deliver(ByteView packet);
  void deliver(const TcpFrame& frame);
  void flush(Instant now);

 private:
  static constexpr std::size_t kHeadroom = sizeof(OffloadHeader) + sizeof(EthernetHeader);
  static constexpr std::size_t kReadSize = kHeadroom + kMaxOffloadedPacket;
  static constexpr std::size_t kMostGathered = 16 << 10;
  static constexpr std::size_t kMostInAShortQueue = 2048;  // Up to 128 MiB.

  static constexpr Duration kVoiceLasts = 100ms;  // Several of a call's packets.

  struct Frame {
    OffloadHeader header;  // Its places count from the packet's start.
    RouterId named{};
    MutableByteView packet;
  };
  struct FrameAhead {
    ScratchBuffer memory;
    Frame frame;
    std::uint64_t frames_before;
  };

  // `to` is the packet's place, with kHeadroom before it.
  std::optional<Frame> read_frame(std::uint8_t* to, std::size_t most = kMaxOffloadedPacket);
  void finish(const Frame& frame, const Accept& accept);
  void let_voice_pass(const Accept& accept);
  // True if it has emptied the device.
  bool read_ahead(std::size_t most, const Accept& accept);
  void take_frame_ahead(const Accept& accept);
  bool is_busy() const { return was_busy_ || delivered_ >= kBusyPackets; }
  void write_all();
  void write_singly(const OffloadHeader& header, std::span<const ByteView> parts);
  bool write(const OffloadHeader& header, std::span<const ByteView> parts);

  Ends ends_;
  IoCounters& counters_;
  ScratchBuffer read_buffer_{kMostGathered + kReadSize};
  std::uint64_t frames_read_ = 0;
  RouterId named_{};
  bool offers_tcp_frame_ = false;
  std::deque<FrameAhead> ahead_;
  std::vector<ScratchBuffer> spare_memory_;
  Instant free_spares_at_{};
  // Since the last flush(), and before.
  bool has_new_voice_ = false;
  std::optional<Instant> voice_until_;
  JoinedFrames frames_;
  Instant counting_since_{};
  std::size_t delivered_ = 0;
  bool was_busy_ = false;
};

}  // namespace plantain
