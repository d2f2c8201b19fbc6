#include "lab/runner/usage_meter.hpp"

#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "daemon/admin/client.hpp"
#include "lab/runner/interruption.hpp"

namespace plantain {

Usage& Usage::operator+=(const Usage& other) {
  time += other.time.time_since_epoch();
  control_seconds += other.control_seconds;
  planner_seconds += other.planner_seconds;
  process_seconds += other.process_seconds;
  adverts_stored += other.adverts_stored;
  control_bytes += other.control_bytes;
  overflows += other.overflows;
  return *this;
}

Usage operator-(const Usage& later, const Usage& earlier) {
  return {.time = Instant(later.time - earlier.time),
          .control_seconds = later.control_seconds - earlier.control_seconds,
          .planner_seconds = later.planner_seconds - earlier.planner_seconds,
          .process_seconds = later.process_seconds - earlier.process_seconds,
          .adverts_stored = later.adverts_stored - earlier.adverts_stored,
          .control_bytes = later.control_bytes - earlier.control_bytes,
          .overflows = later.overflows - earlier.overflows};
}

void UsageMeter::ask(const RunningRouter& router) {
  try {
    const nlohmann::json counters = ask_router(router.socket, {{"command", "counters"}}, 200ms);
    const auto cpu = [&](const char* part) { return counters.at("cpu_ns").at(part).get<double>() / 1e9; };
    const auto io = [&](const char* event) { return counters.at("io").at(event).get<double>(); };
    by_process_[router.pid] = {.control_seconds = cpu("control") + cpu("planner"),
                               .planner_seconds = cpu("planner"),
                               .process_seconds = cpu("process"),
                               .adverts_stored = counters.at("control").at("adverts_stored"),
                               .control_bytes = counters.at("control").at("bytes_sent"),
                               .overflows = io("socket_overflow") + io("access_overflow")};
  } catch (const RouterUnreachable&) {
    // An event has just stopped it, and its last reading stands.
  }
}

void UsageMeter::note(RouterIndex router) {
  for (const RunningRouter& running : fleet_.running()) {
    if (running.index == router) ask(running);
  }
}

Usage UsageMeter::read() {
  const Instant began = now();
  for (const RunningRouter& router : fleet_.running()) ask(router);
  Usage total{.time = began + (now() - began) / 2};
  for (const auto& [pid, usage] : by_process_) total += usage;
  return total;
}

double largest_pss_mib(const Fleet& fleet) {
  double largest_kib = 0;
  for (const RunningRouter& router : fleet.running()) {
    std::ifstream words(fmt::format("/proc/{}/smaps_rollup", router.pid));
    for (std::string word; words >> word && word != "Pss:";) {
    }
    double kib = 0;
    words >> kib;
    largest_kib = std::max(largest_kib, kib);
  }
  return largest_kib / 1024;
}

}  // namespace plantain
