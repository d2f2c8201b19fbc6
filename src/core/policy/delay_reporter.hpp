// Decides what a router, of either mode, tells of its links' delays (rule C5). A delay that has been told
// stands until a whole window of readings lies on one side of it, which jitter and passing queues never do.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "core/linkstate/settings.hpp"
#include "core/wire/delay_report.hpp"

namespace plantain {

class DelayReporter {
 public:
  // All ports share it, so a router floods at most once in each.
  static constexpr Duration kWindow = 2s;

  // Zero while the link has none.
  using RoundTrips = absl::FunctionRef<Duration(PortNumber)>;

  // Call it about every 100 ms. `is_wanted` says whether any router asks. Returns whether the report has
  // changed.
  bool advance(const RouterSettings& router, bool is_wanted, RoundTrips read, Instant now);
  const DelayReport& report() const { return report_; }

 private:
  struct Readings {
    Duration least = Duration::max();
    Duration most{};
    int count = 0;

    DelayUnits judge(DelayUnits told) const;
  };

  bool end_window(const RouterSettings& router);

  absl::btree_map<PortNumber, Readings> window_;
  int rounds_ = 0;  // Of readings in it.
  Instant window_end_ = kNever;
  Instant next_reading_{};
  DelayReport report_;
};

}  // namespace plantain
