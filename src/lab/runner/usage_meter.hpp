// What a host's routers have used, by their own counters. It may be called from any one thread.
#pragma once

#include <map>

#include "lab/runner/fleet.hpp"

namespace plantain {

// Totals since the routers were started. What a killed router used since it was last asked is missing.
struct Usage {
  Instant time{};
  double control_seconds = 0;  // CPU for link state, routes and paths.
  double planner_seconds = 0;  // The part of that which went to searches.
  double process_seconds = 0;
  double adverts_stored = 0;
  double control_bytes = 0;
  double overflows = 0;  // Messages that a data socket or an access port had no room for.

  Usage& operator+=(const Usage& other);
};

// What was used between two readings, with their distance as `time.time_since_epoch()`.
Usage operator-(const Usage& later, const Usage& earlier);
inline double seconds_of(const Usage& span) { return to_seconds(span.time.time_since_epoch()); }

class UsageMeter {
 public:
  explicit UsageMeter(const Fleet& fleet) : fleet_(fleet) {}

  Usage read();
  // Asks one router, if it runs here, so that later readings include what it has used until now.
  void note(RouterIndex router);

 private:
  void ask(const RunningRouter& router);

  const Fleet& fleet_;
  std::map<pid_t, Usage> by_process_;
};

// The largest proportional set size among the running routers, in MiB.
double largest_pss_mib(const Fleet& fleet);

}  // namespace plantain
