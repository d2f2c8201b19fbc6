#include "lab/check/lateness.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr Duration kLateBy = 10ms;
// A path that a flow leaves sooner was a detour, and neither its old path nor its new one.
constexpr Duration kShortestStay = 250ms;
// With less traffic than this, a path's median could be that of packets that were held up.
constexpr Duration kTrafficToKnowAPath = 1s;

Duration median(std::vector<Duration>& values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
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
    for (auto& [path, extras] : by_path)
      extra_[path] = std::ssize(extras) * watched.interval >= kTrafficToKnowAPath ? median(extras) : of_pair;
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

}  // namespace

Wait longest_wait_of(const Evidence& evidence, const Packet& packet) {
  Duration due = packet.sent;
  Place place{packet.plan.source, packet.plan.source};
  Wait longest{due, {}, place};
  for (const Hop& hop : packet.journey.hops) {
    place = {place.to, hop.router};
    if (hop.time - due > longest.length) longest = {due, hop.time - due, place};
    if (!hop.forwards()) continue;
    due = hop.time + evidence.topology.links()[hop.link].delay +
          evidence.timeline.link_at(hop.link, hop.time).extra_delay;
  }
  return longest;
}

std::vector<bool> find_late_packets(const Evidence& evidence, const WatchedPair& watched) {
  const UsualDelays usual(evidence, watched);
  const auto stays_by_flow = find_stays(watched);
  std::vector<bool> late(watched.packets.size());
  for (std::size_t i = 0; i < late.size(); ++i) {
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
    late[i] = packet.delivered - packet.sent > slowest + kLateBy;
  }
  return late;
}

}  // namespace plantain
