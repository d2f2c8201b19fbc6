#include "lab/check/timeline.hpp"

#include <algorithm>
#include <cmath>

#include "core/link/arq/bundler.hpp"
#include "lab/check/connectivity.hpp"
#include "lab/scenario/network_state.hpp"

namespace plantain {
namespace {

// A link repairs for 1 s (L2). It is held to as many tries as fit in half that, each a round trip and the
// wait for a poll apart.
constexpr Duration kTimeToRepair = 500ms;
constexpr Duration kTimeToNotice = 50ms;

double owed_delivery(const Impairment& impairment, Duration delay) {
  if (impairment.max_datagram != 0 && impairment.max_datagram < kSmallestDatagram) return 0;
  const std::int64_t tries = 1 + kTimeToRepair / (2 * delay + kTimeToNotice);
  return 1 - std::pow(double{impairment.loss}, tries);
}

RouterTruth router_truth(const NetworkState& state, RouterIndex router) {
  const RouterState& now = state.router(router);
  return {now.run == RunState::kRunning, now.mode, now.run == RunState::kPaused, now.stolen > 0};
}

LinkTruth link_truth(const Topology& topology, const NetworkState& state, LinkIndex index) {
  const LinkSituation& link = state.link(index);
  const Impairment& impairment = link.impairment;
  const bool limits_size = impairment.max_datagram != 0;
  const bool drops_all_data =
      impairment.loss >= 1 || (limits_size && impairment.max_datagram <= kSmallestTestPacket);
  LinkTruth truth{.failed = link.down || link.partitioned || link.cut[0] || link.cut[1] || drops_all_data,
                  .impaired = impairment != Impairment{} || link.extra_delay != 0s,
                  .lossy = impairment.loss > 0 || limits_size,
                  .delivery = owed_delivery(impairment, topology.links()[index].delay + link.extra_delay),
                  .unrepaired = 1 - double{impairment.loss},
                  .burst = impairment.burst,
                  .extra_delay = link.extra_delay,
                  .cost = link.cost};
  for (const unsigned side : {0U, 1U}) {
    const RouterState& router = state.router(router_at(topology, {index, side}));
    truth.failed |= router.run != RunState::kRunning;
    truth.impaired |= router.stolen > 0;
    truth.drained[side] = link.drained || router.drained || std::ranges::max(link.cost) == kMaxLinkCost;
  }
  return truth;
}

template <typename Value>
void note(Timeline::History<Value>& history, Duration at, const Value& value) {
  if (history.empty() || history.back().second != value) history.emplace_back(at, value);
}

}  // namespace

void EventList::add(const Change& change) {
  for (const LinkIndex link : change.links) of_link_[link].push_back(all_.size());
  times_.push_back(change.event.at);
  all_.push_back(change);
}

std::size_t EventList::count_by(Duration time) const {
  return std::upper_bound(times_.begin(), times_.end(), time) - times_.begin();
}

std::optional<std::size_t> EventList::last_of(LinkIndex link, Duration time) const {
  const std::vector<std::size_t>& events = of_link_[link];
  const auto later = std::partition_point(events.begin(), events.end(),
                                          [&](std::size_t event) { return times_[event] <= time; });
  return later == events.begin() ? std::nullopt : std::optional(later[-1]);
}

Timeline::Timeline(const Scenario& scenario, std::vector<Event> events)
    : topology_(scenario.topology),
      links_(topology_.links().size()),
      routers_(topology_.routers().size()),
      events_(links_.size()),
      changes_(links_.size()) {
  NetworkState state(scenario);
  for (LinkIndex link = 0; link < links_.size(); ++link) {
    note(links_[link], Duration::min(), link_truth(topology_, state, link));
  }
  for (RouterIndex router = 0; router < routers_.size(); ++router) {
    note(routers_[router], Duration::min(), router_truth(state, router));
  }
  initial_reach_ = present_reach();

  std::stable_sort(events.begin(), events.end(), [](const Event& a, const Event& b) { return a.at < b.at; });
  for (const Event& event : events) play(state, event);
  find_windows(scenario.duration);
}

void Timeline::play(NetworkState& state, const Event& event) {
  Change change{.event = event, .certain_by = event.latest()};
  if (!changes().empty()) change.certain_by = std::max(change.certain_by, changes().back().certain_by);
  if (event.kind == EventKind::kRestart && routers_[*event.router].back().second.running) {
    note_event(state, Event{.at = event.at, .kind = EventKind::kCrash, .router = event.router});
    change.during = present_reach();
  }
  change.links = note_event(state, event);
  change.after = is_change(event.kind) ? present_reach() : reach_at(event.at);
  if (!change.during.any) change.during = change.after;

  events_.add(change);
  if (is_change(event.kind)) changes_.add(change);
}

std::vector<LinkIndex> Timeline::note_event(NetworkState& state, const Event& event) {
  std::vector<LinkIndex> touched = state.apply(event).links;
  if (event.link) touched = {event.link->link};
  if (event.router) {
    const auto own = topology_.links_of(*event.router);
    touched.assign(own.begin(), own.end());
    note(routers_[*event.router], event.at, router_truth(state, *event.router));
  }
  for (const RouterIndex router : event.routers)
    note(routers_[router], event.at, router_truth(state, router));
  for (const LinkIndex link : touched) note(links_[link], event.at, link_truth(topology_, state, link));
  return touched;
}

Reach Timeline::present_reach() const {
  const Snapshot now = snapshot_at(Duration::max());
  const auto any = std::make_shared<const Groups>(connected_groups(now, Usable::kNotFailed));
  if (std::none_of(now.links.begin(), now.links.end(), [](const LinkTruth& link) { return link.impaired; })) {
    return {any, any, any};
  }
  return {any, std::make_shared<const Groups>(connected_groups(now, Usable::kHealthy)),
          std::make_shared<const Groups>(connected_groups(now, Usable::kFed))};
}

void Timeline::find_windows(Duration duration) {
  Duration from{};
  double factor = 1;
  const auto close_at = [&](Duration end, bool with_event) {
    const Duration to = std::min(end, duration);
    if (to - from > kRecoveryTime)
      (factor > 1 ? overloads_ : windows_).push_back({from, to, with_event, factor});
  };
  for (const Change& change : changes()) {
    close_at(change.event.at, true);
    from = change.certain_by;
    if (change.event.kind == EventKind::kOverload) factor = change.event.factor;
  }
  close_at(duration, false);
}

std::optional<std::size_t> Timeline::position_of(const std::vector<QuietWindow>& windows, Duration time) {
  const auto window = std::partition_point(windows.begin(), windows.end(),
                                           [&](const QuietWindow& each) { return each.to <= time; });
  if (window == windows.end() || time < window->from) return std::nullopt;
  return window - windows.begin();
}

const Reach& Timeline::reach_at(Duration time) const {
  const std::size_t epoch = epoch_at(time);
  return epoch == 0 ? initial_reach_ : changes()[epoch - 1].after;
}

Snapshot Timeline::snapshot_at(Duration time) const {
  Snapshot snapshot{topology_};
  snapshot.links.reserve(links_.size());
  snapshot.routers.reserve(routers_.size());
  for (const auto& history : links_) snapshot.links.push_back(value_at(history, time));
  for (const auto& history : routers_) snapshot.routers.push_back(value_at(history, time));
  return snapshot;
}

std::span<const std::pair<Duration, LinkTruth>> Timeline::link_during(LinkIndex link, Duration from,
                                                                      Duration to) const {
  return {entry_at(links_[link], from), entry_at(links_[link], to) + 1};
}

template <typename Value, typename Test>
std::optional<Duration> Timeline::first_moment(const History<Value>& history, Duration from, Duration to,
                                               Test test) {
  for (auto entry = entry_at(history, from); entry != history.end() && entry->first <= to; ++entry) {
    if (test(entry->second)) return std::max(from, entry->first);
  }
  return std::nullopt;
}

std::optional<Duration> Timeline::first_failure(LinkIndex link, Duration from, Duration to) const {
  return first_moment(links_[link], from, to, [](const LinkTruth& truth) { return truth.failed; });
}

std::optional<Duration> Timeline::first_trouble(LinkIndex link, Duration from, Duration to) const {
  return first_moment(links_[link], from, to, [](const LinkTruth& truth) { return !truth.is_healthy(); });
}

bool Timeline::may_have_changed(LinkIndex link, Duration from, Duration to) const {
  return std::any_of(changes_of(link).begin(), changes_of(link).end(), [&](std::size_t change) {
    const Event& event = changes()[change].event;
    return event.doubt > 0s && event.at <= to && event.latest() >= from;
  });
}

std::optional<Duration> Timeline::first_stop(RouterIndex router, Duration from, Duration to) const {
  return first_moment(routers_[router], from, to, [](const RouterTruth& truth) { return !truth.running; });
}

std::optional<Duration> Timeline::first_pause(RouterIndex router, Duration from, Duration to) const {
  return first_moment(routers_[router], from, to, [](const RouterTruth& truth) { return truth.paused; });
}

}  // namespace plantain
