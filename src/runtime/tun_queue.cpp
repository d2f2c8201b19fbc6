#include "runtime/tun_queue.hpp"

#include <sys/uio.h>

#include <array>

namespace plantain {

bool TunQueue::read(const std::function<void(MutableByteView)>& accept) {
  const ssize_t size = ::read(descriptor(), read_buffer_.get(), kReadSize);
  if (size < 0 && errno == EBADFD) ends_ = {};
  if (size < static_cast<ssize_t>(sizeof(OffloadHeader))) return false;
  const auto header = load<OffloadHeader>(read_buffer_.get());
  const MutableByteView frame(read_buffer_.get(), std::min<std::size_t>(size, kReadSize));
  if (!finish_offloads(header, frame.subspan(sizeof header), accept)) {
    counters_[IoEvent::kTunMalformed].add();
  } else if ((header.flags & OffloadHeader::kNeedsChecksum) != 0) {
    counters_[IoEvent::kTunChecksumFilled].add();
  }
  return true;
}

void TunQueue::deliver(ByteView packet) {
  if (run_.add(packet)) return;
  flush();
  if (!run_.add(packet)) write_plain(packet);
}

void TunQueue::flush() {
  const std::size_t segments = run_.segments();
  if (segments == 0) return;
  const TcpRun::Joined joined = run_.take();
  if (segments == 1) return write_plain(joined.packet);
  if (write(joined.header, joined.packet)) return;
  counters_[IoEvent::kTunCoalescingRefused].add();
  finish_offloads(joined.header, joined.packet, [this](ByteView segment) { write_plain(segment); });
}

bool TunQueue::write(const OffloadHeader& header, ByteView packet) {
  const std::array<iovec, 2> parts{{{const_cast<OffloadHeader*>(&header), sizeof header},
                                    {const_cast<std::uint8_t*>(packet.data()), packet.size()}}};
  return ::writev(ends_.writing ? ends_.writing.get() : descriptor(), parts.data(), parts.size()) >= 0;
}

void TunQueue::write_plain(ByteView packet) {
  if (!write({}, packet)) counters_[IoEvent::kDeliveryFailed].add();
}

}  // namespace plantain
