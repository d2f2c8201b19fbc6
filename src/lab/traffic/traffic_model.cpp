#include "lab/traffic/traffic_model.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace plantain {
namespace {

// A prime above any count of flows: multiplying by it permutes them, and keeps neighbours far apart.
constexpr std::uint64_t kScatter = 2'654'435'761;
// The flow numbers of one pair: bulk flows lie below these.
constexpr std::uint64_t kFirstProbeFlow = 1ULL << 30;
constexpr std::uint64_t kSweepFlows = 64;

constexpr double kSweepSeconds = 4;
constexpr double kSweepShareOfBulk = 0.1;
constexpr double kAlwaysAffordablePps = 2000;

std::uint16_t imix_size(std::uint64_t bits) {
  const std::uint64_t twelfth = bits % 12;
  if (twelfth < 7) return 64;
  return twelfth < 11 ? 576 : 1280;
}

// Taking every n-th probe, for an n prime to its flows, meets them all in the fewest packets. 0 takes none.
std::uint64_t step_for(double share, std::uint64_t flows) {
  if (share < 1e-9) return 0;
  auto step = static_cast<std::uint64_t>(1 / share);
  while (std::gcd(step, flows) != 1) --step;
  return step;
}

// Steps of about the golden section cover a range most evenly, after any number of them.
std::uint64_t golden_stride(std::uint64_t count) {
  auto stride = static_cast<std::uint64_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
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
      zipf_(scenario.traffic.zipf),
      traced_(scenario.traffic.traced),
      first_sweep_flow_(kFirstProbeFlow + scenario.traffic.probe_flows),
      traced_probe_step_(step_for(scenario.traffic.probes_traced, scenario.traffic.probe_flows)),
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

  const TrafficSettings& traffic = scenario.traffic;
  const bool has_matrix = !traffic.weights.empty() || !traffic.demands.empty();
  if (traffic.pps > 0) has_matrix ? add_matrix(traffic, random) : add_bulk(traffic, random);
  add_probes_and_sweep(traffic, random);
}

// Pairs are ranked by their number of flows, and flows by their popularity. Both rankings are dealt to
// the lanes in turn, like cards, so that each lane's share has a closed form.
void TrafficModel::add_bulk(const TrafficSettings& traffic, Random& random) {
  std::vector<Stream> senders;
  senders.reserve(traffic.pairs.size());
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
    stream.stride = kScatter;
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

// Each source is a lane. Its flows lie in order of destination, so a pair's are a range of them.
void TrafficModel::add_matrix(const TrafficSettings& traffic, Random& random) {
  const PairShares& matrix = matrix_.emplace(traffic, shuffled_.size());
  const auto flows = static_cast<double>(traffic.flows);
  double amount = 0;
  std::int64_t dealt = 0;
  for (const RouterIndex source : shuffled_) {
    amount += matrix.sent_by(source);
    const std::int64_t own = std::llround(amount / matrix.total() * flows) - dealt;
    dealt += own;
    if (own == 0) continue;
    for (const StreamKind kind : {StreamKind::kRound, StreamKind::kPopular}) {
      streams_.push_back({.kind = kind,
                          .source = source,
                          .pps = static_cast<double>(own) / flows * traffic.pps / 2,
                          .phase = random.fraction(),
                          .flows = static_cast<std::uint32_t>(own),
                          .lane = static_cast<std::uint32_t>(source),
                          .stride = golden_stride(own)});
    }
  }
}

void TrafficModel::add_probes_and_sweep(const TrafficSettings& traffic, Random& random) {
  for (const RouterPair& pair : traffic.probes) {
    streams_.push_back({StreamKind::kProbe, pair.source, pair.destination, traffic.probe_pps,
                        random.fraction(), traffic.probe_flows});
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

std::uint64_t TrafficModel::flow_in_turn(const Stream& stream, std::uint64_t turn) const {
  return (turn % stream.flows * stream.stride + scramble(salt_ ^ stream.lane) / 2) % stream.flows;
}

void TrafficModel::pick_from_lane(const Stream& stream, std::uint64_t bits, PacketPlan& plan) const {
  const Lane& lane = lanes_[stream.lane];
  const bool goes_round = stream.kind == StreamKind::kRound;
  plan.flow = flow_in_turn(stream, goes_round ? number_of(plan.id) : lane.popularity.pick(to_fraction(bits)));
  const double place = (static_cast<double>(plan.flow) + 0.5) / stream.flows;
  plan.destination =
      stream.destination ? *stream.destination : nth_other(stream.source, lane.pairs.pick(place));
}

// Both kinds of stream meet the pairs in turn, so that even a short time has the matrix's shares.
void TrafficModel::pick_from_matrix(const Stream& stream, std::uint64_t bits, PacketPlan& plan) const {
  plan.flow = flow_in_turn(stream, number_of(plan.id));
  const PairShares::Flows pair = matrix_->pair_of(stream.source, plan.flow, stream.flows);
  plan.destination = pair.destination;
  if (stream.kind == StreamKind::kRound) return;
  plan.flow = pair.first + ZipfRanks(zipf_, 1, 1, pair.count).pick(to_fraction(bits));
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
  if (is_bulk(stream.kind)) {
    matrix_ ? pick_from_matrix(stream, scramble(bits), plan) : pick_from_lane(stream, scramble(bits), plan);
    return plan;
  }
  if (stream.kind == StreamKind::kProbe) {
    plan.flow = kFirstProbeFlow + number % stream.flows;
    plan.traced = traced_probe_step_ != 0 && (number + stream_of(id)) % traced_probe_step_ == 0;
  } else {
    plan.flow = first_sweep_flow_ + number / (shuffled_.size() - 1) % kSweepFlows;
  }
  plan.destination = stream.destination ? *stream.destination : nth_other(stream.source, number);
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
