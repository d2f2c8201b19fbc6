#include "daemon/ports/control_port.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "runtime/loopback.hpp"

namespace plantain {
namespace {

TEST(ControlPort, OnEveryAddressTellsNeighborsOfBothVersionsFromStrangers) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500)) GTEST_SKIP() << "needs a network namespace";
    const auto address = [](const char* text) { return IpAddress::parse(text).value(); };
    ControlPort port({address("::"), 7000});
    port.set_neighbors(std::array{address("127.0.0.2"), address("::1")});
    for (const auto& [from, is_neighbor] :
         {std::pair{"127.0.0.2", true}, {"::1", true}, {"127.0.0.3", false}}) {
      UdpSocket({address(from), 0}).send(Endpoint{address(from), 7000}, Bytes(8));
      UdpSocket& socket = is_neighbor ? port.for_neighbors : port.for_strangers;
      pollfd wanted{socket.descriptor(), POLLIN};
      ASSERT_EQ(::poll(&wanted, 1, 5000), 1) << from;
      ReceiveBatch batch(1, 100);
      EXPECT_EQ(socket.receive(batch).front().sender.address, address(from));
    }
  }).join();
}

}  // namespace
}  // namespace plantain
