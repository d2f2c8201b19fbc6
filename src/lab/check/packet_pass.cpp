#include "lab/check/packet_pass.hpp"

#include <algorithm>
#include <deque>
#include <set>

#include "common/base/parallel.hpp"
#include "lab/check/flow_meter.hpp"
#include "lab/check/journey_judge.hpp"
#include "lab/check/lateness.hpp"
#include "lab/check/order_meter.hpp"
#include "lab/check/outage_meter.hpp"
#include "lab/check/packet_counter.hpp"
#include "lab/check/path_collector.hpp"
#include "lab/check/recovery_judge.hpp"

namespace plantain {
namespace {

struct Source {
  RouterIndex router = 0;
  std::vector<std::size_t> streams;
  std::uint64_t packets = 0;
};

// The busiest first, so that no thread is left with a long one at the end.
std::vector<Source> sources_of(const Evidence& evidence) {
  std::vector<Source> sources(evidence.topology.routers().size());
  for (std::size_t stream = 0; stream < evidence.model.streams().size(); ++stream) {
    const RouterIndex router = evidence.model.streams()[stream].source;
    sources[router].router = router;
    sources[router].streams.push_back(stream);
    sources[router].packets += evidence.index.count(stream);
  }
  std::erase_if(sources, [](const Source& source) { return source.streams.empty(); });
  std::stable_sort(sources.begin(), sources.end(),
                   [](const Source& a, const Source& b) { return a.packets > b.packets; });
  return sources;
}

bool is_watched(const TrafficSettings& traffic, StreamKind kind) {
  return traffic.probes.empty() ? !traffic.pairs.empty() && is_bulk(kind) : kind == StreamKind::kProbe;
}

// Nothing says where an untraced packet was lost, and guessing blames the wrong event.
bool can_time_outages(const TrafficSettings& traffic) {
  return traffic.probes.empty() ? traffic.pairs.empty() || traffic.traced == 1 : traffic.probes_traced == 1;
}

WatchedPacket watched_packet(const Evidence& evidence, const Packet& packet, PathBook& paths) {
  WatchedPacket watched{packet.plan.id, packet.plan.flow, packet.sent};
  const Journey& journey = packet.journey;
  if (packet.is_lost() ? journey.joined > 0 : journey.ends_in_delivery())
    watched.path = paths.number_of(journey);
  if (!journey.hops.empty()) watched.delivered = journey.hops.back().time;
  watched.wait = longest_wait_of(evidence, packet);
  watched.stalled = time_stalled(evidence, packet);
  if (!packet.is_lost()) return watched;
  watched.loss = explain_loss(evidence, packet);
  watched.last_seen = {packet.plan.source, packet.plan.source};
  if (journey.hops.empty()) return watched;
  const Hop& last = journey.hops.back();
  watched.last_seen = {
      last.router, last.forwards() ? evidence.topology.links()[last.link].other(last.router) : last.router};
  if (last.visit.drop != 0) watched.dropped_by = last.router;
  return watched;
}

// One thread's judges.
struct Panel {
  Panel(const Evidence& of, const SpreadingDuties& duties, const Advertised& advertised,
        const PossibleViews& views)
      : evidence(of),
        journeys(of, views),
        counter(of),
        recovery(of),
        spreading(of, duties, advertised),
        outages(of),
        flow_meter(of, duties),
        collector(of) {}

  using WatchedPackets = std::map<RouterIndex, std::vector<WatchedPacket>>;  // By destination.

  void judge_source(const Source& source) {
    PathBook paths;
    WatchedPackets watched;
    for (const std::size_t stream : source.streams) judge_stream(stream, paths, watched);
    spreading.finish_source(source.router, paths);
    order.finish_source();
    collector.finish_source(source.router, paths);
    for (auto& [destination, packets] : watched)
      measure({{source.router, destination}, std::move(packets), {}, paths});
  }

  void judge_stream(std::size_t number, PathBook& paths, WatchedPackets& watched) {
    const Stream& stream = evidence.model.streams()[number];
    const bool watch = is_watched(evidence.run.scenario.traffic, stream.kind);
    std::uint64_t sent = 0;
    for (std::uint64_t nth = 0; nth < evidence.index.count(number); ++nth) {
      evidence.read(packet_id(number, nth), packet);
      sent += packet.outcome != Outcome::kNotSent;
      journeys.see(packet);
      counter.see(packet);
      recovery.see(packet);
      spreading.see(packet, paths);
      order.see(packet);
      if (evidence.options.collect_paths) collector.see(packet, paths);
      if (watch && packet.counts())
        watched[packet.plan.destination].push_back(watched_packet(evidence, packet, paths));
    }
    if (stream.kind == StreamKind::kRound) flows += std::min<std::uint64_t>(stream.flows, sent);
  }

  void measure(WatchedPair watched) {
    const Scenario& scenario = evidence.run.scenario;
    std::stable_sort(watched.packets.begin(), watched.packets.end(),
                     [](const WatchedPacket& a, const WatchedPacket& b) { return a.sent < b.sent; });
    watched.interval = scenario.traffic.probes.empty()
                           ? scenario.duration / std::ssize(watched.packets)
                           : std::chrono::round<Duration>(1s / scenario.traffic.probe_pps);
    if (can_time_outages(scenario.traffic)) outages.measure(watched);
    flow_meter.measure(watched);
  }

  const Evidence& evidence;
  Packet packet;
  JourneyJudge journeys;
  PacketCounter counter;
  RecoveryJudge recovery;
  SpreadingJudge spreading;
  OrderMeter order;
  OutageMeter outages;
  FlowMeter flow_meter;
  PathCollector collector;
  std::uint64_t flows = 0;
};

double ratio(std::uint64_t part, std::uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

void gather(std::deque<Panel>& panels, Report& report) {
  FlowMoves moves;
  std::uint64_t path_id_bytes = 0;
  std::uint64_t reordered = 0;
  std::uint64_t of_known_order = 0;
  Disturbances disturbances;
  for (const Panel& panel : panels) {
    disturbances.add(panel.outages.disturbances());
    panel.journeys.add_to(report);
    panel.counter.add_to(report);
    panel.spreading.add_to(report);
    panel.outages.add_to(report);
    panel.flow_meter.add_to(report, moves);
    panel.collector.add_to(report);
    report.flows += panel.flows;
    path_id_bytes += panel.counter.path_id_bytes();
    reordered += panel.order.reordered();
    of_known_order += panel.order.delivered();
    if (&panel != &panels.front()) panels.front().recovery.absorb(panel.recovery);
  }
  panels.front().recovery.add_to(report);
  conclude_spreading(report);
  report.disturbances = disturbances.largest(panels.front().evidence);
  report.path_id_bytes_mean = ratio(path_id_bytes, report.packets.stamped);
  report.reordered_share = ratio(reordered, of_known_order);
  report.flows_moved_per_change = ratio(moves.moves, moves.flows * report.changes);
  report.untouched_flows_moved_per_change = ratio(moves.untouched_moves, moves.flows * report.changes);

  const std::set<RouterPair> uncarriable(report.uncarriable_pairs.begin(), report.uncarriable_pairs.end());
  report.uncarriable_pairs.assign(uncarriable.begin(), uncarriable.end());
  std::sort(report.paths.begin(), report.paths.end(),
            [](const PairPaths& a, const PairPaths& b) { return a.pair < b.pair; });
}

}  // namespace

void judge_packets(const Evidence& evidence, const Advertised& advertised, Report& report) {
  const SpreadingDuties duties = find_spreading_duties(evidence.timeline, advertised);
  const PossibleViews views(evidence, advertised);
  const std::vector<Source> sources = sources_of(evidence);

  std::deque<Panel> panels;
  while (panels.size() < evidence.options.threads) panels.emplace_back(evidence, duties, advertised, views);
  in_parallel(evidence.options.threads, sources.size(),
              [&](unsigned worker, std::size_t source) { panels[worker].judge_source(sources[source]); });
  gather(panels, report);
  if (!can_time_outages(evidence.run.scenario.traffic))
    report.notes.emplace_back(
        "outages were not timed, since only some of the watched pairs' packets were traced");

  if (!evidence.options.collect_paths) return;
  for (const RouterTruth& router : evidence.timeline.snapshot_at(mapped_time(evidence).first).routers) {
    report.modes_on_paths.push_back(router.mode);
  }
}

}  // namespace plantain
