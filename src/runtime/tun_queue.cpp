#include "runtime/tun_queue.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <array>

namespace plantain {
namespace {

// In packets. The device should hold about as many through a stall as the sockets do.
constexpr int kStockQueueLength = 500;
constexpr int kQueueLength = 2000;

// An unprivileged router may use a device that was made for it, and then that must be up already.
void try_to_bring_up(ifreq request) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::ioctl(socket.get(), SIOCGIFTXQLEN, &request) == 0 && request.ifr_qlen == kStockQueueLength) {
    request.ifr_qlen = kQueueLength;
    ::ioctl(socket.get(), SIOCSIFTXQLEN, &request);
  }
  if (::ioctl(socket.get(), SIOCGIFFLAGS, &request) < 0) return;
  request.ifr_flags |= IFF_UP;
  ::ioctl(socket.get(), SIOCSIFFLAGS, &request);
}

}  // namespace

FileDescriptor open_tun_queue(const std::string& name, bool is_one_of_several) {
  const std::string failure = "cannot open the TUN device " + name;
  if (name.empty() || name.size() >= IFNAMSIZ)
    throw std::system_error(ENAMETOOLONG, std::generic_category(), failure);
  FileDescriptor queue(checked(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), failure));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | (is_one_of_several ? IFF_MULTI_QUEUE : 0);
  checked(::ioctl(queue.get(), TUNSETIFF, &request), failure);
  // A device that outlived another program keeps that program's header size.
  const int header_size = sizeof(OffloadHeader);
  checked(::ioctl(queue.get(), TUNSETVNETHDRSZ, &header_size), failure);
  // If this is refused, the kernel segments and checksums by itself.
  ::ioctl(queue.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6);
  try_to_bring_up(request);
  return queue;
}

bool TunQueue::read(const std::function<void(MutableByteView)>& accept) {
  const ssize_t size = ::read(descriptor(), read_buffer_.get(), kReadSize);
  if (size < 0 && errno == EBADFD) descriptor_ = {};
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
  return ::writev(descriptor(), parts.data(), parts.size()) >= 0;
}

void TunQueue::write_plain(ByteView packet) {
  if (!write({}, packet)) counters_[IoEvent::kDeliveryFailed].add();
}

}  // namespace plantain
