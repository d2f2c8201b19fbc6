#include "runtime/worker/idle_meter.hpp"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <string>

#include "runtime/worker/idle_policy.hpp"

namespace plantain {
namespace {

constexpr double kTicksPerSecond = 100;
// The kernel counts in whole ticks, and a look costs as much as two rounds.
constexpr Duration kFirstPeriod = 100ms;
constexpr Duration kIdlePeriod = 400ms;
constexpr Duration kOutOfDate = 2s;

// Threads for each core.
constexpr long kLongQueue = 10;
constexpr long kUsualQueue = 2;

enum Column { kUser, kNice, kSystem, kIdle, kIoWait, kInterrupts, kSoftInterrupts, kStolen, kColumns };

cpu_set_t own_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

}  // namespace

CoreTicks ticks_of(const cpu_set_t& cores, std::istream& statistics) {
  CoreTicks ticks;
  for (std::string line; std::getline(statistics, line);) {
    if (line.starts_with("ctxt ")) ticks.switches = std::strtoll(&line[4], nullptr, 10);
    if (!line.starts_with("cpu")) continue;
    char* next = &line[3];
    if (*next == ' ') continue;  // The sum of all.
    const std::size_t core = std::strtoul(next, &next, 10);
    for (int column = 0; column < kColumns && CPU_ISSET(core, &cores); ++column) {
      const std::int64_t count = std::strtoll(next, &next, 10);
      ticks.all += count;
      if (column == kIdle || column == kIoWait) ticks.idle += count;
    }
  }
  return ticks;
}

bool is_run_queue_long(std::istream& load, long own_cores, long all_cores) {
  double average = 0;
  long runnable = 0;
  load >> average >> average >> average >> runnable;
  return runnable > kLongQueue * own_cores + kUsualQueue * (all_cores - own_cores);
}

bool is_run_queue_long() {
  const cpu_set_t cores = own_cores();
  std::ifstream load("/proc/loadavg");
  return is_run_queue_long(load, CPU_COUNT(&cores), ::sysconf(_SC_NPROCESSORS_ONLN));
}

std::optional<double> IdleMeter::idle_share(Instant now) {
  if (!has_quota_) has_quota_ = has_cpu_quota();
  if (*has_quota_) return 0;
  if (now < last_look_ + (share_ ? kIdlePeriod : kFirstPeriod)) return share_;
  std::ifstream statistics("/proc/stat");
  const CoreTicks ticks = ticks_of(own_cores(), statistics);
  const auto passed = static_cast<double>(std::max<std::int64_t>(ticks.all - last_.all, 1));
  share_ = std::clamp(static_cast<double>(ticks.idle - last_.idle) / passed, 0.0, 1.0);
  if (now > last_look_ + kOutOfDate) share_.reset();
  if (share_) switch_rate_ = static_cast<double>(ticks.switches - last_.switches) / passed * kTicksPerSecond;
  last_look_ = now;
  last_ = ticks;
  return share_;
}

}  // namespace plantain
