// What the routers said of their own links, rightly or not. The timeline has what was true. Immutable once
// built.
#pragma once

#include <map>

#include "core/wire/accusations.hpp"
#include "lab/check/connectivity.hpp"
#include "lab/check/evidence.hpp"

namespace plantain {

struct CostRange {
  std::uint64_t lowest = kFar;
  std::uint64_t highest = 0;

  void include(std::uint64_t cost) { *this = {std::min(lowest, cost), std::max(highest, cost)}; }
};

class Advertised {
 public:
  struct Version {
    Duration made = Duration::min();
    bool drained = false;
    std::vector<AdvertLink> links;
    Sequence sequence{};
    std::vector<Accusation> accusations;

    const AdvertLink* find(PortNumber port) const;
  };

  explicit Advertised(const Evidence& evidence);

  // Of a part that holds links, in order of time. The first lists nothing, and is all that a run of 0.8.0
  // has.
  std::span<const Version> versions(RouterIndex router, std::uint16_t part) const {
    return versions_[router][part];
  }
  // Its position among those.
  std::optional<std::size_t> position_of(AdvertKey key, AdvertVersion version) const;

  // Rule L16: from each accusation until its answer.
  const std::multimap<RouterIndex, std::pair<Duration, Duration>>& times_lost() const { return times_lost_; }

  // The rest is about the time from `from` to `to`. A link is up while both ends say so, and
  // neither is lost (rule L16).
  bool was_up_throughout(LinkIndex link, Duration from, Duration to) const;
  bool may_have_been_up(LinkIndex link, Duration from, Duration to) const;
  bool was_drained(RouterIndex router, Duration from, Duration to) const;
  // It drained itself (rule L19), or may have been accused by a neighbour whose records are gone.
  bool may_have_been_avoided(RouterIndex router, Duration from, Duration to) const;
  bool status_changed(LinkIndex link, Duration from, Duration to) const;
  // Without penalties.
  CostRange costs_of(LinkEnd end, Duration from, Duration to) const;
  bool cost_changed(LinkIndex link, Duration from, Duration to) const;
  // Whether the scenario gave its ends any cause to make it dearer by themselves.
  bool may_have_shrunk(LinkIndex link, Duration at) const;

 private:
  using Statuses = Timeline::History<bool>;

  void read(std::size_t host, const LogView& log);
  void note_times_lost(const Version& before, const Version& accusing);
  bool was_an_end_lost(LinkIndex link, Duration from, Duration to) const;

  const Evidence& evidence_;
  std::vector<std::array<Statuses, 2>> is_up_;  // By link and side.
  std::vector<std::array<std::vector<Version>, kLinkParts>> versions_;
  std::multimap<RouterIndex, std::pair<Duration, Duration>> times_lost_;
  std::map<std::pair<AdvertKey, AdvertVersion>, std::size_t> positions_;
};

// A control log is one life of one router.
struct LoggedLife {
  Duration start;
  std::size_t host;
  const LogView* log;
};

// By router, in order of start.
std::vector<std::vector<LoggedLife>> logged_lives(const Evidence& evidence);

// The entries that were in force at some time from `from` to `to`. The first entry has no start.
template <typename Entry, typename Start>
std::span<const Entry> in_force(std::span<const Entry> entries, Duration from, Duration to, Start start) {
  const auto after = [&](Duration time) {
    return std::ranges::upper_bound(entries.subspan(1), time, {}, start);
  };
  return {after(from) - 1, after(to)};
}

template <typename Value>
auto in_force(const Timeline::History<Value>& history, Duration from, Duration to) {
  return in_force(std::span(history), from, to, &std::pair<Duration, Value>::first);
}

}  // namespace plantain
