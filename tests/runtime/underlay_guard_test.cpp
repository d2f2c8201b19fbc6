#include "runtime/tun/underlay_guard.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "core/forward/ip_packet.hpp"
#include "core/wire/control_message.hpp"

namespace plantain {
namespace {

enum class Part { kWhole, kFirst, kLater };

Bytes packet(const char* source, const char* destination, Part part = Part::kWhole,
             std::uint8_t protocol = IPPROTO_UDP) {
  const Endpoint from = *Endpoint::parse(source);
  const Endpoint to = *Endpoint::parse(destination);
  const bool v4 = from.address.family == IpFamily::kV4;
  const std::size_t udp = v4 ? kIpv4HeaderSize : kIpv6HeaderSize + (part == Part::kWhole ? 0 : 8);
  Bytes bytes(udp + 8);
  bytes[0] = v4 ? 0x45 : 0x60;
  store_be16(&bytes[v4 ? 2 : 4], bytes.size() - (v4 ? 0 : kIpv6HeaderSize));
  bytes[v4 ? 9 : 6] = protocol;
  const std::size_t size = from.address.bits() / 8;
  std::uint8_t* addresses = &bytes[v4 ? kIpv4SourceOffset : kIpv6SourceOffset];
  std::copy_n(to.address.bytes.begin(), size, std::copy_n(from.address.bytes.begin(), size, addresses));
  if (part != Part::kWhole && v4) store_be16(&bytes[6], part == Part::kFirst ? 0x2000 : 185);
  if (part != Part::kWhole && !v4) {
    bytes[kIpv6HeaderSize] = std::exchange(bytes[6], IPPROTO_FRAGMENT);
    store_be16(&bytes[kIpv6HeaderSize + 2], part == Part::kFirst ? 1 : 1448);
  }
  store_be16(&bytes[udp], from.port);
  store_be16(&bytes[udp + 2], to.port);
  return bytes;
}

Bytes joined(Bytes front, const Bytes& back) {
  std::ranges::copy(back, std::back_inserter(front));
  return front;
}

Bytes carrying(const Bytes& payload, std::uint8_t protocol = IPPROTO_UDP, const char* to = "10.0.0.2:7000") {
  Bytes bytes = packet(to, to, Part::kWhole, protocol);
  if (protocol != IPPROTO_UDP) bytes.resize(ip_header_size(bytes));
  bytes = joined(bytes, payload);
  set_ip_length(bytes);
  return bytes;
}

Bytes in_frame(const Bytes& ipv4, const Bytes& tags = {}) {
  return joined(joined(Bytes(12, 2), tags), joined({8, 0}, ipv4));
}

std::vector<Bytes> in_each_tunnel(const Bytes& ipv4, const char* to = "10.0.0.2:7000") {
  return {carrying(ipv4, IPPROTO_IPIP, to),
          carrying(carrying(ipv4, IPPROTO_IPIP, "[fd00::2]:1"), IPPROTO_IPV6, to),
          carrying(joined({0, 0, 8, 0}, ipv4), IPPROTO_GRE, to),
          carrying(joined({0x30, 0, 0x65, 0x58, 0, 0, 0, 7, 0, 0, 0, 1}, in_frame(ipv4)), IPPROTO_GRE, to),
          carrying(ipv4, IPPROTO_UDP, to),
          carrying(joined({8, 0, 0, 0, 0, 0, 1, 0}, in_frame(ipv4, {0x81, 0, 0, 5})), IPPROTO_UDP, to),
          carrying(joined({1, 0, 0x65, 0x58, 0, 0, 1, 0, 1, 2, 3, 0}, in_frame(ipv4)), IPPROTO_UDP, to)};
}

Bytes datagram(DatagramKind kind, std::uint32_t session, std::uint64_t digest = 0) {
  Bytes bytes(kHeaderSize);
  store(bytes.data(), DatagramHeader{.kind = kind, .to_port = PortNumber{3}, .to_session = session});
  append_status(bytes, {.database_digest = digest});
  return joined(bytes, Bytes(kTagSize));
}

class UnderlayGuardTest : public testing::Test {
 protected:
  UnderlayGuardTest() {
    guard.set_routers({*Endpoint::parse("192.0.2.1:7000"), *Endpoint::parse("[2001:db8::1]:65533")});
  }

  void install(const ForwardingTable& table) { guard.install(std::make_shared<ForwardingTable>(table)); }

  IoCounters counters;
  UnderlayGuard guard{counters};
};

TEST_F(UnderlayGuardTest, RefusesUdpFromOrToARouterWholeOrAsAFirstFragment) {
  for (const Part part : {Part::kWhole, Part::kFirst}) {
    EXPECT_TRUE(guard.refuses(packet("10.0.0.1:40000", "192.0.2.1:7000", part)));
    EXPECT_TRUE(guard.refuses(packet("192.0.2.1:7000", "10.0.0.1:9000", part)));
    EXPECT_TRUE(guard.refuses(packet("[fd00::1]:40000", "[2001:db8::1]:65534", part)));
  }
  EXPECT_EQ(counters[IoEvent::kUnderlayRefused].value(), 6);
}

TEST_F(UnderlayGuardTest, PassesEverythingElse) {
  EXPECT_FALSE(guard.refuses(packet("10.0.0.1:7000", "10.0.0.2:7000")));
  EXPECT_FALSE(guard.refuses(packet("10.0.0.1:7000", "192.0.2.1:7003")));
  EXPECT_FALSE(guard.refuses(packet("10.0.0.1:7000", "192.0.2.1:7000", Part::kWhole, IPPROTO_TCP)));
  EXPECT_FALSE(guard.refuses(packet("10.0.0.1:7000", "192.0.2.1:7000", Part::kLater)));
  EXPECT_FALSE(guard.refuses(packet("[fd00::1]:1", "[2001:db8::1]:65533", Part::kLater)));
  const Bytes whole = packet("[fd00::1]:1", "[2001:db8::1]:65533", Part::kFirst);
  for (std::size_t size = 0; size < whole.size(); ++size)
    EXPECT_FALSE(guard.refuses(ByteView(whole).first(size)));
}

TEST_F(UnderlayGuardTest, RefusesAHelloOnlyFromARouterOfTheNetwork) {
  const SharedKey ours{KeyId{1}, {1}};
  guard.set_routers({}, {{KeyId{2}, {2}}, ours});
  RouteTable routes(10);
  routes[9].port = PortNumber{1};
  install({.self = RouterId{7}, .routes = std::make_shared<RouteTable>(routes)});
  Hello hello{.stage = HelloStage::kOffer, .sender = {RouterId{9}}, .mtu = kMinMtu};
  EXPECT_TRUE(guard.refuses(carrying(encode_hello(hello, ours))));
  EXPECT_FALSE(guard.refuses(carrying(encode_hello(hello, {KeyId{1}, {3}}))));
  hello.sender.router = RouterId{7};
  EXPECT_TRUE(guard.refuses(carrying(carrying(encode_hello(hello, ours)))));
  for (const int outsider : {8, 10}) {
    hello.sender.router = RouterId(outsider);
    EXPECT_FALSE(guard.refuses(carrying(encode_hello(hello, ours))));
  }
}

TEST_F(UnderlayGuardTest, KnowsAHelloUnderALinksOwnKeyByItsDigest) {
  guard.note_digest(111);
  for (const std::uint64_t digest : {0, 111, 333}) {
    const Hello hello{
        .stage = HelloStage::kOffer, .sender = {RouterId{9}}, .mtu = kMinMtu, .database_digest = digest};
    EXPECT_EQ(guard.refuses(carrying(encode_hello(hello, {KeyId{1}, {3}}))), digest == 111);
  }
}

TEST_F(UnderlayGuardTest, KnowsAnotherRoutersSessionByTheDigestInItsBeat) {
  guard.note_digest(111);
  guard.note_digest(222);
  for (const std::uint64_t foreign : {0, 333})
    EXPECT_FALSE(guard.refuses(carrying(datagram(DatagramKind::kBeat, 5, foreign))));
  EXPECT_FALSE(guard.refuses(carrying(datagram(DatagramKind::kData, 5, 111))));
  EXPECT_TRUE(guard.refuses(carrying(datagram(DatagramKind::kBeat, 5, 111))));
  EXPECT_TRUE(guard.refuses(carrying(datagram(DatagramKind::kData, 5))));
  EXPECT_FALSE(guard.refuses(carrying(datagram(DatagramKind::kData, 6))));
  EXPECT_FALSE(guard.refuses(carrying(datagram(DatagramKind::kData, 5), IPPROTO_UDP, "10.0.0.3:7000")));
}

class GuardWithASession : public UnderlayGuardTest {
 protected:
  GuardWithASession() {
    const LinkSession session{.neighbor_port = PortNumber{3}, .remote_session = 5};
    install({.ports = std::make_shared<PortTable>(PortTable{{}, {std::make_shared<LinkSession>(session)}})});
  }

  const Bytes own = carrying(datagram(DatagramKind::kData, 5));
};

TEST_F(GuardWithASession, RefusesItsDatagramsInTunnelsNestedOrNot) {
  for (const Bytes& once : in_each_tunnel(own)) {
    EXPECT_TRUE(guard.refuses(once));
    for (const Bytes& twice : in_each_tunnel(once, "[fd00::2]:9")) EXPECT_TRUE(guard.refuses(twice));
  }
}

TEST_F(GuardWithASession, NeedsOnlyTheStartOfATunnelledDatagram) {
  const std::size_t spare = body_of(datagram(DatagramKind::kData, 5)).size();
  for (const Bytes& whole : in_each_tunnel(own)) {
    for (std::size_t size = kIpv4HeaderSize; size < whole.size(); ++size) {
      Bytes start(whole.begin(), whole.begin() + size);
      set_ip_length(start);
      EXPECT_EQ(guard.refuses(start), size + spare >= whole.size());
    }
  }
}

TEST_F(GuardWithASession, PassesACustomersTunnelsAndAMirrorOfItsLink) {
  const Bytes customers = carrying(datagram(DatagramKind::kData, 6), IPPROTO_UDP, "192.0.2.1:7000");
  for (const Bytes& tunnelled : in_each_tunnel(customers)) EXPECT_FALSE(guard.refuses(tunnelled));
  const Bytes erspan{0x10, 0, 0x88, 0xbe, 0, 0, 0, 1, 0x10, 0, 0, 1, 0, 0, 0, 0};
  EXPECT_FALSE(guard.refuses(carrying(joined(erspan, in_frame(own)), IPPROTO_GRE)));
}

TEST_F(UnderlayGuardTest, ForgetsAFormerNeighbour) {
  guard.set_routers({});
  EXPECT_FALSE(guard.refuses(packet("10.0.0.1:40000", "192.0.2.1:7000")));
}

}  // namespace
}  // namespace plantain
