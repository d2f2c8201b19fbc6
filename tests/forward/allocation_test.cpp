#include <gtest/gtest.h>

#include <cstdlib>

#include "core/forward/forwarder.hpp"
#include "support/static_network.hpp"

namespace {

thread_local std::size_t allocations = 0;

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t size) {
  ++allocations;
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return std::malloc(size);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept { std::free(memory); }

namespace plantain {
namespace {

// Hands what it sends straight to the neighbour.
struct Relay : ForwarderShell {
  void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
            std::uint8_t /*tos*/) override {
    for_each_segment(datagrams, segment_size, [&](ByteView datagram) {
      const bool is_lost = to_lose > 0 && datagram.size() > 1000 && ++large_sent % 100 == 0;
      to_lose -= is_lost;
      if (!is_lost) line[raw(link.neighbor) - 1].forwarder.receive(datagram);
    });
  }
  void judge(const LaneStatus& /*verdict*/) override {}
  void deliver(ByteView /*ip_packet*/) override { ++delivered; }

  Forwarder forwarder{{}, *this};
  Relay* line = nullptr;
  std::size_t delivered = 0;
  std::size_t to_lose = 0;
  std::size_t large_sent = 0;
};

class Forwarding : public testing::Test {
 protected:
  static constexpr std::size_t kPackets = kCustomerMtu - 63;

  Forwarding() {
    const std::array<PathHop, 2> path{{{RouterId{1}, PortNumber{2}}, {RouterId{2}, PortNumber{3}}}};
    routers[1].use_path(encode_path_id(path, RouterId{3}), 3);
    for (int i = 0; i < 3; ++i) {
      line[i].line = line.data();
      line[i].forwarder.install(routers[i + 1].table());
    }
    for (std::size_t size = 64; size <= kCustomerMtu; ++size)
      append_bytes(packets, ip_packet(flow_between(1, 3), size));
  }

  // Returns how many allocations it took.
  std::size_t carry(Duration time, std::size_t losses = 0) {
    const std::size_t before = allocations;
    line[0].to_lose = losses;
    for (Relay& relay : line) relay.forwarder.set_time(now);
    line[0].forwarder.inject(packets);
    for (const Instant end = now + time; now < end; now += 1ms) {
      for (Relay& relay : line) relay.forwarder.set_time(now);
      for (Relay& relay : line) relay.forwarder.advance();
    }
    return allocations - before;
  }

  std::map<int, StaticRouter> routers = static_line(3);
  std::array<Relay, 3> line;
  Bytes packets;
  Instant now{1h};
};

TEST_F(Forwarding, AllocatesNothingOnceItsBuffersHaveGrown) {
  EXPECT_GT(carry(5ms), 0);
  for (int round = 0; round < 2; ++round) carry(5ms);
  EXPECT_EQ(carry(5ms), 0);
  EXPECT_EQ(line[2].delivered, 4 * kPackets);
}

TEST_F(Forwarding, RepairAllocatesForEachLossAndNotForEachPacket) {
  constexpr std::size_t kLosses = 4;
  for (int round = 0; round < 3; ++round) carry(20ms, kLosses);
  EXPECT_LE(carry(20ms, kLosses), 10 * kLosses);
  EXPECT_EQ(line[0].to_lose, 0);
  EXPECT_EQ(line[2].delivered, 4 * kPackets);
}

}  // namespace
}  // namespace plantain
