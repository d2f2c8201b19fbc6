#include "runtime/worker/idle_policy.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>
#include <string>
#include <utility>

#include "common/base/thread_priority.hpp"
#include "common/input/text_file.hpp"

namespace plantain {
namespace {

// How long after its last packet a worker stays awake: if told to poll, and if it has a core to spare.
constexpr Duration kPollingTime = 100ms;
constexpr Duration kSpareTime = 10ms;
// The router's own beats take less than this part of a core, and less than this at a time.
constexpr int kToleratedPart = 16;
constexpr Duration kToleratedLoss = 500us;
constexpr Duration kShortestRest = 2ms;
constexpr Duration kLongestRest = 60s;
constexpr Duration kForgivenAfter = 50ms;

std::string text_of(const std::filesystem::path& file) {
  return ::access(file.c_str(), R_OK) == 0 ? read_text_file(file, 1 << 16) : "";
}

// Without a quota, cpu.max begins with "max", and version 1's file holds -1.
bool limits_cpu(const std::filesystem::path& group) {
  const std::string quota = text_of(group / "cpu.max") + text_of(group / "cpu.cfs_quota_us");
  return std::strtoll(quota.c_str(), nullptr, 10) > 0;
}

}  // namespace

bool has_dedicated_cores(unsigned workers) {
  cpu_set_t allowed;
  return ::sched_getaffinity(0, sizeof allowed, &allowed) == 0 &&
         std::cmp_equal(CPU_COUNT(&allowed), workers) &&
         std::cmp_less(workers, ::sysconf(_SC_NPROCESSORS_ONLN)) && !has_cpu_quota();
}

// Each line is "number:controllers:/group", and version 2 names no controllers.
bool has_cpu_quota(const std::filesystem::path& root) try {
  std::istringstream groups(text_of(root / "proc/self/cgroup"));
  for (std::string number, controllers, group; std::getline(groups, number, ':') &&
                                               std::getline(groups, controllers, ':') &&
                                               std::getline(groups, group);) {
    std::filesystem::path folder = root / "sys/fs/cgroup" / controllers;
    if (limits_cpu(folder)) return true;
    for (const std::filesystem::path& name : std::filesystem::path(group).relative_path()) {
      if (limits_cpu(folder /= name)) return true;
    }
  }
  return false;
} catch (const std::exception&) {
  return true;
}

bool SpareCore::may_stay_awake(Instant now, Duration used) {
  if (is_resting(now)) return false;
  const Duration passed = now - std::exchange(last_round_, now);
  const Duration ran = used - std::exchange(last_used_, used);
  if (!std::exchange(is_awake_, true)) return true;

  lost_ = std::max(lost_ + passed - ran - passed / kToleratedPart, Duration{});
  awake_ += ran;
  if (lost_ <= kToleratedLoss) return true;

  rest_ = awake_ >= kForgivenAfter ? kShortestRest : std::clamp(4 * rest_, kShortestRest, kLongestRest);
  rest_until_ = now + rest_;
  lost_ = awake_ = {};
  is_awake_ = false;
  return false;
}

IdlePolicy::IdlePolicy(Batching batching, unsigned workers)
    : always_polls_(batching == Batching::kPoll),
      has_own_core_(batching == Batching::kAdaptive && has_dedicated_cores(workers)) {}

bool IdlePolicy::stays_awake(Instant now, bool had_data) {
  if (had_data) last_data_ = now;
  if (always_polls_) return now < last_data_ + kPollingTime;
  if (!has_own_core_ || now >= last_data_ + kSpareTime || core_.is_resting(now)) {
    core_.note_sleep();
    return false;
  }
  if (!core_.may_stay_awake(now, cpu_time(CLOCK_THREAD_CPUTIME_ID))) {
    has_own_core_ = !has_cpu_quota();  // One may have been set since.
    return false;
  }
  if (!had_data) ::sched_yield();
  return true;
}

}  // namespace plantain
