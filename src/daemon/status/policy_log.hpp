// Logs when the router cannot do as its operator has asked, and when it can again. These are states and not
// events, so it looks at them now and then, and tells only of those that last from one look to the next.
#pragma once

#include <map>
#include <string>

#include "common/base/time.hpp"

namespace plantain {

class ControlPlane;
class StandbyMonitor;
struct StandbyStatus;

class PolicyLog {
 public:
  void look(const ControlPlane& plane, const StandbyMonitor& standby, Instant now);

 private:
  // What to say when a trouble is over, which also identifies it, and the warning.
  using Troubles = std::map<std::string, std::string>;

  static void add_standby_links(const StandbyStatus& status, Troubles& troubles);
  static void add_old_routers(const ControlPlane& plane, Troubles& troubles);
  static void add_classes(const ControlPlane& plane, Troubles& troubles);

  Instant next_look_{};
  Troubles seen_;
  Troubles told_;
};

}  // namespace plantain
