#include "runtime/underlay_guard.hpp"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "core/forward/ip_packet.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {
namespace {

constexpr Duration kWarningInterval = 60s;
constexpr std::size_t kUdpHeaderSize = 8;
constexpr std::size_t kFragmentHeaderSize = 8;

// Null unless the packet is UDP as a host sends it for a router: whole, or the first fragment. Later
// fragments are of no use without that, and shrink each time round.
const std::uint8_t* udp_header_of(ByteView packet) {
  if (ip_packet_size(packet) == 0) return nullptr;
  std::size_t offset = ip_header_size(packet);
  std::uint8_t protocol = packet[is_ipv4(packet) ? 9 : 6];
  bool is_first = !is_ipv4(packet) || (load_be16(&packet[6]) & 0x1fff) == 0;
  if (!is_ipv4(packet) && protocol == IPPROTO_FRAGMENT && offset + kFragmentHeaderSize <= packet.size()) {
    protocol = packet[offset];
    is_first = load_be16(&packet[offset + 2]) >> 3 == 0;
    offset += kFragmentHeaderSize;
  }
  return protocol == IPPROTO_UDP && is_first && offset + kUdpHeaderSize <= packet.size() ? &packet[offset]
                                                                                         : nullptr;
}

bool by_port(const Endpoint& a, const Endpoint& b) {
  return std::tie(a.port, a.address) < std::tie(b.port, b.address);
}

}  // namespace

void UnderlayGuard::set_routers(const std::vector<Endpoint>& routers, const std::vector<SharedKey>& keys) {
  std::vector<Endpoint> guarded;
  for (const Endpoint& router : routers) {
    for (unsigned port = router.port; port <= endpoint_of(router, Channel::kData).port; ++port)
      guarded.push_back({router.address, static_cast<std::uint16_t>(port)});
  }
  std::sort(guarded.begin(), guarded.end(), by_port);
  guarded.erase(std::unique(guarded.begin(), guarded.end()), guarded.end());
  news_.put({std::move(guarded), keys});
}

bool UnderlayGuard::is_guarded(const Endpoint& endpoint) const {
  const std::vector<Endpoint>& ports = known_.ports;
  return !ports.empty() && endpoint.port >= ports.front().port && endpoint.port <= ports.back().port &&
         std::binary_search(ports.begin(), ports.end(), endpoint, by_port);
}

// Of a stranger's link only the hellos can be told from those of a customer who runs a network of its own.
bool UnderlayGuard::is_our_hello(ByteView datagram) const {
  const std::optional<DatagramHeader> header = read_header(datagram);
  if (!header || header->version != kWireVersion || header->kind != DatagramKind::kHello) return false;
  const std::optional<Hello> hello = decode_hello(datagram);
  if (!hello || !routes_) return false;
  const std::size_t sender = raw(hello->sender.router);
  if (sender >= routes_->size() || (*routes_)[sender].port == PortNumber::kNone) return false;
  const auto key = std::ranges::find(known_.keys, header->key, &SharedKey::id);
  return key != known_.keys.end() && verify_hello(datagram, *key);
}

bool UnderlayGuard::refuses(ByteView ip_packet) {
  const std::uint8_t* udp = udp_header_of(ip_packet);
  if (udp == nullptr) return false;
  if (const auto news = news_.take()) known_ = std::move(*news);
  const Endpoint from{source_of(ip_packet), load_be16(udp)};
  const Endpoint to{destination_of(ip_packet), load_be16(udp + 2)};
  const ByteView payload = ip_packet.subspan(udp - ip_packet.data() + kUdpHeaderSize);
  if (!is_guarded(from) && !is_guarded(to) && !is_our_hello(payload)) return false;

  counters_[IoEvent::kUnderlayRefused].add();
  if (const Instant now = Instant::clock::now(); now >= next_warning_) {
    next_warning_ = now + kWarningInterval;
    spdlog::warn(
        "refused a link's datagram from {} to {} at the TUN device; its sender has no route to that address "
        "outside this network",
        to_string(from), to_string(to));
  }
  return true;
}

}  // namespace plantain
