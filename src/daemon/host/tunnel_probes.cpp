#include "daemon/host/tunnel_probes.hpp"

#include "runtime/base/capture_settings.hpp"
#include "runtime/netlink/netlink.hpp"
#include "runtime/tun/tap_frame.hpp"
#include "runtime/udp/udp_socket.hpp"

namespace plantain {
namespace {

constexpr std::uint16_t kDiscardPort = 9;
// Ciphers pad to a divisor of this, so a tunnel adds as much to each probe.
constexpr std::uint16_t kProbeSizeStep = 16;
// A few raise a suspicion cheaply. Other traffic all but never has the sizes of all, in their drawn order.
constexpr std::size_t kFewProbes = 3;
constexpr std::size_t kAllProbes = 16;
constexpr std::ptrdiff_t kMostBetweenProbes = 4;
constexpr int kMissesToClear = 3;

bool may_hide_its_packets(const Destination& link) {
  const std::optional<KernelInterface> way = kernel_interface(kernel_way_to(link));
  return way && (way->is_tun || way->hardware_address.size() != sizeof(EthernetAddress));
}

// `passed` is in order of its ends.
bool has_sizes(std::span<const PacketSizes::Entry> passed, std::span<const std::uint16_t> sent) {
  for (auto first = passed.begin(); first != passed.end(); ++first) {
    auto last = first;
    const auto comes_soon = [&](std::uint16_t size) {
      const auto end = last + std::min(passed.end() - last, kMostBetweenProbes + 2);
      last = std::find_if(last + 1, end, [&](const PacketSizes::Entry& each) {
        return each.ends == first->ends && each.size - size == first->size - sent.front();
      });
      return last != end;
    };
    if (first->size > sent.front() && std::ranges::all_of(sent.subspan(1), comes_soon)) return true;
  }
  return false;
}

}  // namespace

std::set<PortNumber> TunnelProbes::run(const std::map<PortNumber, Destination>& links, PacketSizes& passed) {
  std::map<PortNumber, Link> before = std::exchange(links_, {});
  for (const auto& [port, neighbor] : links) {
    if (may_hide_its_packets(neighbor)) links_[port] = before[port];
  }
  if (links_.empty()) return {};
  std::vector<PacketSizes::Entry> entries = passed.take();
  std::ranges::stable_sort(entries, {}, &PacketSizes::Entry::ends);
  std::set<PortNumber> swallowed;
  for (auto& [port, link] : links_) {
    const bool is_seen = !link.sent.empty() && has_sizes(entries, link.sent);
    link.misses_left = is_seen && link.sent.size() == kAllProbes ? kMissesToClear : link.misses_left - 1;
    link.misses_left = std::max(link.misses_left, 0);
    if (link.misses_left > 0) swallowed.insert(port);
    link.sent.clear();
    for (std::size_t steps = 1; steps <= kAllProbes; ++steps) link.sent.push_back(steps * kProbeSizeStep);
    std::ranges::shuffle(link.sent, random_);
    if (!is_seen && link.misses_left == 0) link.sent.resize(kFewProbes);
    Destination to = links.at(port);
    to.endpoint.port = kDiscardPort;
    UdpSocket socket(Endpoint{{to.endpoint.address.family}});
    socket.set_mark(kLinkMark);
    for (const std::uint16_t size : link.sent) socket.send(to, Bytes(size));
  }
  return swallowed;
}

}  // namespace plantain
