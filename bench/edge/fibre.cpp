// edge-fibre: joins two network namespaces by TUN devices, `east` in the first and `west` in the second, and
// delays what crosses, for kernels without netem. A burst crosses whole, as on veth. It needs Linux 6.2.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <thread>

#include "edge/hosts.hpp"

namespace plantain {
namespace {

FileDescriptor make_device(const Host& host, std::string_view name) {
  constexpr unsigned kUdpSegments = 0x60;  // TUN_F_USO4 and TUN_F_USO6, which Debian 12's headers lack.
  host.enter();
  FileDescriptor device(checked(::open("/dev/net/tun", O_RDWR | O_NONBLOCK), "/dev/net/tun"));
  ifreq request{};
  name.copy(request.ifr_name, name.size());
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  checked(::ioctl(device.get(), TUNSETIFF, &request), "TUNSETIFF");
  checked(::ioctl(device.get(), TUNSETOFFLOAD, TUN_F_CSUM | kUdpSegments), "TUNSETOFFLOAD");
  return device;
}

// What it has no room for waits in the device.
[[noreturn]] void carry(const FileDescriptor& from, const FileDescriptor& to, Duration delay) {
  constexpr std::size_t kLargest = 66'000;
  constexpr std::size_t kPlaces = 4096;
  Bytes ring(kPlaces * kLargest);
  std::deque<std::pair<Instant, ByteView>> under_way;
  for (std::size_t next = 0;;) {
    const Instant now = Instant::clock::now();
    if (!under_way.empty() && now >= under_way.front().first) {
      const ByteView packet = under_way.front().second;
      std::ignore = ::write(to.get(), packet.data(), packet.size());
      under_way.pop_front();
    }
    if (next + kLargest > ring.size()) next = 0;
    const std::size_t oldest =
        under_way.empty() ? ring.size() : under_way.front().second.data() - ring.data();
    if (oldest >= next && oldest < next + kLargest) continue;
    const ssize_t size = ::read(from.get(), &ring[next], kLargest);
    if (size <= 0) continue;
    under_way.emplace_back(now + delay, ByteView(ring).subspan(next, size));
    next += size;
  }
}

}  // namespace
}  // namespace plantain

int main(int count, char** arguments) try {
  using namespace plantain;
  std::array<Host, 2> ends;
  double round_trip_ms = 0;
  CLI::App app("Delays what crosses between two network namespaces");
  app.add_option("first", ends[0].space)->required();
  app.add_option("second", ends[1].space)->required();
  app.add_option("round-trip-ms", round_trip_ms)->required()->check(CLI::Range(0.0, 1000.0));
  app.add_option("--cores", ends[0].cores, "It keeps two busy")->required();
  CLI11_PARSE(app, count, arguments);

  const FileDescriptor east = make_device(ends[0], "east");
  const FileDescriptor west = make_device(ends[1], "west");
  const auto delay = std::chrono::round<Duration>(round_trip_ms * 0.5ms);
  const std::jthread back([&] { ends[0].pin_thread(1), carry(west, east, delay); });
  ends[0].pin_thread(0);
  carry(east, west, delay);
} catch (const std::exception& error) {
  std::cerr << "edge-fibre: " << error.what() << '\n';
  return 1;
}
