// REPETITA's graphs and demands: sections of "NAME count", a line of column names, and count rows.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/input/input_error.hpp"
#include "tools/topology/formats.hpp"
#include "tools/topology/router_names.hpp"

namespace plantain {
namespace {

using Row = std::vector<std::string_view>;

constexpr double kKbpsPerMbps = 1000;
// The format's delays are in microseconds, but its Rocketfuel files hold milliseconds.
constexpr double kLongestDelayTakenAsMs = 100;
// Fibre takes about 500 microseconds to cross a degree, or 0.5 ms. This lies between, by a factor of 30 each
// way.
constexpr double kLeastMicrosecondsPerDegree = 16;

// Shows what an editor may hide, such as a no-break space.
std::string as_read(const Row& row) {
  return row.empty() ? "the end of the file" : in_quotes(fmt::to_string(fmt::join(row, " ")));
}

class SectionReader {
 public:
  explicit SectionReader(std::string_view text) : rest_(text) {}

  template <typename ReadRow>
  void read(std::string_view name, const Row& columns, ReadRow read_row) {
    try {
      const Row title = next_row();
      if (title.size() != 2 || lower_case(title[0]) != lower_case(name))
        throw InputError(fmt::format("expected \"{} count\", not {}", name, as_read(title)));
      const auto count =
          whole_number_within(name, parse_number(title[1]), 0, std::numeric_limits<int>::max());
      if (const Row heading = next_row(); !std::ranges::equal(heading, columns, {}, lower_case))
        throw InputError(
            fmt::format("expected the heading \"{}\", not {}", fmt::join(columns, " "), as_read(heading)));
      for (std::uint32_t i = 0; i < count; ++i) {
        const Row row = next_row();
        if (row.size() != columns.size()) {
          throw InputError(fmt::format("expected \"{}\" for row {} of {}, not {}", fmt::join(columns, " "),
                                       i + 1, count, as_read(row)));
        }
        read_row(row);
      }
    } catch (const InputError& error) {
      fail(error.what());
    }
  }

  void expect_end() {
    if (!next_row().empty()) fail("there are more rows than the section's count");
  }

 private:
  [[noreturn]] void fail(std::string_view cause) const {
    throw InputError(fmt::format("line {}: {}", line_, cause));
  }

  // The words of the next line that has any.
  Row next_row() {
    constexpr std::string_view kBlanks = " \t\r";
    Row words;
    while (words.empty() && !rest_.empty()) {
      const std::string_view line = rest_.substr(0, rest_.find('\n'));
      rest_.remove_prefix(std::min(rest_.size(), line.size() + 1));
      ++line_;
      for (std::size_t start = line.find_first_not_of(kBlanks); start != std::string_view::npos;) {
        const std::size_t end = line.find_first_of(kBlanks, start);
        words.push_back(line.substr(start, end - start));
        start = line.find_first_not_of(kBlanks, end);
      }
    }
    return words;
  }

  std::string_view rest_;
  std::size_t line_ = 0;
};

RouterIndex router_in(std::string_view column, std::string_view word, const Topology& topology) {
  if (topology.routers().empty()) throw InputError("there are no nodes");
  return whole_number_within(column, parse_number(word), 0, topology.routers().size() - 1);
}

// One direction of a link.
struct Arc {
  std::string_view label;
  RouterIndex from = 0;
  RouterIndex to = 0;
  std::uint32_t weight = 0;
  double kbps = 0;
  double delay = 0;
};

struct Point {
  double x = 0;
  double y = 0;
};

// Only a file that places its nodes can show that short delays are those of a small network.
bool delays_fit_as_microseconds(const std::vector<Arc>& arcs, const std::vector<Point>& places) {
  const auto is_placed = [](Point place) { return std::hypot(place.x, place.y) > 0; };
  double degrees = 0;
  double delay = 0;
  for (const Arc& arc : arcs) {
    const Point from = places[arc.from];
    const Point to = places[arc.to];
    if (!is_placed(from) || !is_placed(to)) continue;
    degrees += std::hypot(to.x - from.x, to.y - from.y);
    delay += arc.delay;
  }
  return delay > degrees * kLeastMicrosecondsPerDegree;
}

Duration guess_delay_unit(const std::vector<Arc>& arcs, const std::vector<Point>& places, Notices& notices) {
  double longest = 0;
  for (const Arc& arc : arcs) longest = std::max(longest, arc.delay);
  if (longest == 0 || longest > kLongestDelayTakenAsMs || delays_fit_as_microseconds(arcs, places))
    return 1us;
  notices.push_back(
      fmt::format("read delays as milliseconds, since the longest is only {} and no coordinates show so "
                  "small a network; --delay-unit settles it",
                  longest));
  return 1ms;
}

TopologyLink to_link(const Arc& out, const Arc& back, Duration delay_unit) {
  const double delay_ms = (out.delay + back.delay) / 2 * (delay_unit / 1.0ms);
  TopologyLink link{out.from, out.to, out.weight, back.weight,
                    from_milliseconds(number_within("delay, in ms,", delay_ms, 0, kMaxDelayMs))};
  if (const double mbps = std::min(out.kbps, back.kbps) / kKbpsPerMbps; mbps >= kMinCapacityMbps)
    link.capacity_mbps = mbps;
  return link;
}

// The n-th arc from a to b and the n-th from b to a make a link, which is placed where the first of them is.
void add_links(const std::vector<Arc>& arcs, Duration delay_unit, Topology& topology, Notices& notices) {
  std::multimap<std::pair<RouterIndex, RouterIndex>, const Arc*> unpaired;
  std::vector<const Arc*> opposite(arcs.size());
  for (const Arc& arc : arcs) {
    const auto earlier = unpaired.lower_bound({arc.to, arc.from});
    if (arc.from == arc.to) {
      opposite[&arc - arcs.data()] = &arc;
    } else if (earlier != unpaired.end() && earlier->first == std::pair(arc.to, arc.from)) {
      opposite[earlier->second - arcs.data()] = &arc;
      unpaired.erase(earlier);
    } else {
      unpaired.emplace(std::pair(arc.from, arc.to), &arc);
    }
  }
  if (!unpaired.empty()) {
    throw InputError(
        fmt::format("edge {} has no edge in the opposite direction, and links must work both ways",
                    in_quotes(unpaired.begin()->second->label)));
  }
  for (std::size_t i = 0; i < arcs.size(); ++i) {
    if (opposite[i] != nullptr)
      add_link_or_notice(topology, to_link(arcs[i], *opposite[i], delay_unit), notices);
  }
}

}  // namespace

Topology parse_repetita_graph(std::string_view text, std::optional<Duration> delay_unit, Notices& notices) {
  Topology topology;
  std::vector<Arc> arcs;
  SectionReader sections(text);
  std::vector<NodeLabel> labels;
  std::vector<Point> places;  // They have no stated unit, so the routers get no position.
  sections.read("NODES", {"label", "x", "y"}, [&](const Row& row) {
    if (labels.size() == kMaxRouters) throw InputError(fmt::format("more than {} routers", kMaxRouters));
    labels.push_back({row[0], std::to_string(labels.size())});
    places.push_back({parse_number(row[1]), parse_number(row[2])});
  });
  for (std::string& name : router_names(labels, notices)) topology.add_router({std::move(name)});
  sections.read("EDGES", {"label", "src", "dest", "weight", "bw", "delay"}, [&](const Row& row) {
    arcs.push_back({row[0], router_in("src", row[1], topology), router_in("dest", row[2], topology),
                    whole_number_within("weight", parse_number(row[3]), 1, kMaxLinkCost),
                    number_within("bw", parse_number(row[4]), 0, kMaxCapacityMbps * kKbpsPerMbps),
                    number_within("delay", parse_number(row[5]), 0, kMaxDelayMs * 1000)});
  });
  sections.expect_end();
  add_links(arcs, delay_unit ? *delay_unit : guess_delay_unit(arcs, places, notices), topology, notices);
  return topology;
}

std::vector<Demand> parse_repetita_demands(std::string_view text, const Topology& topology) {
  std::vector<Demand> demands;
  SectionReader sections(text);
  sections.read("DEMANDS", {"label", "src", "dest", "bw"}, [&](const Row& row) {
    const Demand demand{
        router_in("src", row[1], topology), router_in("dest", row[2], topology),
        number_within("bw", parse_number(row[3]), 0, kMaxCapacityMbps * kKbpsPerMbps) / kKbpsPerMbps};
    if (demand.from != demand.to && demand.mbps > 0) demands.push_back(demand);
  });
  sections.expect_end();
  return demands;
}

}  // namespace plantain
