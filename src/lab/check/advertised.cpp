#include "lab/check/advertised.hpp"

#include <algorithm>

#include "core/linkstate/events.hpp"

namespace plantain {
namespace {

bool says_up(const std::pair<Duration, bool>& status) { return status.second; }

}  // namespace

std::vector<std::vector<LoggedLife>> logged_lives(const Evidence& evidence) {
  std::vector<std::vector<LoggedLife>> lives(evidence.topology.routers().size());
  evidence.for_each_log(LogKind::kControl, [&](std::size_t host, const LogView& log) {
    const auto first = std::ranges::find_if(
        log.pieces, [](ByteView piece) { return piece.size() >= sizeof(ControlRecord); });
    if (first == log.pieces.end() || router_index(log.router) >= lives.size()) return;
    const Duration start = evidence.common_time(host, load<ControlRecord>(first->data()).time);
    lives[router_index(log.router)].push_back({start, host, &log});
  });
  for (std::vector<LoggedLife>& own : lives) std::ranges::stable_sort(own, {}, &LoggedLife::start);
  return lives;
}

const AdvertLink* Advertised::Version::find(PortNumber port) const {
  const auto link = std::ranges::lower_bound(links, port, {}, &AdvertLink::port);
  return link != links.end() && link->port == port ? &*link : nullptr;
}

Advertised::Advertised(const Evidence& evidence)
    : evidence_(evidence),
      is_up_(evidence.topology.links().size()),
      versions_(evidence.topology.routers().size()) {
  for (auto& ends : is_up_) ends.fill({{Duration::min(), false}});
  for (auto& parts : versions_) parts.fill({Version{}});
  for (const std::vector<LoggedLife>& lives : logged_lives(evidence)) {
    for (const LoggedLife& life : lives) read(life.host, *life.log);
  }
  for (auto& ends : is_up_) {
    for (Statuses& statuses : ends) std::ranges::stable_sort(statuses, {}, &Statuses::value_type::first);
  }
  for (const auto& parts : versions_) {
    for (std::size_t next = 1; next < parts[0].size(); ++next)
      note_times_lost(parts[0][next - 1], parts[0][next]);
  }
}

// From the accusation until the router's next advertisement, if that is later.
void Advertised::note_times_lost(const Version& before, const Version& accusing) {
  for (const Accusation& each : accusing.accusations) {
    const RouterIndex router = router_index(each.router);
    if (router >= versions_.size() || std::ranges::count(before.accusations, each) != 0) continue;
    const std::span<const Version> own = versions(router, 0);
    const auto named = std::ranges::find(own, each.sequence, &Version::sequence);
    if (named == own.end()) continue;
    const Duration answered = named + 1 == own.end() ? Duration::max() : named[1].made;
    times_lost_.emplace(router, std::pair(accusing.made, std::max(answered, accusing.made)));
  }
}

bool Advertised::was_an_end_lost(LinkIndex link, Duration from, Duration to) const {
  const TopologyLink& ends = evidence_.topology.links()[link];
  return std::ranges::any_of(std::array{ends.a, ends.b}, [&](RouterIndex router) {
    const auto [first, last] = times_lost_.equal_range(router);
    return std::any_of(
        first, last, [&](const auto& time) { return time.second.first <= to && time.second.second >= from; });
  });
}

void Advertised::read(std::size_t host, const LogView& log) {
  const RouterIndex router = router_index(log.router);
  std::vector<AdvertLink> listed;
  std::vector<Accusation> accusations;
  log.for_each<ControlRecord>([&](const ControlRecord& record) {
    const Duration time = evidence_.common_time(host, record.time);
    if (record.kind == ControlKind::kLinkChanged) {
      if (const std::optional<LinkIndex> link = evidence_.topology.link_at(router, record.port)) {
        is_up_[*link][end_at(evidence_.topology, *link, router).side].emplace_back(
            time, record.to == raw(LinkStatus::kUp));
      }
    } else if (record.kind == ControlKind::kLinkListed) {
      listed.push_back({record.port, {}, record.content_hash, LinkCondition{record.to}});
    } else if (record.kind == ControlKind::kAccusationListed) {
      accusations.push_back({record.origin, record.sequence});
    } else if (record.kind == ControlKind::kLinksAdvertised && record.part < kLinkParts) {
      std::vector<Version>& versions = versions_[router][record.part];
      positions_.try_emplace({{log.router, record.part}, {record.sequence, record.content_hash}},
                             versions.size());
      versions.push_back({std::max(time, versions.back().made), record.to != 0, std::exchange(listed, {}),
                          record.sequence, std::exchange(accusations, {})});
    }
  });
}

std::optional<std::size_t> Advertised::position_of(AdvertKey key, AdvertVersion version) const {
  const auto found = positions_.find({key, version});
  return found == positions_.end() ? std::nullopt : std::optional(found->second);
}

bool Advertised::was_up_throughout(LinkIndex link, Duration from, Duration to) const {
  return !was_an_end_lost(link, from, to) && std::ranges::all_of(is_up_[link], [&](const Statuses& end) {
    return std::ranges::all_of(in_force(end, from, to), says_up);
  });
}

bool Advertised::may_have_been_up(LinkIndex link, Duration from, Duration to) const {
  return std::ranges::all_of(is_up_[link], [&](const Statuses& end) {
    return std::ranges::any_of(in_force(end, from, to), says_up);
  });
}

bool Advertised::was_drained(RouterIndex router, Duration from, Duration to) const {
  return std::ranges::any_of(in_force(versions(router, 0), from, to, &Version::made), &Version::drained);
}

// Only the answer to such an accusation is left: a version that says nothing new.
bool Advertised::may_have_been_avoided(RouterIndex router, Duration from, Duration to) const {
  if (was_drained(router, from, to)) return true;
  const auto is_answer = [&](const Version& before, const Version& next) {
    const Duration made = std::clamp(next.made, Duration{}, evidence_.run.scenario.duration);
    return next.links == before.links &&
           std::ranges::any_of(evidence_.topology.links_of(router), [&](LinkIndex link) {
             return !evidence_.observes(evidence_.topology.links()[link].other(router), made);
           });
  };
  const auto until_answered = in_force(versions(router, 0), from, to + kRecoveryTime, &Version::made);
  return std::ranges::adjacent_find(until_answered, is_answer) != until_answered.end();
}

bool Advertised::status_changed(LinkIndex link, Duration from, Duration to) const {
  return std::ranges::any_of(is_up_[link],
                             [&](const Statuses& end) { return in_force(end, from, to).size() > 1; });
}

CostRange Advertised::costs_of(LinkEnd end, Duration from, Duration to) const {
  const PortNumber port = port_at(evidence_.topology, end);
  CostRange range;
  for (const Version& version :
       in_force(versions(router_at(evidence_.topology, end), part_of(port)), from, to, &Version::made)) {
    if (const AdvertLink* link = version.find(port)) range.include(link->cost);
  }
  return range;
}

bool Advertised::cost_changed(LinkIndex link, Duration from, Duration to) const {
  return std::ranges::any_of(std::array{0U, 1U}, [&](unsigned side) {
    const CostRange costs = costs_of({link, side}, from, to);
    return costs.lowest < costs.highest;
  });
}

bool Advertised::may_have_shrunk(LinkIndex link, Duration at) const {
  const std::optional<CapacitySettings>& capacity = evidence_.run.scenario.capacity;
  return evidence_.timeline.link_at(link, at).impaired ||
         (capacity && capacity->shrinks() &&
          evidence_.link_loads.count_full(0s, at + kRecoveryTime,
                                          [&](LinkEnd end) { return end.link == link; }) > 0);
}

}  // namespace plantain
