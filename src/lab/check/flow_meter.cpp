#include "lab/check/flow_meter.hpp"

#include <algorithm>

namespace plantain {

void FlowMeter::measure(const WatchedPair& watched) {
  count_moves(watched);
  time_spreading(watched);
}

bool FlowMeter::was_touched(const LinkPath& path, Duration from, Duration to) const {
  const std::size_t first = evidence_.timeline.epoch_at(from);
  const std::size_t end = evidence_.timeline.epoch_at(to);
  return std::any_of(path.begin(), path.end(), [&](LinkIndex link) {
    const std::vector<std::size_t>& changes = evidence_.timeline.changes_of(link);
    const auto change = std::lower_bound(changes.begin(), changes.end(), first);
    return change != changes.end() && *change < end;
  });
}

void FlowMeter::count_moves(const WatchedPair& watched) {
  struct Flow {
    PathNumber path;
    Duration seen;
    std::size_t moved_in_epoch = 0;
  };
  std::unordered_map<std::uint64_t, Flow> flows;
  for (const WatchedPacket& packet : watched.packets) {
    if (!packet.path || packet.loss) continue;
    Flow& flow = flows.try_emplace(packet.flow, Flow{*packet.path, packet.sent}).first->second;
    if (flow.path != *packet.path) {
      const std::size_t epoch = evidence_.timeline.epoch_at(packet.sent);
      if (std::exchange(flow.moved_in_epoch, epoch) != epoch) {
        ++moves_.moves;
        moves_.untouched_moves +=
            !was_touched(watched.paths[flow.path], flow.seen - kRecoveryTime, packet.sent);
      }
    }
    flow.path = *packet.path;
    flow.seen = packet.sent;
  }
  moves_.flows += flows.size();
}

// A pair is spreading while the paths that its flows last took include two that share no link. A flow
// whose last packet was lost has no path.
void FlowMeter::time_spreading(const WatchedPair& watched) {
  const std::vector<QuietWindow>& windows = evidence_.timeline.windows();
  std::unordered_map<std::uint64_t, std::optional<PathNumber>> path_of;
  std::map<PathNumber, std::size_t> flows_on;
  std::optional<Duration> spreading_since;
  auto packet = watched.packets.begin();
  for (std::size_t window = 0; window < windows.size(); ++window) {
    for (; packet != watched.packets.end() && packet->sent < windows[window].to - kLongestTransit; ++packet) {
      if (!packet->path) continue;
      const std::optional<PathNumber> now = packet->loss ? std::nullopt : packet->path;
      const std::optional<PathNumber> before = std::exchange(path_of[packet->flow], now);
      if (now == before) continue;
      if (before && --flows_on[*before] == 0) flows_on.erase(*before);
      if (now) ++flows_on[*now];
      const bool spreads = watched.paths.has_disjoint_pair(flows_on);
      spreading_since = spreads ? std::optional(spreading_since.value_or(packet->sent)) : std::nullopt;
    }
    if (!duties_[window] || !duties_[window]->binds(watched.pair)) continue;
    Spreading& found = spreading_[window];
    if (spreading_since) {
      found.slowest = std::max(found.slowest.value_or(0s), *spreading_since - windows[window].from);
    } else if (path_of.size() >= kFlowsToSpread) {
      found.never += duties_[window]->search(watched.pair) != Carriable::kImpossible;
    }
  }
}

void FlowMeter::add_to(Report& report, FlowMoves& moves) const {
  moves.flows += moves_.flows;
  moves.moves += moves_.moves;
  moves.untouched_moves += moves_.untouched_moves;
  for (std::size_t window = 0; window < spreading_.size(); ++window) {
    WindowOutcome& outcome = report.windows[window];
    outcome.slowest_to_spread = std::max(outcome.slowest_to_spread, spreading_[window].slowest);
    outcome.never_spread += spreading_[window].never;
  }
}

}  // namespace plantain
