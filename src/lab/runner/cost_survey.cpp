#include "lab/runner/cost_survey.hpp"

#include <algorithm>

#include "lab/runner/interruption.hpp"

namespace plantain {
namespace {

// Paths are reviewed a second after the last change, and beats take as long to follow new traffic.
constexpr Duration kAftermath = 1500ms;
// A reading takes time, and should be over before the next change.
constexpr Duration kReadingTime = 300ms;
constexpr Duration kShortestLull = 900ms;
// Readings cost the routers CPU too, so they are few.
constexpr Duration kSlice = 1s;
constexpr std::int64_t kFewestSlices = 3;
constexpr std::int64_t kMostSlices = 6;

struct Reading {
  Duration at;
  bool ends_slice_of_lull = false;
  std::optional<RouterIndex> only;  // A router whose counters are about to die with it.
};

void add_lull(std::vector<Reading>& readings, Duration from, Duration to) {
  if (to - from < kShortestLull) return;
  const std::int64_t slices = std::clamp((to - from) / kSlice, kFewestSlices, kMostSlices);
  for (std::int64_t end = 0; end <= slices; ++end)
    readings.push_back({from + (to - from) * end / slices, end > 0});
}

std::vector<Reading> plan_readings(const Scenario& scenario) {
  std::vector<Reading> readings{{}};
  Duration last_change{};
  // Beats slow down in a rest, so no one rate would be the quiet one.
  const bool has_lulls = scenario.traffic.rests.empty();
  bool is_overloaded = false;
  const auto add_lull_until = [&](Duration end) {
    if (has_lulls && !is_overloaded) add_lull(readings, last_change + kAftermath, end);
  };
  for (const Event& event : scenario.events) {
    if (!is_change(event.kind)) continue;
    add_lull_until(event.at - kReadingTime);
    last_change = event.at;
    if (event.kind == EventKind::kOverload) is_overloaded = event.factor != 1;
    if (event.kind == EventKind::kCrash || event.kind == EventKind::kStop ||
        event.kind == EventKind::kRestart)
      readings.push_back({.at = std::max(event.at - kReadingTime, Duration{}), .only = event.router});
  }
  add_lull_until(scenario.duration);
  if (readings.back().at < scenario.duration) readings.push_back({scenario.duration});
  return readings;
}

}  // namespace

CostSurvey::CostSurvey(const Scenario& scenario, const Fleet& fleet, Instant zero, Usage idle)
    : idle_(idle),
      slices_(std::async(std::launch::async, [&, zero] { return measure(scenario, fleet, zero); })) {}

CostSurvey::~CostSurvey() { cancel_.set_value(); }

std::vector<UsageSlice> CostSurvey::measure(const Scenario& scenario, const Fleet& fleet, Instant zero) {
  UsageMeter meter(fleet);
  const std::future<void> cancelled = cancel_.get_future();
  std::vector<UsageSlice> slices;
  std::optional<Usage> last;
  for (const Reading& reading : plan_readings(scenario)) {
    // Not wait_until, which can spin for ever on a time from before the host booted.
    if (cancelled.wait_for(zero + reading.at - now()) != std::future_status::timeout) break;
    if (reading.only) {
      meter.note(*reading.only);
      continue;
    }
    // A host that joins late, or stands still, would take its overdue readings all at once.
    const bool is_on_time = now() < zero + reading.at + kReadingTime;
    const Usage total = meter.read();
    if (last) slices.push_back({total - *last, reading.ends_slice_of_lull && is_on_time});
    last = total;
    // The first reading is taken while traffic begins, and what that overflows belongs to the run.
    if (slices.empty()) last->overflows = 0;
  }
  return slices;
}

// Beats cost more on a busy machine than on an idle one, so only quiet time under traffic is a baseline.
void CostSurvey::add_stats(HostStats& stats, std::size_t link_ends) {
  const auto [changing, quiet, cpu] = change_cost(slices_.get());
  stats.control_cpu = cpu;

  const auto add_rate = [&](const char* key, double amount, const Usage& span) {
    if (seconds_of(span) > 0) stats.more.emplace_back(key, amount / seconds_of(span));
  };
  const auto ends = static_cast<double>(std::max<std::size_t>(link_ends, 1));
  Usage whole = changing;
  whole += quiet;
  stats.more.emplace_back("socket_overflows", whole.overflows);
  add_rate("idle_cores", idle_.process_seconds, idle_);
  add_rate("router_cores", whole.process_seconds, whole);
  add_rate("control_cores_quiet", quiet.control_seconds, quiet);
  add_rate("control_cores_changing", changing.control_seconds, changing);
  add_rate("control_bytes_per_s", changing.control_bytes, changing);
  add_rate("control_bytes_per_port_s_quiet_max", quiet.control_bytes / ends, quiet);
  add_rate("control_bytes_per_port_s_changing_max", changing.control_bytes / ends, changing);
}

}  // namespace plantain
