#include <gtest/gtest.h>

#include <cstdlib>

#include "core/forward/forwarder.hpp"
#include "support/static_network.hpp"

namespace {

std::size_t allocations = 0;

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
    for_each_segment(datagrams, segment_size,
                     [&](ByteView datagram) { line[raw(link.neighbor) - 1].forwarder.receive(datagram); });
  }
  void judge(const LinkVerdict& /*verdict*/) override {}
  void deliver(ByteView /*ip_packet*/) override { ++delivered; }

  Forwarder forwarder{{}, *this};
  Relay* line = nullptr;
  std::size_t delivered = 0;
};

TEST(Forwarding, AllocatesNothingOnceItsBuffersHaveGrown) {
  std::map<int, StaticRouter> routers = static_line(3);
  const std::array<PathHop, 2> path{{{RouterId{1}, PortNumber{2}}, {RouterId{2}, PortNumber{3}}}};
  routers[1].use_path(encode_path_id(path, RouterId{3}), 3);
  std::array<Relay, 3> line;
  for (int i = 0; i < 3; ++i) {
    line[i].line = line.data();
    line[i].forwarder.install(routers[i + 1].table());
  }
  Bytes packets;
  for (std::size_t size = 64; size <= kCustomerMtu; ++size)
    append_bytes(packets, ip_packet(flow_between(1, 3), size));

  Instant now{1h};
  const auto carry = [&] {
    for (Relay& relay : line) relay.forwarder.set_time(now);
    line[0].forwarder.inject(packets);
    for (int turn = 0; turn < 5; ++turn, now += 1ms) {
      for (Relay& relay : line) relay.forwarder.set_time(now);
      for (Relay& relay : line) relay.forwarder.advance();
    }
  };
  for (int round = 0; round < 3; ++round) carry();
  const std::size_t before = allocations;
  carry();
  EXPECT_EQ(allocations, before);
  EXPECT_GT(before, 0);
  EXPECT_EQ(line[2].delivered, 4 * (kCustomerMtu - 63));
}

}  // namespace
}  // namespace plantain
