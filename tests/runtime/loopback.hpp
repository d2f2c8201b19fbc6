// Real sockets on loopback, for tests.
#pragma once

#include <gtest/gtest.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <thread>

#include "core/forward/forwarder.hpp"
#include "runtime/udp/udp_socket.hpp"
#include "support/ip_packets.hpp"

namespace plantain {

// Asking for this much gets the buffer that a router without privileges gets under net.core.rmem_max's usual
// value.
inline constexpr int kStockLimit = 212'992;

inline Endpoint any_loopback_port() { return {ip("127.0.0.1"), 0}; }
// A port that the kernel chose could be chosen again before it is bound. So this one lies below the kernel's
// range, at an address of this process's own.
inline Endpoint free_loopback_port() {
  static std::uint16_t port = 9000;
  IpAddress address = ip("127.0.0.0");
  store(address.bytes.data(), htonl(0x7f40'0000 + ::getpid()));
  return {address, port += 10};
}

// Moves this thread, and those that it starts, to a new network whose loopback has this MTU.
inline bool enter_network_with_mtu(int mtu) {
  if (::unshare(CLONE_NEWNET) < 0) return false;
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{.ifr_ifrn = {"lo"}};
  request.ifr_mtu = mtu;
  checked(::ioctl(socket.get(), SIOCSIFMTU, &request), "MTU");
  request.ifr_flags = IFF_UP;
  checked(::ioctl(socket.get(), SIOCSIFFLAGS, &request), "up");
  return true;
}

// The limit only ends a test that has already failed.
inline bool becomes_readable(int descriptor) {
  pollfd wanted{descriptor, POLLIN};
  return ::poll(&wanted, 1, 10'000) == 1;
}

template <typename Condition>
bool eventually(Condition holds) {
  const Instant give_up = Instant::clock::now() + 10s;
  while (!holds() && Instant::clock::now() < give_up) std::this_thread::yield();
  return holds();
}

// The kernel starts to stamp arrivals a moment after a host's first socket asks, and until then stamps reads.
inline void await_arrival_stamps() {
  UdpSocket socket(any_loopback_port(), {.stamp_arrivals = true});
  ReceiveBatch batch(1, 1);
  for (;;) {
    socket.send(socket.local_endpoint(), Bytes{1});
    ASSERT_TRUE(becomes_readable(socket.descriptor()));
    const auto before_read = std::chrono::system_clock::now().time_since_epoch();
    if (socket.receive(batch).front().arrival < before_read) return;
  }
}

// Passes each message that arrives to `take`, until `done()`.
template <typename Take, typename Done>
void receive_until(UdpSocket& socket, Take take, Done done) {
  ReceiveBatch batch(8, kMaxUdpPayload);
  while (!done() && becomes_readable(socket.descriptor())) {
    for (const ReceivedMessage& message : socket.receive(batch)) take(message.bytes);
  }
}

inline std::vector<Bytes> receive_datagrams(UdpSocket& socket, std::size_t count) {
  std::vector<Bytes> all;
  receive_until(
      socket, [&](ByteView bytes) { all.emplace_back(bytes.begin(), bytes.end()); },
      [&] { return all.size() >= count; });
  return all;
}

inline std::vector<Bytes> receive_packets(UdpSocket& socket, std::size_t count) {
  std::vector<Bytes> all;
  const auto keep = [&](ByteView packet) { all.emplace_back(packet.begin(), packet.end()); };
  receive_until(
      socket, [&](ByteView bytes) { for_each_ip_packet(bytes, keep); }, [&] { return all.size() >= count; });
  return all;
}

}  // namespace plantain
