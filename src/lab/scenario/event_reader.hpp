// The parts of a scenario file that name routers, links and events.
#pragma once

#include "common/input/toml.hpp"
#include "lab/scenario/event.hpp"

namespace plantain {

inline constexpr double kLongestScenarioSeconds = 1e6;

RouterIndex read_router(const TomlValue& name, const Topology& topology);
Duration read_stall_time(const TomlValue& milliseconds);
EventKind read_event_kind(const TomlValue& word);

// Only an event that was made from outside the lab may give `at` as [earliest, latest].
enum class Timing : std::uint8_t { kExact, kMaybeInterval };
void read_event_time(const TomlValue& at, Timing timing, Event& event);
// One that names a risk group stands for an event on each of its links.
std::vector<Event> read_events(const TomlValue& value, const Topology& topology,
                               Timing timing = Timing::kExact);

}  // namespace plantain
