// One worker's queue of a TUN device. The kernel passes TCP in long packets both ways; the network only
// ever carries ordinary ones, with their checksums filled in.
#pragma once

#include "common/base/file_descriptor.hpp"
#include "runtime/io_counters.hpp"
#include "runtime/tcp_offload.hpp"

namespace plantain {

class TunQueue {
 public:
  // Both are non-blocking, and carry an OffloadHeader before each packet.
  struct Ends {
    FileDescriptor reading;
    FileDescriptor writing;  // Without it, `reading` serves for both.
  };

  TunQueue(FileDescriptor descriptor, IoCounters& counters)
      : ends_{std::move(descriptor)}, counters_(counters) {}

  // -1 once the device has been deleted.
  int descriptor() const { return ends_.reading.get(); }

  void replace(Ends ends) { ends_ = std::move(ends); }

  // One read, which may stand for many packets. False if nothing was waiting.
  bool read(const std::function<void(MutableByteView)>& accept);
  void deliver(ByteView packet);
  void flush();

 private:
  static constexpr std::size_t kReadSize = sizeof(OffloadHeader) + kMaxOffloadedPacket;

  bool write(const OffloadHeader& header, ByteView packet);
  void write_plain(ByteView packet);

  Ends ends_;
  IoCounters& counters_;
  std::unique_ptr<std::uint8_t[]> read_buffer_{new std::uint8_t[kReadSize]};
  TcpRun run_;
};

}  // namespace plantain
