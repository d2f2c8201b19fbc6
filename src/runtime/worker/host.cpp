#include "runtime/worker/host.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>
#include <utility>

#include "common/base/thread_priority.hpp"
#include "common/input/text_file.hpp"

namespace plantain {
namespace {

// Threads that each of the other cores is taken to explain.
constexpr long kUsualQueue = 2;

enum Column { kUser, kNice, kSystem, kIdle, kIoWait, kInterrupts, kSoftInterrupts, kStolen, kColumns };

cpu_set_t own_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

long count_own_cores() {
  const cpu_set_t cores = own_cores();
  return CPU_COUNT(&cores);
}

std::string text_of(const std::filesystem::path& file) {
  return ::access(file.c_str(), R_OK) == 0 ? read_text_file(file, 1 << 16) : "";
}

// Without a quota, cpu.max begins with "max", and version 1's file holds -1.
bool limits_cpu(const std::filesystem::path& group) {
  const std::string quota = text_of(group / "cpu.max") + text_of(group / "cpu.cfs_quota_us");
  return std::strtoll(quota.c_str(), nullptr, 10) > 0;
}

}  // namespace

LinuxHost::LinuxHost(int routers_nice)
    : statistics_(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      routers_nice_(routers_nice),
      granted_nice_(thread_nice()) {}

CoreQueueing LinuxHost::queueing() {
  std::array<char, 80> text{};
  if (::pread(statistics_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  char* next = text.data();
  const auto number = [&] { return std::strtoull(next, &next, 10); };
  return {Duration(number()), Duration(number()), number()};
}

Duration LinuxHost::cpu_used() { return cpu_time(CLOCK_THREAD_CPUTIME_ID); }

CoreTicks LinuxHost::ticks() {
  std::ifstream statistics("/proc/stat");
  return ticks_of(own_cores(), statistics);
}

double LinuxHost::runnable_threads() {
  static const long kAllCores = ::sysconf(_SC_NPROCESSORS_ONLN);
  std::ifstream load("/proc/loadavg");
  return runnable_threads_of(load, count_own_cores(), kAllCores);
}

bool LinuxHost::has_quota() { return has_cpu_quota(); }

bool LinuxHost::has_cores_for(unsigned workers) {
  return std::cmp_equal(count_own_cores(), workers) &&
         std::cmp_less(workers, ::sysconf(_SC_NPROCESSORS_ONLN));
}

void LinuxHost::set_nice(int steps) {
  // A value that an operator has given the thread stands.
  if (thread_nice() != granted_nice_) return;
  // Linux refuses a value past the limit, and does not grant the nearest.
  for (int nice = routers_nice_ + steps; nice != granted_nice_; ++nice) {
    set_thread_nice(nice);
    if (nice > granted_nice_ || thread_nice() == nice) break;
  }
  granted_nice_ = thread_nice();
}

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

double runnable_threads_of(std::istream& load, long own_cores, long all_cores) {
  double average = 0;
  long runnable = 0;
  load >> average >> average >> average >> runnable;
  return static_cast<double>(runnable - kUsualQueue * (all_cores - own_cores)) /
         static_cast<double>(own_cores);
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

}  // namespace plantain
