#include "runtime/tun/tun_device.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/utsname.h>

#include <cstring>

#include "runtime/netlink/netlink.hpp"
#include "runtime/netlink/queue_stats.hpp"
#include "runtime/tun/offload.hpp"
#include "runtime/tun/tun_steering.hpp"

namespace plantain {
namespace {

// In packets. The device should hold about as many through a stall as the sockets do.
constexpr int kStockQueueLength = 500;
constexpr int kQueueLength = 2000;
// All that enters can fall to one worker, as a tunnel does, so each queue holds what several would share.
constexpr int kMostQueuesWorth = 8;

// An unprivileged router may use a device that was made for it, and then that must be up already.
void try_to_bring_up(ifreq request, int queue_length) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::ioctl(socket.get(), SIOCGIFTXQLEN, &request) == 0 && request.ifr_qlen == kStockQueueLength) {
    request.ifr_qlen = queue_length;
    ::ioctl(socket.get(), SIOCSIFTXQLEN, &request);
  }
  if (::ioctl(socket.get(), SIOCGIFFLAGS, &request) < 0) return;
  request.ifr_flags |= IFF_UP;
  ::ioctl(socket.get(), SIOCSIFFLAGS, &request);
}

// Empty if the error's own words will do.
std::string cause_of(int error, const std::string& name, DeviceKind kind, bool is_one_of_several) {
  const std::optional<KernelInterface> found = kernel_interface(name);
  if (!found) return error == EPERM ? ": making it needs CAP_NET_ADMIN" : "";
  if (kind == DeviceKind::kTap && !found->is_tap)
    return ": install_table needs a TAP device; delete that interface, and run `ip tuntap add mode tap`";
  if (kind == DeviceKind::kTun && (!found->is_tun || found->is_tap))
    return ": that interface is not a TUN device (`ip tuntap add mode tun` makes one)";
  if (found->is_multi_queue != is_one_of_several) {
    return is_one_of_several ? ": it was made without multi_queue, which several workers need"
                             : ": it was made with multi_queue, which is only for several workers";
  }
  if (error == EBUSY) return ": another program has it open";
  return error == EPERM ? ": it belongs to another user or group" : "";
}

int flags_for(DeviceKind kind, bool is_one_of_several) {
  return (kind == DeviceKind::kTap ? IFF_TAP : IFF_TUN) | (is_one_of_several ? IFF_MULTI_QUEUE : 0);
}

FileDescriptor open_queue(const std::string& name, DeviceKind kind, bool is_one_of_several,
                          int queue_length) {
  const std::string failure = "cannot open the TUN device " + name;
  if (name.empty() || name.size() >= IFNAMSIZ)
    throw std::system_error(ENAMETOOLONG, std::generic_category(), failure);
  FileDescriptor queue(
      checked(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), failure + ": /dev/net/tun"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = flags_for(kind, is_one_of_several) | IFF_NO_PI | IFF_VNET_HDR;
  if (::ioctl(queue.get(), TUNSETIFF, &request) < 0) {
    const int error = errno;
    throw std::system_error(error, std::generic_category(),
                            failure + cause_of(error, name, kind, is_one_of_several));
  }
  // A device that outlived another program keeps that program's header size.
  const int header_size = sizeof(OffloadHeader);
  checked(::ioctl(queue.get(), TUNSETVNETHDRSZ, &header_size), failure);
  try_to_bring_up(request, queue_length);
  return queue;
}

FileDescriptor copy_of(const FileDescriptor& queue) {
  return FileDescriptor(checked(::fcntl(queue.get(), F_DUPFD_CLOEXEC, 0), "cannot share a TUN device"));
}

// Not if the device has been deleted, renamed or moved, or needs other flags now.
bool is_queue_of(const FileDescriptor& queue, const std::string& name, DeviceKind kind,
                 bool is_one_of_several) {
  constexpr int kCompared = IFF_TUN | IFF_TAP | IFF_MULTI_QUEUE;
  ifreq request{};
  return ::ioctl(queue.get(), TUNGETIFF, &request) == 0 && request.ifr_name == name &&
         kernel_interface(name) && (request.ifr_flags & kCompared) == flags_for(kind, is_one_of_several);
}

// What is refused, the kernel does by itself. Returns whether it passes long UDP packets, as from Linux 6.2.
bool offer_offloads(const FileDescriptor& queue) {
  constexpr unsigned kTcp = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6;
  constexpr unsigned kUdp = 0x20 | 0x40;  // TUN_F_USO4 and TUN_F_USO6, which Debian 12's headers lack.
  if (::ioctl(queue.get(), TUNSETOFFLOAD, kTcp | kUdp) == 0) return true;
  ::ioctl(queue.get(), TUNSETOFFLOAD, kTcp);
  return false;
}

// An older kernel may hand a joined frame to its own VXLAN or Geneve as one datagram.
bool cuts_frames_for_tunnels() {
  utsname system{};
  return ::uname(&system) == 0 && ::strverscmp(system.release, "6.9") >= 0;
}

bool steer_by_flow(const FileDescriptor& queue, const std::string& name, DeviceKind kind) {
  const FileDescriptor program = load_steering_program(link_header_size(kind));
  if (int number = program.get(); program && ::ioctl(queue.get(), TUNSETSTEERINGEBPF, &number) == 0)
    return true;
  spdlog::warn("only one worker reads the TUN device {}, since sharing out its flows needs CAP_BPF: {}", name,
               std::generic_category().message(errno));
  return false;
}

}  // namespace

TunDevice::TunDevice(std::string name, unsigned queues, DeviceKind kind, Kept kept)
    : name_(std::move(name)), kind_(kind), handed_over_(queues), filter_(queues, link_header_size(kind)) {
  if (!kept.queues.empty() && is_queue_of(kept.queues.front(), name_, kind, queues > 1)) {
    unread_since_ = kept.read_until;
  } else {
    kept.queues.clear();
  }
  open(std::move(kept.queues));
}

std::vector<FileDescriptor> TunDevice::queues() const {
  const std::scoped_lock lock(mutex_);
  std::vector<FileDescriptor> copies(queues_.size());
  std::ranges::transform(queues_, copies.begin(), copy_of);
  return copies;
}

void TunDevice::open(std::vector<FileDescriptor> kept) {
  // The kernel would let a second program in, and deal it a share of the flows.
  if (const auto known = kernel_interface(name_);
      kept.empty() && known && known->is_tun && known->has_open_queues) {
    throw std::system_error(EBUSY, std::generic_category(),
                            "cannot open the TUN device " + name_ + ": another program has it open");
  }
  const int workers = static_cast<int>(handed_over_.size());
  // Only the filter can keep a long queue short in an overload.
  const int length = kQueueLength * (filter_.program() ? std::min(workers, kMostQueuesWorth) : 1);
  if (kept.empty()) {
    kept.push_back(open_queue(name_, kind_, workers > 1, length));
  } else {
    ifreq request{};
    name_.copy(request.ifr_name, IFNAMSIZ - 1);
    try_to_bring_up(request, length);
  }
  FileDescriptor first = copy_of(kept.front());
  const bool takes_joined_udp = offer_offloads(first) && cuts_frames_for_tunnels();
  const bool is_steered = workers > 1 && steer_by_flow(first, name_, kind_);
  if (int filter = filter_.program().get(); filter >= 0)
    checked(::ioctl(first.get(), TUNSETFILTEREBPF, &filter), "cannot count the frames of " + name_);
  kept.resize(is_steered ? workers : 1);
  for (FileDescriptor& queue : kept) {
    if (!queue) queue = open_queue(name_, kind_, true, length);
  }
  std::vector<TunQueue::Ends> queues(handed_over_.size());
  for (std::size_t worker = 0; worker < queues.size(); ++worker) {
    FileDescriptor& end = worker == 0 || is_steered ? queues[worker].reading : queues[worker].writing;
    end = copy_of(kept[is_steered ? worker : 0]);
    queues[worker].takes_joined_udp = takes_joined_udp;
    queues[worker].kind = kind_;
  }
  const KernelInterface found = kernel_interface(name_).value_or(KernelInterface{});
  {
    const std::scoped_lock lock(mutex_);
    queues_ = std::move(kept);
  }
  index_ = found.index;
  if (mtu_ != kCustomerMtu) apply_mtu();
  dropped_sends_ = found.dropped_sends;
  first_queue_ = std::move(first);
  for (std::size_t i = 0; i < queues.size(); ++i) handed_over_[i].put(std::move(queues[i]));
}

bool TunDevice::set_mtu(int mtu) { return mtu_.exchange(mtu) == mtu || apply_mtu(); }

bool TunDevice::apply_mtu() const {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  if (::if_indextoname(index_, request.ifr_name) == nullptr) return false;
  if (::ioctl(socket.get(), SIOCGIFMTU, &request) == 0 && request.ifr_mtu == mtu_) return true;
  request.ifr_mtu = mtu_;
  return ::ioctl(socket.get(), SIOCSIFMTU, &request) == 0;
}

bool TunDevice::is_set_up() const { return !kernel_interface(index_) || has_kernel_route_by(index_); }

void TunDevice::count_drops() {
  const std::optional<QueueStats> found = queue_stats(first_queue_, index_);
  queue_length_ = found ? std::max<std::size_t>(found->length, kStockQueueLength) : kLongestQueue;
  if (found && found->dropped_sends > dropped_sends_)
    drops_ += found->dropped_sends - std::exchange(dropped_sends_, found->dropped_sends);
}

// A queue is writable exactly while its device is up.
TunDevice::State TunDevice::state() const {
  pollfd queue{first_queue_.get(), POLLOUT};
  while (::poll(&queue, 1, 0) < 0 && errno == EINTR) continue;
  if ((queue.revents & POLLERR) != 0) return State::kGone;
  return (queue.revents & POLLOUT) != 0 ? State::kUp : State::kDown;
}

}  // namespace plantain
