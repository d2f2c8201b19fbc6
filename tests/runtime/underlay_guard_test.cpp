#include "runtime/underlay_guard.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "core/forward/ip_packet.hpp"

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

class UnderlayGuardTest : public testing::Test {
 protected:
  UnderlayGuardTest() {
    guard.set_routers({*Endpoint::parse("192.0.2.1:7000"), *Endpoint::parse("[2001:db8::1]:65533")});
  }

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

TEST_F(UnderlayGuardTest, RefusesAHelloOnlyFromARouterOfTheNetworkAndOutsideATunnel) {
  const SharedKey ours{KeyId{1}, {1}};
  guard.set_routers({}, {{KeyId{2}, {2}}, ours});
  RouteTable routes(10);
  routes[9].port = PortNumber{1};
  guard.set_routes(std::make_shared<RouteTable>(routes));
  const auto carrying = [](const Bytes& payload) {
    Bytes bytes = packet("10.0.0.1:7000", "10.0.0.2:7000");
    bytes.insert(bytes.end(), payload.begin(), payload.end());
    set_ip_length(bytes);
    return bytes;
  };
  Hello hello{.stage = HelloStage::kOffer, .sender = {RouterId{9}}, .mtu = kMinMtu};
  EXPECT_TRUE(guard.refuses(carrying(encode_hello(hello, ours))));
  EXPECT_FALSE(guard.refuses(carrying(encode_hello(hello, {KeyId{1}, {3}}))));
  EXPECT_FALSE(guard.refuses(carrying(carrying(encode_hello(hello, ours)))));
  for (const int outsider : {8, 10}) {
    hello.sender.router = RouterId(outsider);
    EXPECT_FALSE(guard.refuses(carrying(encode_hello(hello, ours))));
  }
}

TEST_F(UnderlayGuardTest, ForgetsAFormerNeighbour) {
  guard.set_routers({});
  EXPECT_FALSE(guard.refuses(packet("10.0.0.1:40000", "192.0.2.1:7000")));
}

}  // namespace
}  // namespace plantain
