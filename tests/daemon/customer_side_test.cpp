#include "daemon/host/customer_side.hpp"

#include <gtest/gtest.h>
#include <pthread.h>

#include "daemon/host/succession.hpp"
#include "runtime/loopback.hpp"

namespace plantain {
namespace {

struct DeafShell : ControlShell {
  void send(PortNumber /*port*/, Channel /*channel*/, ByteView /*datagram*/) override {}
  void fill_random(MutableByteView /*bytes*/) override {}
  void reserve_sequence(Sequence /*limit*/) override {}
  void report(const LinkStateEvent& /*event*/) override {}
  void check_link(PortNumber /*port*/) override {}
  LinkStats link_stats(PortNumber /*port*/) const override { return {}; }
  void flush_sends() override {}
  void publish(std::shared_ptr<const ForwardingTable> /*table*/) override {}
  void start_job(std::unique_ptr<PlanJob> /*job*/) override {}
};

// No address space has room for such a stack.
void without_new_threads(const std::function<void()>& action) {
  pthread_attr_t usual;
  pthread_attr_t huge;
  ASSERT_EQ(::pthread_getattr_default_np(&usual), 0);
  ::pthread_attr_init(&huge);
  ::pthread_attr_setstacksize(&huge, std::size_t{1} << 60);
  ASSERT_EQ(::pthread_setattr_default_np(&huge), 0);
  action();
  ::pthread_setattr_default_np(&usual);
}

TEST(CustomerSide, AReloadThatCouldNotStartTheFollowerChangesNothing) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500) || ::access("/dev/net/tun", W_OK) != 0)
      GTEST_SKIP() << "needs a network namespace and a TUN device";
    RouterConfig config;
    config.router.id = RouterId{1};
    config.access.tun = "pl0";
    config.workers = 1;
    DeafShell shell;
    ControlPlane plane(config.router, config.paths, {}, shell, Instant::clock::now());
    const auto inbox = std::make_shared<Inbox>();
    Succession succession(config, false);
    CustomerSide customers(config, succession);
    const auto nothing = [] {};
    customers.watch(inbox, plane, nothing, nothing, nothing);

    config.capture.circuits = {"cust1"};
    ASSERT_EQ(std::system("ip route add unreachable default"), 0);
    without_new_threads([&] { EXPECT_THROW(customers.reconfigure(config), std::system_error); });
    EXPECT_NE(std::system("ip rule | grep -q cust1"), 0);
    customers.reconfigure(config);
    EXPECT_TRUE(eventually([] { return std::system("ip route show table all | grep -q 1120100001") == 0; }));
    inbox->close();
  }).join();
}

}  // namespace
}  // namespace plantain
