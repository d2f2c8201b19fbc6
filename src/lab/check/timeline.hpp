// What was true of the network at each moment. It follows from the events alone, never from a
// router's opinion. An event that is known only as an interval takes effect at its start, and the next quiet
// window begins at its end. Immutable once built.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace plantain {

class NetworkState;

inline constexpr Duration kRecoveryTime = 2s;
inline constexpr Duration kSpreadingTime = 5s;

struct LinkTruth {
  bool failed = false;  // Even one way, or only for data, or because a router at one end is not running.
  bool impaired = false;
  bool lossy = false;
  double delivery = 1;      // The share of packets that it must carry, with repairs, whatever their size.
  double unrepaired = 1;    // The share that crosses it at the first try.
  std::uint32_t burst = 1;  // Its losses come this many in a row.
  Duration extra_delay{};
  std::array<bool, 2> drained{};  // By sending side, like `cost`. A drained router drains what it sends.
  std::array<std::uint32_t, 2> cost{};

  bool is_healthy() const { return !failed && !impaired; }
  bool is_clean() const {
    return is_healthy() && !drained[0] && !drained[1] && std::max(cost[0], cost[1]) < kMaxLinkCost;
  }
  bool operator==(const LinkTruth&) const = default;
};

struct RouterTruth {
  bool running = true;
  Mode mode{};
  bool paused = false;
  bool starved = false;  // Its links count as impaired.

  bool operator==(const RouterTruth&) const = default;
};

struct Snapshot {
  const Topology& topology;
  std::vector<LinkTruth> links;
  std::vector<RouterTruth> routers;
};

// A division of the routers into groups.
class Groups {
 public:
  static constexpr std::uint16_t kNoGroup = 0xFFFF;

  explicit Groups(std::vector<std::uint16_t> by_router) : by_router_(std::move(by_router)) {}
  bool joins(RouterPair pair) const {
    return by_router_[pair.source] != kNoGroup && by_router_[pair.source] == by_router_[pair.destination];
  }

 private:
  std::vector<std::uint16_t> by_router_;
};

struct Reach {
  std::shared_ptr<const Groups> any;      // Over links that have not failed.
  std::shared_ptr<const Groups> healthy;  // Over those that are not impaired either.
  std::shared_ptr<const Groups> fed;      // Over those that have not failed, and have no starved end.

  // Every way between them has a starved router on it, or at an end.
  bool starves(RouterPair pair) const { return fed != any && any->joins(pair) && !fed->joins(pair); }
};

struct Change {
  Event event;                   // With the time at which it really happened.
  std::vector<LinkIndex> links;  // That it touched.
  Reach during;                  // Differs from `after` only when a running router is restarted.
  Reach after;
  Duration certain_by{};  // When it and all earlier events had surely taken effect.
};

// Events in order of time, and by the links that they touched.
class EventList {
 public:
  explicit EventList(std::size_t links) : of_link_(links) {}

  void add(const Change& change);

  const std::vector<Change>& all() const { return all_; }
  std::size_t count_by(Duration time) const;
  // Positions in all(), in order.
  const std::vector<std::size_t>& of(LinkIndex link) const { return of_link_[link]; }
  // The last of those up to `time`.
  std::optional<std::size_t> last_of(LinkIndex link, Duration time) const;

 private:
  std::vector<Change> all_;
  std::vector<Duration> times_;  // Compact for searching.
  std::vector<std::vector<std::size_t>> of_link_;
};

// From one change to the next, and long enough to judge recovery.
struct QuietWindow {
  Duration from{};
  Duration to{};
  bool ends_with_event = false;
  double load_factor = 1;  // Of the overload that lasts through it.

  bool judges_spreading() const { return to - from > kSpreadingTime; }
};

class Timeline {
 public:
  Timeline(const Scenario& scenario, std::vector<Event> events);

  // Stalls are among the events, but not among the changes.
  const EventList& events() const { return events_; }
  const std::vector<Change>& changes() const { return changes_.all(); }
  // How many changes have happened by `time`.
  std::size_t epoch_at(Duration time) const { return changes_.count_by(time); }
  // Positions in changes().
  const std::vector<std::size_t>& changes_of(LinkIndex link) const { return changes_.of(link); }
  std::optional<std::size_t> last_change_of(LinkIndex link, Duration time) const {
    return changes_.last_of(link, time);
  }

  // Those with no overload.
  const std::vector<QuietWindow>& windows() const { return windows_; }
  // The position in windows() of the one that holds `time`.
  std::optional<std::size_t> window_at(Duration time) const { return position_of(windows_, time); }
  // Likewise, those with one.
  const std::vector<QuietWindow>& overloads() const { return overloads_; }
  std::optional<std::size_t> overload_at(Duration time) const { return position_of(overloads_, time); }

  const Reach& reach_at(Duration time) const;
  const LinkTruth& link_at(LinkIndex link, Duration time) const { return value_at(links_[link], time); }
  const RouterTruth& router_at(RouterIndex router, Duration time) const {
    return value_at(routers_[router], time);
  }
  Snapshot snapshot_at(Duration time) const;

  // The first moment from `from` to `to` at which the link had failed, or was not healthy.
  std::optional<Duration> first_failure(LinkIndex link, Duration from, Duration to) const;
  std::optional<Duration> first_trouble(LinkIndex link, Duration from, Duration to) const;
  std::optional<Duration> first_stop(RouterIndex router, Duration from, Duration to) const;
  std::optional<Duration> first_pause(RouterIndex router, Duration from, Duration to) const;
  // Whether the interval of an event that touched the link overlaps that time.
  bool may_have_changed(LinkIndex link, Duration from, Duration to) const;

  template <typename Value>
  using History = std::vector<std::pair<Duration, Value>>;

  // What was true of the link at some time from `from` to `to`, and since when.
  std::span<const std::pair<Duration, LinkTruth>> link_during(LinkIndex link, Duration from,
                                                              Duration to) const;

 private:
  template <typename Value>
  static auto entry_at(const History<Value>& history, Duration time) {
    const auto is_later = [](Duration at, const auto& entry) { return at < entry.first; };
    return std::prev(std::upper_bound(history.begin() + 1, history.end(), time, is_later));
  }
  template <typename Value>
  static const Value& value_at(const History<Value>& history, Duration time) {
    return entry_at(history, time)->second;
  }
  template <typename Value, typename Test>
  static std::optional<Duration> first_moment(const History<Value>& history, Duration from, Duration to,
                                              Test test);

  static std::optional<std::size_t> position_of(const std::vector<QuietWindow>& windows, Duration time);

  void play(NetworkState& state, const Event& event);
  std::vector<LinkIndex> note_event(NetworkState& state, const Event& event);
  Reach present_reach() const;
  void find_windows(Duration duration);

  const Topology& topology_;
  std::vector<History<LinkTruth>> links_;
  std::vector<History<RouterTruth>> routers_;
  Reach initial_reach_;
  EventList events_;
  EventList changes_;
  std::vector<QuietWindow> windows_;
  std::vector<QuietWindow> overloads_;
};

}  // namespace plantain
