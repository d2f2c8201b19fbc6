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

// Hands what it sends straight to the next router.
struct Relay : ForwarderShell {
  void send(const LinkSession& /*link*/, ByteView datagrams, std::size_t segment_size) override {
    for_each_segment(datagrams, segment_size, [&](ByteView datagram) { next->forwarder.receive(datagram); });
  }
  void deliver(ByteView /*ip_packet*/) override { ++delivered; }

  Forwarder forwarder{{}, *this};
  Relay* next = nullptr;
  std::size_t delivered = 0;
};

TEST(Forwarding, AllocatesNothingAtIngressInTransitOrAtEgress) {
  std::map<int, StaticRouter> routers = static_line(3);
  const std::array<PathHop, 2> path{{{RouterId{1}, PortNumber{2}}, {RouterId{2}, PortNumber{3}}}};
  routers[1].use_path(encode_path_id(path, RouterId{3}), 3);
  std::array<Relay, 3> line;
  for (int i = 0; i < 3; ++i) {
    line[i].next = &line[(i + 1) % 3];
    line[i].forwarder.install(routers[i + 1].table());
  }
  Bytes packets;
  for (std::size_t size = 64; size <= kCustomerMtu; ++size)
    append_bytes(packets, ip_packet(flow_between(1, 3), size));

  const std::size_t before = allocations;
  line[0].forwarder.inject(packets);
  for (Relay& relay : line) relay.forwarder.flush();
  EXPECT_EQ(allocations, before);
  EXPECT_GT(before, 0);
  EXPECT_EQ(line[2].delivered, kCustomerMtu - 63);
}

}  // namespace
}  // namespace plantain
