#include "lab/scenario/event_reader.hpp"

#include <algorithm>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

constexpr std::int64_t kLargestClockOffsetSeconds = 9'000'000'000;
constexpr double kLargestOverload = 10'000;
constexpr std::int64_t kLongestBurst = 1'000'000;
constexpr double kMostStolen = 0.99;
constexpr std::int64_t kMostSharedCores = 1024;
constexpr double kLeastRateMbps = 0.001;
constexpr double kMostRateMbps = 1e9;

// Gives the topology's refusal the line of the value that caused it.
template <typename Lookup>
auto looked_up(const TomlValue& value, Lookup lookup) {
  try {
    return lookup();
  } catch (const InputError& error) {
    value.fail(error.what());
  }
}

LinkEnd read_link(const TomlValue& value, const Topology& topology) {
  const std::vector<TomlValue> parts = value.array();
  if (parts.size() != 2 && parts.size() != 3) value.fail(R"(a link is ["a", "b"] or ["a", "b", n])");
  const RouterIndex first = read_router(parts[0], topology);
  const std::string& second = topology.routers()[read_router(parts[1], topology)].name;
  const std::size_t nth = parts.size() == 3 ? parts[2].integer(0, kMaxPortsPerRouter) : 0;
  const LinkIndex link =
      looked_up(value, [&] { return topology.link_named(topology.routers()[first].name, second, nth); });
  return end_at(topology, link, first);
}

std::vector<std::string_view> keys_of(EventKind kind) {
  switch (kind) {
    case EventKind::kLinkDown:
    case EventKind::kLinkUp:
      return {"at", "do", "link", "risk_group"};
    case EventKind::kLinkCut:
      return {"at", "do", "link", "risk_group", "one_way"};
    case EventKind::kCost:
      return {"at", "do", "link", "cost", "cost_back", "one_way"};
    case EventKind::kImpair:
      return {"at",       "do",           "link",  "loss",      "duplicate", "reorder",
              "delay_ms", "max_datagram", "burst", "data_only", "rate_mbps"};
    case EventKind::kStall:
      return {"at", "do", "router", "link", "ms", "loss"};
    case EventKind::kRestart:
      return {"at", "do", "router", "disk", "clock_offset_s", "mode"};
    case EventKind::kDrain:
    case EventKind::kUndrain:
      return {"at", "do", "router", "link"};
    case EventKind::kPartition:
      return {"at", "do", "routers"};
    case EventKind::kStarve:
      return {"at", "do", "routers", "share", "cores"};
    case EventKind::kHeal:
      return {"at", "do"};
    case EventKind::kOverload:
      return {"at", "do", "factor"};
    default:
      return {"at", "do", "router"};
  }
}

std::vector<std::string_view> all_event_keys() {
  std::vector<std::string_view> all;
  for (std::size_t kind = 0; kind < kEventKindCount; ++kind) {
    const auto keys = keys_of(static_cast<EventKind>(kind));
    all.insert(all.end(), keys.begin(), keys.end());
  }
  return all;
}

void read_target(const TomlTable& table, const Topology& topology, Event& event) {
  const auto keys = keys_of(event.kind);
  const auto takes = [&](std::string_view key) { return std::count(keys.begin(), keys.end(), key) != 0; };
  if (takes("link") && takes("router") && table.has("link") == table.has("router")) {
    table.fail("name either a router or a link");
  }
  if (takes("link") && !table.has("router")) {
    event.link = read_link(table.required("link"), topology);
  } else if (takes("router")) {
    event.router = read_router(table.required("router"), topology);
  } else if (takes("routers")) {
    for (const TomlValue& name : table.required("routers").array()) {
      event.routers.push_back(read_router(name, topology));
    }
  }
}

void read_details(const TomlTable& table, Event& event) {
  event.one_way = table.boolean_or("one_way", false);
  if (event.kind == EventKind::kCost) event.cost = table.required("cost").integer(1, kMaxLinkCost);
  if (const auto back = table.optional("cost_back")) event.cost_back = back->integer(1, kMaxLinkCost);
  if (event.kind == EventKind::kOverload) event.factor = table.required("factor").number(1, kLargestOverload);
  if (event.kind == EventKind::kStarve) event.stolen = table.required("share").number(0, kMostStolen);
  event.cores = table.integer_or("cores", 0, 1, kMostSharedCores);

  const auto share = [&](std::string_view key) { return static_cast<float>(table.number_or(key, 0, 0, 1)); };
  if (event.kind == EventKind::kStall) {
    event.stall = read_stall_time(table.required("ms"));
    event.stall_loss = share("loss");
    return;
  }
  event.impairment = {
      .loss = share("loss"),
      .duplicate = share("duplicate"),
      .reorder = share("reorder"),
      .max_datagram = static_cast<std::uint32_t>(table.integer_or("max_datagram", 0, 1, 65'535)),
      .burst = static_cast<std::uint32_t>(table.integer_or("burst", 1, 1, kLongestBurst)),
      .rate_mbps = static_cast<float>(table.number_or("rate_mbps", 0, kLeastRateMbps, kMostRateMbps)),
      .data_only = table.boolean_or("data_only", false)};
  event.extra_delay = from_seconds(table.number_or("delay_ms", 0, 0, 60'000) / 1000);

  if (const auto disk = table.optional("disk")) {
    event.disk = disk->choice<Disk>({{"kept", Disk::kKept}, {"empty", Disk::kEmpty}, {"old", Disk::kOld}});
  }
  if (const auto mode = table.optional("mode")) {
    event.mode = mode->choice<Mode>({{"legacy", Mode::kLegacy}, {"multipath", Mode::kMultipath}});
  }
  event.clock_offset = std::chrono::seconds(
      table.integer_or("clock_offset_s", 0, -kLargestClockOffsetSeconds, kLargestClockOffsetSeconds));
}

std::vector<Event> on_each_link_of_group(const TomlTable& table, const Topology& topology,
                                         const Event& event) {
  if (table.has("link")) table.fail("name either a link or a risk_group");
  if (table.has("one_way")) table.fail("a risk_group has no direction, so one_way needs a link");
  const TomlValue group = table.required("risk_group");
  const std::string name = group.string();
  std::vector<Event> events;
  for (const LinkIndex link : looked_up(group, [&] { return topology.risk_group_named(name); }))
    events.emplace_back(event).link = LinkEnd{link, 0};
  return events;
}

}  // namespace

RouterIndex read_router(const TomlValue& name, const Topology& topology) {
  const std::string text = name.string();
  return looked_up(name, [&] { return topology.router_named(text); });
}

Duration read_stall_time(const TomlValue& milliseconds) {
  return from_seconds(milliseconds.number(0, kLongestScenarioStall / 1.0ms) / 1000);
}

EventKind read_event_kind(const TomlValue& word) {
  std::vector<std::string_view> words;
  words.reserve(raw(EventKind::kShrink));
  for (std::size_t kind = 0; kind < raw(EventKind::kShrink); ++kind)
    words.push_back(to_string(static_cast<EventKind>(kind)));
  return static_cast<EventKind>(word.position_in(words));
}

void read_event_time(const TomlValue& at, Timing timing, Event& event) {
  const auto time_in = [](const TomlValue& seconds) {
    return from_seconds(seconds.number(0, kLongestScenarioSeconds));
  };
  if (timing == Timing::kExact || !at.is_array()) {
    event.at = time_in(at);
    return;
  }
  const std::vector<TomlValue> ends = at.array();
  if (ends.size() != 2 || time_in(ends[0]) > time_in(ends[1])) at.fail("write a time, or [earliest, latest]");
  event.at = time_in(ends[0]);
  event.doubt = time_in(ends[1]) - event.at;
}

std::vector<Event> read_events(const TomlValue& value, const Topology& topology, Timing timing) {
  static const std::vector<std::string_view> kAnyKey = all_event_keys();
  Event event{.kind = read_event_kind(value.table(kAnyKey).required("do"))};
  const TomlTable table = value.table(keys_of(event.kind));
  read_event_time(table.required("at"), timing, event);
  if (table.has("risk_group")) return on_each_link_of_group(table, topology, event);
  read_target(table, topology, event);
  read_details(table, event);
  if (event.mode && event.doubt > 0s) table.fail("a change of mode needs an exact time");
  return {event};
}

}  // namespace plantain
