// Counts false alarms anywhere in the network (rule L4). In a large network each link is seldom late, so no
// link learns patience by itself, while every router pays for every alarm.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>

#include "common/base/ids.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

class FalseAlarmMonitor {
 public:
  void raised(Address link, Instant now) { raised_[link] = now; }
  void confirmed(Address link) { raised_.erase(link); }
  void cleared(Address link, Instant now) {
    const auto alarm = raised_.extract(link);
    if (!alarm || now - alarm.mapped() > kLongestFalseAlarm) return;
    recent_ = recent(now) + 1;
    counted_ = now;
  }

  // How much longer a silence must last before it is flooded. The more alarms, the fewer follow. A large
  // network begins with some, since its first burst of alarms can make enough hosts late to raise the next.
  Duration hesitation(std::size_t routers, Instant now) const {
    const double alarms = recent(now);
    const double for_size =
        std::clamp((static_cast<double>(routers) - kSmallNetwork) / kRoutersPerStep, 0.0, kMostForSize);
    const double steps = alarms * std::max(1.0, alarms / kStorm) + for_size;
    return std::min(std::chrono::duration_cast<Duration>(kStep * steps), kLongestFalseAlarm);
  }

 private:
  static constexpr Duration kStep = 1ms;
  static constexpr double kStorm = 10;
  static constexpr double kSmallNetwork = 60;
  static constexpr double kRoutersPerStep = 20;
  static constexpr double kMostForSize = 80;
  static constexpr std::chrono::duration<double> kMemory = 1s;

  double recent(Instant now) const { return recent_ * std::exp((counted_ - now) / kMemory); }

  std::map<Address, Instant> raised_;
  double recent_ = 0;
  Instant counted_{};
};

}  // namespace plantain
