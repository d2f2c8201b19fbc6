#include "lab/runner/host_load.hpp"

#include <sched.h>

#include <array>
#include <fstream>
#include <numeric>
#include <sstream>

#include "common/base/file_descriptor.hpp"
#include "lab/check/starved_hosts.hpp"

namespace plantain {
namespace {

constexpr double kSaturated = 0.95;
constexpr double kStarved = 0.5;
constexpr double kFull = 0.9;
constexpr double kRoomy = 0.7;
// The columns of /proc/stat. Those after these are already counted in the first two.
enum Column { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kColumns };

}  // namespace

CpuTimes read_cpu_times() {
  cpu_set_t usable;
  checked(sched_getaffinity(0, sizeof usable, &usable), "cannot list the cores");
  CpuTimes times;
  std::ifstream lines("/proc/stat");
  std::string line;
  std::getline(lines, line);  // The sum of all cores.
  while (std::getline(lines, line) && line.starts_with("cpu")) {
    std::istringstream words(line.substr(3));
    unsigned core = 0;
    std::array<double, kColumns> ticks{};
    words >> core;
    for (double& column : ticks) words >> column;
    if (!CPU_ISSET(core, &usable)) continue;
    times.total += std::reduce(ticks.begin(), ticks.end());
    times.idle += ticks[kIdle] + ticks[kIoWait];
    times.stolen += ticks[kSteal];
  }
  return times;
}

void HostLoad::note(const CpuTimes& times, Instant now) {
  last_second_.emplace_back(now, times);
  for (; now - last_second_.front().first >= 1s; last_second_.pop_front()) {
    const CpuTimes& before = last_second_.front().second;
    const double total = times.total - before.total;
    if (total <= 0) continue;
    const double busy = 1 - (times.idle - before.idle) / total;
    busiest_ = std::max(busiest_, busy);
    is_full_ = busy >= (is_full_ ? kRoomy : kFull);
    const double stolen = (times.stolen - before.stolen) / total;
    most_stolen_ = std::max(most_stolen_, stolen);
    if (stolen >= kStarved) starved_.emplace_back(last_second_.front().first, now);
  }
}

bool HostLoad::was_saturated() const { return busiest_ >= kSaturated; }

std::vector<Spell> HostLoad::starved(Instant zero) const {
  std::vector<Spell> spells;
  spells.reserve(starved_.size());
  for (const auto& [from, to] : starved_) spells.push_back({from - zero, to - zero});
  return joined_spells(std::move(spells), 0s);
}

void HostLoad::add_stats(HostStats& stats) const {
  stats.more.insert(stats.more.end(), {{"host_busy_share_max", busiest_},
                                       {"host_stolen_share_max", most_stolen_},
                                       {"hosts_saturated", was_saturated() ? 1 : 0}});
}

}  // namespace plantain
