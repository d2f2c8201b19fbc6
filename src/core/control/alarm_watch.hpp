// Notices when false alarms are common anywhere in the network (rule D2). In a large network each link
// is seldom late, so no link learns patience by itself, while every router pays for every alarm.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

class AlarmWatch {
 public:
  void raised(Address link, Instant now) { raised_[link] = now; }
  void confirmed(Address link) { raised_.erase(link); }

  // `link` and `far_end` name the two ends. One flapping link or one paused router is not a pattern.
  void cleared(Address link, RouterId far_end, Instant now) {
    const auto alarm = raised_.extract(link);
    if (!alarm || now - alarm.mapped() > kLongestFalseAlarm) return;
    const std::pair<RouterId, RouterId> ends = std::minmax(link.router, far_end);
    if (now < last_ + kApart || ends == last_ends_) return;
    in_a_row_ = now < last_ + kMemory ? in_a_row_ + 1 : 1;
    last_ = now;
    last_ends_ = ends;
    if (in_a_row_ >= kPattern) lesson_ = now - alarm.mapped();
  }

  // How long the latest of a run of false alarms lasted.
  std::optional<Duration> take_lesson() { return std::exchange(lesson_, std::nullopt); }

 private:
  static constexpr Duration kApart = 100ms;
  static constexpr Duration kMemory = 1s;
  static constexpr int kPattern = 3;

  std::map<Address, Instant> raised_;
  Instant last_ = Instant::min();
  std::pair<RouterId, RouterId> last_ends_;
  int in_a_row_ = 0;
  std::optional<Duration> lesson_;
};

}  // namespace plantain
