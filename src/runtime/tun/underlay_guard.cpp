#include "runtime/tun/underlay_guard.hpp"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "core/forward/edge_policy.hpp"
#include "core/forward/tunnels.hpp"
#include "core/wire/control_message.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {
namespace {

constexpr Duration kWarningInterval = 60s;
constexpr unsigned kMostNestedTunnels = 4;
constexpr std::size_t kMostSessionsOfOthers = 512;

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

bool UnderlayGuard::is_our_hello(const Hello& hello, ByteView datagram, KeyId key_id) const {
  if (is_our_digest(hello.database_digest)) return true;
  if (!table_->routes) return false;
  const RouteTable& routes = *table_->routes;
  const std::size_t sender = raw(hello.sender.router);
  const bool is_reachable = sender < routes.size() && routes[sender].port != PortNumber::kNone;
  if (!is_reachable && hello.sender.router != table_->self) return false;
  const auto key = std::ranges::find(known_.keys, key_id, &SharedKey::id);
  return key != known_.keys.end() && verify_hello(datagram, *key);
}

bool UnderlayGuard::is_own_session(const DatagramHeader& header) const {
  const auto is_named = [&](const LinkTerms& link) {
    const LinkSession* const session = link.session.get();
    return session != nullptr &&
           ((header.to_port == session->port && header.to_session == session->local_session) ||
            (header.to_port == session->neighbor_port && header.to_session == session->remote_session));
  };
  return table_->ports && std::ranges::any_of(*table_->ports, is_named);
}

bool UnderlayGuard::is_our_digest(std::uint64_t digest) const {
  return digest != 0 && std::ranges::any_of(digests_, [&](const auto& own) { return own.load() == digest; });
}

// Only its ends have a session's keys. But its beats tell their sender's digest, which sets them apart from
// those of a customer who runs a network of its own.
bool UnderlayGuard::is_of_our_link(ByteView datagram, const IpAddress& receiver) {
  const std::optional<DatagramHeader> header = read_header(datagram);
  if (!header || header->version != kWireVersion) return false;
  if (header->kind == DatagramKind::kHello) {
    const std::optional<Hello> hello = decode_hello(datagram);
    if (!hello || !is_our_hello(*hello, datagram, header->key)) return false;
    if (hello->echoed_nonce != 0) remember({receiver, static_cast<std::uint32_t>(hello->echoed_nonce)});
    return true;
  }
  const Session session{receiver, header->to_session};
  if (is_own_session(*header) || std::ranges::count(sessions_of_others_, session) != 0) return true;
  const bool has_status = header->kind >= DatagramKind::kControl && header->kind <= DatagramKind::kPulse;
  const auto message = has_status ? decode_control_message(body_of(datagram)) : std::nullopt;
  if (!message || !is_our_digest(message->status.database_digest)) return false;
  remember(session);
  return true;
}

void UnderlayGuard::remember(const Session& session) {
  if (std::ranges::count(sessions_of_others_, session) != 0) return;
  if (sessions_of_others_.size() == kMostSessionsOfOthers)
    sessions_of_others_.erase(sessions_of_others_.begin());
  sessions_of_others_.push_back(session);
}

bool UnderlayGuard::refuses(ByteView ip_packet) {
  if (ip_packet_size(ip_packet) == 0) return false;
  ByteView packet = ip_packet;
  for (unsigned depth = 0; depth <= kMostNestedTunnels && !packet.empty(); ++depth) {
    const Transport transport = transport_of(packet);
    if (transport.protocol == IPPROTO_UDP && transport.bytes.size() >= kUdpHeaderSize) {
      if (const auto news = news_.take()) known_ = std::move(*news);
      const Endpoint from{source_of(packet), load_be16(transport.bytes.data())};
      const Endpoint to{destination_of(packet), load_be16(&transport.bytes[2])};
      // Inside a tunnel, the same addresses may be a customer's private ones.
      const bool has_guarded_end = depth == 0 && (is_guarded(from) || is_guarded(to));
      if (has_guarded_end || is_of_our_link(transport.bytes.subspan(kUdpHeaderSize), to.address)) {
        note_refusal(from, to, depth > 0);
        return true;
      }
    }
    packet = packet_inside(transport);
  }
  if (table_->edge) table_->edge->sizes().note(ip_packet);
  return false;
}

void UnderlayGuard::note_refusal(const Endpoint& from, const Endpoint& to, bool is_tunnelled) {
  counters_[IoEvent::kUnderlayRefused].add();
  const Instant now = Instant::clock::now();
  if (now < next_warning_) return;
  next_warning_ = now + kWarningInterval;
  spdlog::warn(
      "refused a link's datagram from {} to {} at the TUN device; its sender has no route to {} outside this "
      "network",
      to_string(from), to_string(to), is_tunnelled ? "the end of its tunnel" : "that address");
}

}  // namespace plantain
