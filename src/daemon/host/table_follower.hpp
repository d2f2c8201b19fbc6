// Follows `follow_table` and the main table on a thread of its own, below the control thread's priority. That
// only ever passes a finished table on, so BGP's churn delays no reroute.
#pragma once

#include "daemon/process/step_thread.hpp"
#include "runtime/fib/host_tables.hpp"
#include "runtime/tun/tun_device.hpp"

namespace plantain {

class TableFollower {
 public:
  // Called on the follower's thread, with null once no table is followed.
  using Publish = std::function<void(std::shared_ptr<const ExitTable>)>;

  TableFollower(RouterId router, std::shared_ptr<const TunDevice> device, Publish publish)
      : router_(router), device_(std::move(device)), publish_(std::move(publish)) {}

  struct Order {
    std::optional<std::uint32_t> table;
    // With no table: the destinations that are captured, empty for all. None if nothing is.
    std::optional<std::vector<IpPrefix>> captured;
    bool is_reload = false;  // Then what is in use stays until the new table has been read.
  };
  void follow(Order order);

 private:
  StepThread::Rest step();

  const RouterId router_;
  const std::shared_ptr<const TunDevice> device_;
  const Publish publish_;
  LatestBox<Order> new_order_;
  Order order_;
  std::optional<HostTables> tables_;
  bool has_news_ = false;
  Instant publish_at_{};
  Instant old_exits_until_{};
  StepThread thread_{"follow", {.nice = 5, .batch = true}, [this] { return step(); }};
};

}  // namespace plantain
