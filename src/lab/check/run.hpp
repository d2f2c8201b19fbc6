// All that the checker knows about a run: the scenario, and what each host recorded.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/scenario.hpp"
#include "lab/trace/trace_log.hpp"

namespace plantain {

// CPU for flooding, routes and paths between time 0 and the end.
struct ControlCpu {
  Duration above_quiet{};  // Beyond what the same time would have taken with no change. Noise can make it
                           // negative.
  Duration doubt{};        // Two standard errors of that, from how the quiet rate varied.
};

// A router ended though its lab had not asked it to.
struct Death {
  RouterIndex router = 0;
  std::string how;
  // It happened between these two, from its host's time 0. Older runs do not say.
  Duration earliest = Duration::min();
  Duration latest = Duration::max();
};

// From time 0.
struct Spell {
  Duration from{};
  Duration to{};

  Duration overlap(const Spell& other) const {
    return std::max(Duration{}, std::min(to, other.to) - std::max(from, other.from));
  }
  auto operator<=>(const Spell&) const = default;
};

// A lab sends a pulse this often to those of the hosts that its routers have links to.
inline constexpr Duration kLabPulseInterval = 25ms;
// Anything shorter is a stall or a lossy underlay, and excuses nothing.
inline constexpr Duration kShortestHostFault = 1s;

// A lab heard the pulses of another, or sent its own, with no gap of kShortestHostFault.
struct Contact {
  std::size_t host = 0;
  Duration life{};  // When that host's lab began to start its routers again, or 0.
  Spell sent;       // By the sender's clock.
};

// What one host's lab measured by itself. The report adds these up, or takes the largest of a "max".
struct HostStats {
  std::optional<ControlCpu> control_cpu;  // None if the host's routers were never quiet.
  double router_pss_mb_max = 0;
  std::uint64_t damaged_packets = 0;  // They reached a sink, but not as they were sent.
  // Further figures, by the key that they get in the report. Keys that end in "_max" are not added up.
  std::vector<std::pair<std::string, double>> more;
  // Why the run cannot be judged, such as a generator that died.
  std::vector<std::string> problems;
  bool started_unconverged = false;  // Also among the problems.
  std::vector<Death> deaths;
  std::vector<Spell> starved;  // It was short of CPU.
  // What its generators and sinks then failed to do. They are problems unless its routers can be set apart.
  std::vector<std::string> shortfalls;
  std::vector<Contact> contacts;
};

// One run of the lab on one host. A host that is started again during a run has a second one.
struct HostRun {
  std::size_t host = 0;
  std::vector<RouterIndex> routers;
  Instant zero{};     // Time 0 on this host's monotonic clock.
  Duration joined{};  // When its sinks began to listen, from time 0.
  // None if the lab did not finish, as when its host lost power.
  std::optional<HostStats> stats;
  // Of its routers, generators and sinks, and a kPlayed log. An event that no host noted there is taken
  // to have happened on time.
  std::vector<LogView> logs;
  std::vector<std::string> missing_logs;  // That its lab had written, and its folder no longer holds.
};

struct Run {
  const Scenario& scenario;
  std::vector<HostRun> hosts;
  std::vector<Event> outside_events;  // Faults that the lab did not make.
  std::vector<std::string> findings;  // Says which of those the hosts' labs found by themselves.
};

// Sinks keep listening, and nothing is stopped, for this long after the scenario's end.
inline constexpr Duration kLongestTransit = 1s;

}  // namespace plantain
