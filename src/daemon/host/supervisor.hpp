// A process that removes a router's installed routes when the router has ended or its whole process stands
// still. A persistent device keeps them, and BGP, or a host whose firewall was reloaded, would go on using
// them.
#pragma once

#include <sys/types.h>

#include "common/base/file_descriptor.hpp"
#include "common/base/ids.hpp"
#include "daemon/process/step_thread.hpp"
#include "runtime/tun/tun_device.hpp"

namespace plantain {

// The router's own program is the supervisor when it is run under this name.
inline constexpr std::string_view kSupervisorName = "plantain-watch";
// Returns an exit code, once the router has gone.
int run_supervisor();

// The router's side. It starts the process, and starts it again if it ends.
class Supervisor {
 public:
  struct Order {
    RouterId router{};       // None until there is an order.
    bool is_border = false;  // Otherwise it is beside an IGP.
    Duration patience{};     // With a router that stands still,
    Duration grace{};        // and for the successor of one that has ended.
  };

  // `routes_removed` is called on a thread of its own, in a router that has stood still.
  Supervisor(std::shared_ptr<const TunDevice> device, std::function<void()> routes_removed)
      : device_(std::move(device)), routes_removed_(std::move(routes_removed)) {}

  void guard(const Order& order);

 private:
  StepThread::Rest step();
  FileDescriptor start_process();
  void send_sign(const FileDescriptor& socket) const;

  const std::shared_ptr<const TunDevice> device_;
  const std::function<void()> routes_removed_;
  LatestBox<Order> new_order_;
  Order order_;
  FileDescriptor presence_;  // Tells an earlier life's supervisor that it has a successor.
  pid_t process_ = 0;
  // Not on the thread at first: a child holds a copy of each socket for a moment, and the router is about to
  // close some and bind their ports again.
  FileDescriptor socket_ = start_process();
  StepThread thread_{"sentinel", {}, [this] { return step(); }};
};

}  // namespace plantain
