#include "lab/check/lateness.hpp"

#include <algorithm>

namespace plantain {
namespace {

// A path that a flow leaves sooner was a detour, and neither its old path nor its new one.
constexpr Duration kShortestStay = 250ms;
// With less traffic than this, a path's median could be that of packets that were held up. So it may exceed
// the pair's only by what routers that forward in rounds can add.
constexpr Duration kTrafficToKnowAPath = 2 * kRecoveryTime;
constexpr Duration kMostForgiven = 25ms;
constexpr std::size_t kFewestForAMedian = 16;

Duration median(std::span<const Duration> given) {
  std::vector values(given.begin(), given.end());
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

// `extras` are in order of sending. An outage holds up the first packets of a new path, and not the last.
Duration usual_extra(std::span<const Duration> extras, Duration interval, Duration of_pair) {
  if (std::ssize(extras) * interval >= kTrafficToKnowAPath) return median(extras);
  if (extras.size() < kFewestForAMedian) return of_pair;
  const Duration settled = median(extras.last(std::max(extras.size() / 4, kFewestForAMedian)));
  return std::min({median(extras), settled, of_pair + kMostForgiven});
}

// A path's usual delay is that of its links, and the median of what its packets took beyond that.
class UsualDelays {
 public:
  UsualDelays(const Evidence& evidence, const WatchedPair& watched)
      : evidence_(evidence), paths_(watched.paths) {
    std::vector<Duration> all;
    std::map<PathNumber, std::vector<Duration>> by_path;
    for (const WatchedPacket& packet : watched.packets) {
      if (!packet.shows_whole_path()) continue;
      all.push_back(packet.delivered - packet.sent - of_links(*packet.path, packet));
      by_path[*packet.path].push_back(all.back());
    }
    const Duration of_pair = all.empty() ? 0s : median(all);
    for (const auto& [path, extras] : by_path) extra_[path] = usual_extra(extras, watched.interval, of_pair);
  }

  Duration of(PathNumber path, const WatchedPacket& packet) const {
    return of_links(path, packet) + extra_.at(path);
  }

 private:
  // The slower of what they were when the packet left and when it arrived.
  Duration of_links(PathNumber path, const WatchedPacket& packet) const {
    Duration total{};
    for (const LinkIndex link : paths_[path]) {
      total += evidence_.topology.links()[link].delay +
               std::max(evidence_.timeline.link_at(link, packet.sent).extra_delay,
                        evidence_.timeline.link_at(link, packet.delivered).extra_delay);
    }
    return total;
  }

  const Evidence& evidence_;
  const PathBook& paths_;
  std::map<PathNumber, Duration> extra_;
};

// A flow's time on one path.
struct Stay {
  PathNumber path;
  Duration from;
  Duration to = Duration::max();
};

// By flow, in order, without detours. The first is from the start of time.
std::unordered_map<std::uint64_t, std::vector<Stay>> find_stays(const WatchedPair& watched) {
  std::unordered_map<std::uint64_t, std::vector<Stay>> by_flow;
  for (const WatchedPacket& packet : watched.packets) {
    if (!packet.shows_whole_path()) continue;
    std::vector<Stay>& stays = by_flow[packet.flow];
    if (stays.empty()) stays.push_back({*packet.path, Duration::min()});
    if (stays.back().path == *packet.path) continue;
    stays.back().to = packet.sent;
    if (stays.back().from > packet.sent - kShortestStay) stays.pop_back();
    stays.push_back({*packet.path, packet.sent});
  }
  return by_flow;
}

Duration due_after(const Evidence& evidence, const Hop& hop) {
  return hop.time + evidence.topology.links()[hop.link].delay +
         evidence.timeline.link_at(hop.link, hop.time).extra_delay;
}

// The longest that a stall of the link, or of a router at its ends, overlapped that time. One that outlasted
// it did not hold the packet.
Duration stalled_between(const EventList& events, LinkIndex link, Duration from, Duration to) {
  const std::vector<std::size_t>& own = events.of(link);
  const auto is_over = [&](std::size_t each) {
    return events.all()[each].event.at + kLongestScenarioStall < from;
  };
  Duration longest{};
  for (auto each = std::partition_point(own.begin(), own.end(), is_over); each != own.end(); ++each) {
    const Event& event = events.all()[*each].event;
    if (event.at >= to) break;
    if (event.kind == EventKind::kStall && event.at + event.stall <= to + kClockDoubt)
      longest = std::max(longest, event.at + event.stall - std::max(from, event.at));
  }
  return longest;
}

}  // namespace

Wait longest_wait_of(const Evidence& evidence, const Packet& packet) {
  Duration due = packet.sent;
  Place place{packet.plan.source, packet.plan.source};
  Wait longest{due, {}, place};
  for (const Hop& hop : packet.journey.hops) {
    place = {place.to, hop.router};
    if (hop.time - due > longest.length) longest = {due, hop.time - due, place};
    if (hop.forwards()) due = due_after(evidence, hop);
  }
  return longest;
}

// The wait for the first router is taken together with that on its link.
Duration time_stalled(const Evidence& evidence, const Packet& packet) {
  const auto& hops = packet.journey.hops;
  Duration total{};
  for (std::size_t next = 1; next < hops.size() && hops[next - 1].forwards(); ++next) {
    const Hop& hop = hops[next - 1];
    const Duration from = next == 1 ? packet.sent : hop.time;
    const Duration stalled = stalled_between(evidence.timeline.events(), hop.link, from, hops[next].time);
    if (stalled > 0s)
      total +=
          std::clamp<Duration>(hop.time - from + hops[next].time - due_after(evidence, hop), 0s, stalled);
  }
  return total;
}

std::vector<Duration> excess_delays(const Evidence& evidence, const WatchedPair& watched) {
  const UsualDelays usual(evidence, watched);
  const auto stays_by_flow = find_stays(watched);
  std::vector<Duration> excess(watched.packets.size());
  for (std::size_t i = 0; i < excess.size(); ++i) {
    const WatchedPacket& packet = watched.packets[i];
    if (!packet.shows_whole_path()) continue;
    const std::vector<Stay>& stays = stays_by_flow.at(packet.flow);
    // Its own stay or, if it took a detour, the next.
    const auto stay = std::partition_point(stays.begin(), stays.end(),
                                           [&](const Stay& each) { return each.to <= packet.sent; });
    Duration slowest = usual.of(stay->path, packet);
    if (stay->from > packet.sent - kRecoveryTime)
      slowest = std::max(slowest, usual.of(stay[-1].path, packet));
    if (stay->from <= packet.sent && stay->to < packet.sent + kRecoveryTime)
      slowest = std::max(slowest, usual.of(stay[1].path, packet));
    excess[i] = packet.delivered - packet.sent - slowest;
  }
  return excess;
}

}  // namespace plantain
