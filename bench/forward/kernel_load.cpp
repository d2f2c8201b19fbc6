// kernel-load INTERFACE SIZE SECONDS: what forwarding one IPv4 packet costs the kernel, in nanoseconds.
//
// Frames written to a veth are received and forwarded within the same system call. Slices of frames for
// the router's address alternate with slices for another address, which it drops unread. The difference
// leaves out the cost of making and receiving a packet, so it is the kernel's best case. See kernel.py.
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>

#include <array>
#include <iostream>

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"
#include "core/forward/ip_packet.hpp"
#include "forward/workload.hpp"

namespace plantain {
namespace {

constexpr std::size_t kBatch = 64;
constexpr int kBatchesPerSlice = 100;
constexpr std::uint8_t kRouter = 1;  // The last byte of a MAC address.
constexpr std::uint8_t kNobody = 2;

AddressPool addresses() {
  AddressPool pool{.own = {{IpAddress::parse("10.255.0.1").value()}}};
  for (int site = 0; site < 420; ++site) {
    pool.others.push_back({{.bytes = {10, std::uint8_t(site / 256), std::uint8_t(site % 256)}}});
  }
  return pool;
}

class FrameSource {
 public:
  FrameSource(const char* interface, std::size_t size)
      : socket_(checked(::socket(AF_PACKET, SOCK_RAW, 0), "AF_PACKET")),
        workload_({addresses()}, size, false) {
    const sockaddr_ll device{.sll_family = AF_PACKET, .sll_ifindex = int(::if_nametoindex(interface))};
    checked(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&device), sizeof device), interface);
  }

  Duration time_slice(std::uint8_t destination) {
    const Instant start = Instant::clock::now();
    for (int batch = 0; batch < kBatchesPerSlice; ++batch) send_batch(destination);
    return Instant::clock::now() - start;
  }

 private:
  void send_batch(std::uint8_t destination) {
    std::array<iovec, kBatch> buffers;
    std::array<mmsghdr, kBatch> messages{};
    for (std::size_t i = 0; i < kBatch; ++i) {
      std::uint8_t* frame = frames_[i].data();
      store(frame, ethhdr{{2, 0, 0, 0, 0, destination}, {2, 0, 0, 0, 0, 9}, htons(ETH_P_IP)});
      buffers[i] = {frame, ETH_HLEN + workload_.write({0, sent_++}, frame + ETH_HLEN)};
      messages[i].msg_hdr = {.msg_iov = &buffers[i], .msg_iovlen = 1};
    }
    checked(::sendmmsg(socket_.get(), messages.data(), kBatch, 0), "sendmmsg");
  }

  FileDescriptor socket_;
  Workload workload_;
  std::uint64_t sent_ = 0;
  std::array<std::array<std::uint8_t, ETH_HLEN + kCustomerMtu>, kBatch> frames_;
};

void run(const char* interface, std::size_t size, double seconds) {
  FrameSource source(interface, size);
  Duration extra{};
  std::uint64_t forwarded = 0;
  for (const auto stop = Instant::clock::now() + seconds * 1s; Instant::clock::now() < stop;) {
    extra += source.time_slice(kRouter);
    extra -= source.time_slice(kNobody);
    forwarded += kBatch * kBatchesPerSlice;
  }
  std::cout << forwarded << ' ' << extra / 1.0ns / forwarded << '\n';
}

}  // namespace
}  // namespace plantain

int main(int count, char** arguments) try {
  if (count != 4) throw std::invalid_argument("usage: kernel-load INTERFACE SIZE SECONDS");
  plantain::run(arguments[1], std::stoul(arguments[2]), std::stod(arguments[3]));
} catch (const std::exception& error) {
  std::cerr << "kernel-load: " << error.what() << '\n';
  return 1;
}
