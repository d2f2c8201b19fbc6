#include "lab/check/outage_meter.hpp"

#include <algorithm>

#include "lab/check/lateness.hpp"
#include "lab/check/wording.hpp"

namespace plantain {
namespace {

// A busy host makes packets a little late at any time. So those under kVeryLate count only if their wait
// began within kWindow of the event, or they continue its harm.
constexpr Duration kVeryLate = 50ms;
constexpr Duration kWindow = 100ms;
constexpr Duration kLongWait = 250ms;  // Longer than any stall.
// A repair draws traffic within this time, or not at all.
constexpr Duration kTimeToAttract = 1s;
// The paths that a pair took this close to an untraced packet are taken as the packet's own.
constexpr Duration kNearby = 500ms;

// For each packet, the whole path last seen of its flow when going through them from `first` to `last`.
template <typename Iterator>
std::vector<std::optional<PathNumber>> neighbouring_paths(Iterator first, const Iterator& last) {
  std::vector<std::optional<PathNumber>> found;
  std::unordered_map<std::uint64_t, std::optional<PathNumber>> by_flow;
  for (; first != last; ++first) {
    std::optional<PathNumber>& seen = by_flow[first->flow];
    found.push_back(seen);
    if (first->shows_whole_path()) seen = first->path;
  }
  return found;
}

// The paths that last carried a flow in time.
class FlowHistory {
 public:
  struct Left {
    PathNumber path;
    Duration at;
  };

  void arrived_in_time(const WatchedPacket& packet) {
    std::erase_if(left_, [&](const Left& each) { return each.at + kRecoveryTime < packet.sent; });
    if (way_ && way_ != packet.path) left_.push_back({*way_, packet.delivered});
    way_ = packet.path;
  }

  Spells::Way way() const { return way_; }
  const std::vector<Left>& left() const { return left_; }

 private:
  Spells::Way way_;
  std::vector<Left> left_;
};

// A packet that was held for long, and then dropped, was lost to what held it and not to what came meanwhile.
Duration time_of_harm(const WatchedPacket& packet) {
  if (!packet.loss) return packet.wait.from;
  return packet.wait.length > kLongWait ? std::min(packet.loss->at, packet.wait.from) : packet.loss->at;
}

// A risk group fails or returns as a row of events, one for each link. The first stands for them all.
std::size_t first_of_its_group(const Evidence& evidence, std::size_t change) {
  const auto& changes = evidence.timeline.events().all();
  const Event& own = changes[change].event;
  const auto groups_of = [&](const Event& event) -> const auto& {
    return evidence.topology.links()[event.link->link].risk_groups;
  };
  const auto goes_with_it = [&](const Event& other) {
    return own.link && other.link && other.kind == own.kind && own.at - other.at < kGapBetweenRuns &&
           std::ranges::find_first_of(groups_of(own), groups_of(other)) != groups_of(own).end();
  };
  while (change > 0 && goes_with_it(changes[change - 1].event)) --change;
  return change;
}

void keep_longer(Duration& kept, Duration other) { kept = std::max(kept, other); }

template <typename Map>
const typename Map::mapped_type* find_in(const Map& map, const typename Map::key_type& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

// When each path was taken, in order.
using PathTimes = std::map<PathNumber, std::vector<Duration>>;

PathTimes path_times(const WatchedPair& watched) {
  PathTimes times;
  for (const WatchedPacket& packet : watched.packets) {
    if (packet.path) times[*packet.path].push_back(packet.sent);
  }
  return times;
}

bool any_between(const std::vector<Duration>& times, Duration from, Duration to) {
  const auto first = std::lower_bound(times.begin(), times.end(), from);
  return first != times.end() && *first < to;
}

// The times at which a packet on a link shows that the link's `nth` change mattered to its pair: before
// a change that can push traffic away, after one that can draw it. `round` is one packet of each flow.
std::pair<Duration, Duration> telling_time(const Timeline& timeline, LinkIndex link, std::size_t nth,
                                           Duration round) {
  const std::vector<std::size_t>& changes = timeline.events().of(link);
  const auto time_of = [&](std::size_t n) { return timeline.events().all()[changes[n]].event.at; };
  const Duration at = time_of(nth);
  const Duration before = std::max(at - round, nth > 0 ? time_of(nth - 1) : Duration::min());
  const Duration after =
      std::min(at + kTimeToAttract + round, nth + 1 < changes.size() ? time_of(nth + 1) : Duration::max());
  switch (timeline.events().all()[changes[nth]].event.kind) {
    case EventKind::kLinkUp:
    case EventKind::kResume:
    case EventKind::kHeal:
    case EventKind::kUndrain:
      return {at, after};
    case EventKind::kStall:
      return {before, at + kLongestScenarioStall};
    case EventKind::kCost:
    case EventKind::kRestart:
      return {before, after};
    default:
      return {before, at};
  }
}

}  // namespace

bool OutageMeter::Runs::reaches(Duration sent) const { return packets > 0 && sent - last < kGapBetweenRuns; }

void OutageMeter::Runs::add(Duration sent, Duration interval) {
  total += reaches(sent) ? sent - last : interval;
  if (packets++ == 0) first = sent;
  last = sent;
}

const LinkPath& OutageMeter::default_route(RouterPair pair, Duration time) {
  const auto [entry, is_new] = default_routes_.try_emplace({evidence_.timeline.epoch_at(time), pair});
  if (is_new)
    entry->second =
        DefaultRoutes(evidence_.timeline.snapshot_at(time), pair.source).route_to(pair.destination);
  return entry->second;
}

Duration OutageMeter::round_trip(RouterPair pair, Duration time) {
  Duration total{};
  for (const RouterPair way : {pair, RouterPair{pair.destination, pair.source}}) {
    for (const LinkIndex link : default_route(way, time)) total += evidence_.topology.links()[link].delay;
  }
  return total;
}

// A packet that was lost or late.
struct OutageMeter::Victim {
  const WatchedPacket& packet;
  Duration interval;
  Duration harmed;  // When.
  Duration excess;
  Spells::Number spell;
  std::map<LinkIndex, Duration> links;  // On which an event may have harmed it, and until when.

  void consider(const LinkPath& path, Duration until = Duration::max()) {
    for (const LinkIndex link : path)
      keep_longer(links.try_emplace(link, Duration::min()).first->second, std::min(until, harmed));
  }

  // What a stall explains is no other event's doing.
  bool is_beyond(Duration limit, const Event& event) const {
    return packet.loss || excess - (is_change(event.kind) ? packet.stalled : 0s) > limit;
  }

  bool follows(const Event& event, const Harm* harm) const {
    return is_beyond(kLateBy, event) && (harmed <= event.latest() + event.stall + kWindow ||
                                         (harm != nullptr && harm->lost_or_late.goes_on(spell, packet.sent)));
  }

  bool may_be_due_to(const Event& event, const Harm* harm) const {
    return follows(event, harm) ||
           (packet.sent - event.latest() <= kRecoveryTime && is_beyond(kVeryLate, event)) ||
           (packet.loss && harm != nullptr && harm->lost.reaches(packet.sent));
  }

  void prolong(Harm& harm) const { harm.lost_or_late.add(spell, packet.sent, interval); }
};

// Each link's last event and, if that is a stall, its last change.
std::set<std::size_t> OutageMeter::suspects_of(const Victim& victim) const {
  const EventList& events = evidence_.timeline.events();
  std::set<std::size_t> suspects;
  for (const auto& [link, until] : victim.links) {
    const auto last = events.last_of(link, until + kClockDoubt);
    if (!last) continue;
    const std::vector<std::size_t>& own = events.of(link);
    for (auto each = std::make_reverse_iterator(std::ranges::upper_bound(own, *last)); each != own.rend();
         ++each) {
      const Event& event = events.all()[*each].event;
      if (*each == *last || is_change(event.kind)) suspects.insert(first_of_its_group(evidence_, *each));
      if (is_change(event.kind)) break;
    }
  }
  return suspects;
}

// The latest that may have done it. But a stall does not take over from a change that is still doing harm.
std::optional<std::size_t> OutageMeter::culprit(const Victim& victim, const std::set<std::size_t>& suspects,
                                                const Harms& harms) const {
  std::optional<std::size_t> stall;
  for (auto suspect = suspects.rbegin(); suspect != suspects.rend(); ++suspect) {
    const Event& event = evidence_.timeline.events().all()[*suspect].event;
    const Harm* harm = find_in(harms.by_event, *suspect);
    if (is_change(event.kind) && (stall ? victim.follows(event, harm) : victim.may_be_due_to(event, harm)))
      return *suspect;
    if (!is_change(event.kind) && !stall && victim.may_be_due_to(event, harm)) stall = *suspect;
  }
  return stall;
}

// A loss is counted once. Its time also counts for a stall that held the packet, and for a change whose spell
// it continues, so that no event can cut another's disruption short.
void OutageMeter::blame(const Victim& victim, Harms& harms) {
  const WatchedPacket& packet = victim.packet;
  const std::set<std::size_t> suspects = suspects_of(victim);
  const std::optional<std::size_t> guilty = culprit(victim, suspects, harms);
  std::set<std::size_t> involved = suspects;
  for (const auto& [event, harm] : harms.by_event) {
    if (harm.lost_or_late.includes(victim.spell)) involved.insert(event);
  }
  Duration last_event = Duration::min();
  for (const std::size_t suspect : involved) {
    const Event& event = evidence_.timeline.events().all()[suspect].event;
    const Harm* harm = find_in(harms.by_event, suspect);
    const bool shares =
        is_change(event.kind)
            ? victim.is_beyond(kLateBy, event) && harm != nullptr && harm->lost_or_late.includes(victim.spell)
            : packet.stalled > kLateBy && victim.harmed <= event.latest() + event.stall;
    if (suspect == guilty || shares) victim.prolong(harms.by_event[suspect]);
    last_event = std::max(last_event, event.at);
  }
  blame_shams(victim, last_event, harms);
  disturbances_.add(packet, victim.harmed, guilty);
  if (!guilty) ++(packet.loss ? losses_without_event_ : late_without_event_);
  if (!guilty || !packet.loss) return;
  Harm& harm = harms.by_event[*guilty];
  harm.lost.add(packet.sent, victim.interval);
  harm.last_packet = packet.id;
  ++harm.causes[std::string(packet.loss->cause)];
}

// They take nothing from the real events, nor from each other.
void OutageMeter::blame_shams(const Victim& victim, Duration last_event, Harms& harms) const {
  for (const auto& [link, until] : victim.links) {
    const std::optional<Sham> sham = shams_.before(link, until + kClockDoubt);
    if (!sham || sham->at < last_event) continue;
    const Event cut{.at = sham->at, .kind = EventKind::kLinkCut};
    if (!victim.may_be_due_to(cut, find_in(harms.by_sham, *sham))) continue;
    Harm& harm = harms.by_sham[*sham];
    victim.prolong(harm);
    if (victim.packet.loss) harm.lost.add(victim.packet.sent, victim.interval);
  }
}

// A packet's path is as far as it got, and its flow's last whole path. One that waited for a new route shows
// only that, so the last path that carried its flow in time counts too. The route that replaced a path is the
// flow's next, and the default route from a router that dropped the packet. What drove a flow from a path may
// make it lose packets on the next one later, as a queue fills.
void OutageMeter::blame_packets(const WatchedPair& watched, Harms& harms) {
  const Timeline& timeline = evidence_.timeline;
  const std::vector<WatchedPacket>& packets = watched.packets;
  const auto earlier = neighbouring_paths(packets.begin(), packets.end());
  const auto later = neighbouring_paths(packets.rbegin(), packets.rend());
  const PathTimes times = path_times(watched);
  const std::vector<Duration> excess = excess_delays(evidence_, watched);
  std::unordered_map<std::uint64_t, FlowHistory> flows;
  Spells spells;

  for (std::size_t i = 0; i < packets.size(); ++i) {
    const WatchedPacket& packet = packets[i];
    FlowHistory& flow = flows[packet.flow];
    const Spells::Way way = flow.way();
    const Duration harmed = time_of_harm(packet);
    const bool is_in_time = !packet.loss && excess[i] <= kLateBy;
    if (is_in_time || !timeline.reach_at(packet.sent).any->joins(watched.pair) ||
        !timeline.reach_at(harmed).any->joins(watched.pair)) {
      spells.end(way);
      if (is_in_time && packet.shows_whole_path()) flow.arrived_in_time(packet);
      continue;
    }

    Victim victim{packet, watched.interval, harmed, excess[i], spells.extend(way, packet.sent)};
    for (const auto& path : {packet.path, earlier[i], way, later[packets.size() - 1 - i]}) {
      if (path) victim.consider(watched.paths[*path]);
    }
    for (const auto& [path, left_at] : flow.left()) {
      if (packet.loss || harmed <= left_at + kWindow) victim.consider(watched.paths[path], left_at);
    }
    if (packet.dropped_by)
      victim.consider(default_route({*packet.dropped_by, watched.pair.destination}, harmed));
    for (auto use = times.begin(); !packet.path && use != times.end(); ++use) {
      if (any_between(use->second, packet.sent - kNearby, packet.sent + kNearby))
        victim.consider(watched.paths[use->first]);
    }
    blame(victim, harms);
  }
}

void OutageMeter::find_harmless_touches(const WatchedPair& watched, Harms& harms) const {
  const PathTimes times = path_times(watched);
  std::int64_t traced = 0;
  for (const auto& [path, when] : times) traced += std::ssize(when);
  if (traced == 0) return;
  const Duration round =
      watched.interval * evidence_.run.scenario.traffic.probe_flows * std::ssize(watched.packets) / traced;

  for (const auto& [path, when] : times) {
    for (const LinkIndex link : watched.paths[path]) {
      const std::vector<std::size_t>& changes = evidence_.timeline.events().of(link);
      for (std::size_t nth = 0; nth < changes.size(); ++nth) {
        const auto [from, to] = telling_time(evidence_.timeline, link, nth, round);
        if (any_between(when, from, to))
          harms.by_event.try_emplace(first_of_its_group(evidence_, changes[nth]));
      }
      for (Duration time = when.front(); time < when.back() + round + kRecoveryTime; time += kRecoveryTime) {
        const std::optional<Sham> sham = shams_.before(link, time);
        if (sham && any_between(when, sham->at - round, sham->at)) harms.by_sham.try_emplace(*sham);
      }
    }
  }
}

void OutageMeter::measure(const WatchedPair& watched) {
  Harms harms;
  blame_packets(watched, harms);
  find_harmless_touches(watched, harms);
  for (const auto& [sham, harm] : harms.by_sham) keep_longer(sham_disruptions_[sham], harm.disruption());
  for (auto& [change, harm] : harms.by_event) {
    if (!evidence_.timeline.events().all()[change].during.any->joins(watched.pair)) continue;
    const Duration just_before = evidence_.timeline.events().all()[change].event.at - 1ns;
    const Duration fibre = harm.lost_or_late.packets() == 0 ? 0s : round_trip(watched.pair, just_before);
    findings_.push_back({change, watched.pair, fibre, watched.interval, std::move(harm)});
  }
}

void OutageMeter::add_to(Report& report) const {
  report.losses_without_event += losses_without_event_;
  report.late_without_event += late_without_event_;
  for (const auto& [sham, disruption] : sham_disruptions_) keep_longer(report.shams[sham], disruption);
  for (const Finding& finding : findings_) {
    EventOutcome& event = report.events[finding.change];
    ++event.pairs_touched;
    const Runs& lost = finding.harm.lost;
    event.lost += lost.packets;
    event.disruption = std::max(event.disruption.value_or(0s), finding.harm.disruption());
    event.disruption_by_count = std::max(event.disruption_by_count.value_or(0s),
                                         finding.harm.lost_or_late.packets() * finding.interval);
    event.disruption_over_round_trip = std::max(event.disruption_over_round_trip.value_or(0s),
                                                finding.harm.disruption() - finding.round_trip);
    const bool is_worst =
        lost.total > event.outage() || (lost.total == event.outage() && finding.pair < event.worst_pair);
    if (lost.packets > 0 && is_worst) {
      event.worst_pair = finding.pair;
      event.round_trip = finding.round_trip;
      event.first_loss = lost.first - event.at;
      event.causes = finding.harm.causes;
      event.last_journey = journey_text(evidence_, finding.harm.last_packet);
    }
    auto& outage =
        event.outage_by_mode[raw(evidence_.timeline.router_at(finding.pair.source, event.at).mode)];
    outage = std::max(outage.value_or(0s), lost.total);
    event.outage_over_round_trip =
        std::max(event.outage_over_round_trip.value_or(0s), lost.total - finding.round_trip);
    if (evidence_.timeline.reach_at(event.at - 1ns).any->joins(finding.pair)) {
      event.outage_of_connected = std::max(event.outage_of_connected.value_or(0s), lost.total);
    }
  }
}

}  // namespace plantain
