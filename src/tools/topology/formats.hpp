// One reader per file format. Each throws InputError without the file's name, which load_topology adds.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "tools/topology/topology.hpp"

namespace plantain {

using Notices = std::vector<std::string>;

inline constexpr double kMaxDelayMs = 60'000;
inline constexpr double kMaxCoordinateKm = 1e9;
inline constexpr double kMinCapacityMbps = 1e-6;
inline constexpr double kMaxCapacityMbps = 1e12;

inline Duration from_milliseconds(double milliseconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(milliseconds));
}

// Throws "line N: cause", for the line of `text` that holds `offset`.
[[noreturn]] void fail_at(std::string_view text, std::size_t offset, std::string_view cause);

// Return `value` if it is in range, and otherwise throw an error that calls it `what`.
double number_within(std::string_view what, double value, double min, double max);
std::uint32_t whole_number_within(std::string_view what, double value, std::uint32_t min, std::uint32_t max);
// Not a number, which is in no range, unless all of `text` is one.
double parse_number(std::string_view text);

std::string lower_case(std::string_view text);

// Adds the link unless it joins a router to itself.
void add_link_or_notice(Topology& topology, const TopologyLink& link, Notices& notices);

Topology parse_json_topology(std::string_view text, Notices& notices);
Topology parse_graphml(std::string_view text, Notices& notices);
// Not thread-safe: igraph's handlers are global.
Topology parse_gml(std::string_view text, Notices& notices);
Topology parse_repetita_graph(std::string_view text, std::optional<Duration> delay_unit, Notices& notices);
std::vector<Demand> parse_repetita_demands(std::string_view text, const Topology& topology);

}  // namespace plantain
