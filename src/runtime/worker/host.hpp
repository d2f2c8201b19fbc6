// All that a Scheduler asks of the machine, so that a test can be the machine.
#pragma once

#include <sched.h>

#include <filesystem>
#include <istream>
#include <optional>

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"

namespace plantain {

// Totals since a thread started.
struct CoreQueueing {
  Duration ran{};
  Duration waited{};  // Waking an idle core counts too, and takes milliseconds on a busy hypervisor.
  std::uint64_t turns = 0;
};

// Of the cores that a thread may use, since the host started.
struct CoreTicks {
  std::int64_t idle = 0;
  std::int64_t all = 0;       // With what a hypervisor took, during which the cores had work.
  std::int64_t switches = 0;  // Between threads, on any core.
};

class WorkerHost {
 public:
  virtual ~WorkerHost() = default;

  // All 0 if the kernel does not count it.
  virtual CoreQueueing queueing() = 0;
  virtual Duration cpu_used() = 0;
  // Costs as much as two rounds.
  virtual CoreTicks ticks() = 0;
  // How many threads want each of the cores at this moment.
  virtual double runnable_threads() = 0;
  virtual bool has_quota() = 0;
  // Whether the router is confined to one core for each worker, out of more.
  virtual bool has_cores_for(unsigned workers) = 0;
  // Above the value that the router was started with, or as near as is allowed.
  virtual void set_nice(int steps) = 0;
};

// For the thread that constructs it.
class LinuxHost final : public WorkerHost {
 public:
  explicit LinuxHost(int routers_nice);

  CoreQueueing queueing() override;
  Duration cpu_used() override;
  CoreTicks ticks() override;
  double runnable_threads() override;
  bool has_quota() override;
  bool has_cores_for(unsigned workers) override;
  void set_nice(int steps) override;

 private:
  FileDescriptor statistics_;
  int routers_nice_;
  int granted_nice_;
};

// From the text of /proc/stat.
CoreTicks ticks_of(const cpu_set_t& cores, std::istream& statistics);
// From the text of /proc/loadavg, which counts the threads of the whole host.
double runnable_threads_of(std::istream& load, long own_cores, long all_cores);
// True if the process's control group, or one above it, limits its CPU time, or may.
bool has_cpu_quota(const std::filesystem::path& root = "/");

}  // namespace plantain
