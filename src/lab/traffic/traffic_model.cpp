#include "lab/traffic/traffic_model.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace plantain {
namespace {

// A prime above any count of flows: multiplying by it permutes them, and keeps neighbours far apart.
constexpr std::uint64_t kScatter = 2'654'435'761;
// The flow numbers of one pair: bulk flows lie below these.
constexpr std::uint64_t kFirstProbeFlow = 1ULL << 30;
constexpr std::uint64_t kSweepFlow = kFirstProbeFlow + kFlowsPerProbe;

constexpr double kSweepSeconds = 4;
constexpr double kSweepShareOfBulk = 0.1;
constexpr double kAlwaysAffordablePps = 2000;

std::uint16_t imix_size(std::uint64_t bits) {
  const std::uint64_t twelfth = bits % 12;
  if (twelfth < 7) return 64;
  return twelfth < 11 ? 576 : 1280;
}

// Taking every n-th probe, for an odd n, meets all of its flows in the fewest packets. 0 takes none.
std::uint64_t odd_step_for(double share) {
  return share < 1e-9 ? 0 : (static_cast<std::uint64_t>(1 / share) - 1) | 1;
}

}  // namespace

double mean_packet_size(const TrafficSettings& traffic) {
  if (traffic.size) return *traffic.size;
  double sum = 0;
  for (std::uint64_t twelfth = 0; twelfth < 12; ++twelfth) sum += imix_size(twelfth);
  return sum / 12;
}

TrafficModel::TrafficModel(const Scenario& scenario)
    : size_(scenario.traffic.size),
      traced_(scenario.traffic.traced),
      traced_probe_step_(odd_step_for(scenario.traffic.probes_traced)),
      shuffled_(scenario.topology.routers().size()),
      place_(shuffled_.size()),
      bulk_clock_(scenario.traffic.rests, scenario.events),
      steady_clock_(scenario.traffic.rests) {
  Random random = random_for(scenario.seed, Draw::kTraffic);
  salt_ = random.next();
  std::iota(shuffled_.begin(), shuffled_.end(), 0);
  random.shuffle(shuffled_);
  for (std::uint32_t place = 0; place < shuffled_.size(); ++place) place_[shuffled_[place]] = place;
  if (shuffled_.size() < 2) return;

  if (scenario.traffic.pps > 0) add_bulk(scenario.traffic, random);
  add_probes_and_sweep(scenario.traffic, random);
}

// Pairs are ranked by their number of flows, and flows by their popularity. Both rankings are dealt to
// the lanes in turn, like cards, so that each lane's share has a closed form.
void TrafficModel::add_bulk(const TrafficSettings& traffic, Random& random) {
  std::vector<Stream> senders;
  for (const RouterPair& pair : traffic.pairs)
    senders.push_back({.source = pair.source, .destination = pair.destination});
  if (senders.empty()) {
    for (const RouterIndex source : shuffled_) senders.push_back({.source = source});
  }
  const auto pairs_of = [&](std::size_t lane) {
    return ZipfRanks(traffic.zipf, static_cast<double>(lane + 1), static_cast<double>(senders.size()),
                     senders[lane].destination ? 1 : shuffled_.size() - 1);
  };
  std::vector<double> weight_before{0};
  for (std::size_t lane = 0; lane < senders.size(); ++lane) {
    weight_before.push_back(weight_before.back() + pairs_of(lane).total_weight());
  }
  const auto flows = static_cast<double>(traffic.flows);
  const auto flows_before = [&](std::size_t lane) {
    return std::llround(weight_before[lane] / weight_before.back() * flows);
  };
  std::vector<std::size_t> with_flows;
  for (std::size_t lane = 0; lane < senders.size(); ++lane) {
    senders[lane].flows = flows_before(lane + 1) - flows_before(lane);
    if (senders[lane].flows > 0) with_flows.push_back(lane);
  }

  random.shuffle(with_flows);
  double popularity = 0;
  for (const std::size_t lane : with_flows) {
    lanes_.push_back(
        {pairs_of(lane), ZipfRanks(traffic.zipf, static_cast<double>(lanes_.size() + 1),
                                   static_cast<double>(with_flows.size()), senders[lane].flows)});
    popularity += lanes_.back().popularity.total_weight();
  }
  for (std::uint32_t lane = 0; lane < lanes_.size(); ++lane) {
    Stream stream = senders[with_flows[lane]];
    stream.lane = lane;
    for (const auto& [kind, share] :
         {std::pair{StreamKind::kRound, stream.flows / flows},
          {StreamKind::kPopular, lanes_[lane].popularity.total_weight() / popularity}}) {
      stream.kind = kind;
      stream.pps = share * traffic.pps / 2;
      stream.phase = random.fraction();
      streams_.push_back(stream);
    }
  }
}

void TrafficModel::add_probes_and_sweep(const TrafficSettings& traffic, Random& random) {
  for (const RouterPair& pair : traffic.probes) {
    streams_.push_back({StreamKind::kProbe, pair.source, pair.destination, traffic.probe_pps,
                        random.fraction(), kFlowsPerProbe});
  }
  const auto routers = static_cast<double>(shuffled_.size());
  const double affordable = std::max(kAlwaysAffordablePps, traffic.pps * kSweepShareOfBulk);
  const double wanted = std::max(routers * (routers - 1) / kSweepSeconds,
                                 std::min(routers * (routers - 1) * 2, kAlwaysAffordablePps));
  const double pps = traffic.sweep_pps.value_or(std::min(wanted, affordable));
  for (RouterIndex source = 0; pps > 0 && source < shuffled_.size(); ++source) {
    streams_.push_back(
        {.kind = StreamKind::kSweep, .source = source, .pps = pps / routers, .phase = random.fraction()});
  }
}

RouterIndex TrafficModel::nth_other(RouterIndex source, std::uint64_t n) const {
  const std::size_t routers = shuffled_.size();
  return shuffled_[(place_[source] + 1 + (n + scramble(salt_ + source) / 2) % (routers - 1)) % routers];
}

PacketPlan TrafficModel::describe(std::uint64_t id) const {
  const Stream& stream = streams_[stream_of(id)];
  const std::uint64_t number = number_of(id);
  const std::uint64_t bits = scramble(id ^ salt_);
  PacketPlan plan{.id = id,
                  .kind = stream.kind,
                  .source = stream.source,
                  .size = size_ ? *size_ : imix_size(bits),
                  .traced = to_fraction(bits) < traced_};
  std::uint64_t nth_pair = number;
  if (is_bulk(stream.kind)) {
    const Lane& lane = lanes_[stream.lane];
    const std::uint64_t turn =
        stream.kind == StreamKind::kRound ? number : lane.popularity.pick(to_fraction(scramble(bits)));
    plan.flow = (turn % stream.flows * kScatter + scramble(salt_ ^ stream.lane) / 2) % stream.flows;
    nth_pair = lane.pairs.pick((static_cast<double>(plan.flow) + 0.5) / stream.flows);
  } else if (stream.kind == StreamKind::kProbe) {
    plan.flow = kFirstProbeFlow + number % kFlowsPerProbe;
    plan.traced = traced_probe_step_ != 0 && (number + stream_of(id)) % traced_probe_step_ == 0;
  } else {
    plan.flow = kSweepFlow + number / (shuffled_.size() - 1) % kFlowsPerProbe;
  }
  plan.destination = stream.destination ? *stream.destination : nth_other(stream.source, nth_pair);
  return plan;
}

Duration TrafficModel::due(std::uint64_t id) const {
  const Stream& stream = streams_[stream_of(id)];
  const double seconds =
      clock_of(stream).time_of((static_cast<double>(number_of(id)) + stream.phase) / stream.pps);
  return Duration(static_cast<Duration::rep>(std::min(seconds * 1e9, 9e18)));
}

std::uint64_t TrafficModel::count_due(std::size_t stream_index, Duration time) const {
  const Stream& stream = streams_[stream_index];
  const double seconds = clock_of(stream).reading_at(to_seconds(time));
  auto count = static_cast<std::uint64_t>(std::max(0.0, std::ceil(seconds * stream.pps - stream.phase)));
  // Rounding may leave it one off, and due() has the last word.
  if (count > 0 && due(packet_id(stream_index, count - 1)) >= time) return count - 1;
  return due(packet_id(stream_index, count)) < time ? count + 1 : count;
}

}  // namespace plantain
