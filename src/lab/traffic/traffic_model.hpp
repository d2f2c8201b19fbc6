// A scenario's traffic as pure functions of a packet's id. It is cut into streams, each sent evenly by
// one router's host, so every machine derives the same packets with no table of flows.
#pragma once

#include <optional>
#include <vector>

#include "lab/scenario/pair_shares.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/traffic_clock.hpp"
#include "lab/traffic/zipf_ranks.hpp"

namespace plantain {

enum class StreamKind : std::uint8_t {
  kRound,    // Goes round its share of the scenario's flows in turn.
  kPopular,  // Picks among the same flows by their popularity.
  kProbe,
  kSweep,  // Visits every other router in turn.
};
constexpr bool is_bulk(StreamKind kind) { return kind == StreamKind::kRound || kind == StreamKind::kPopular; }

struct Stream {
  StreamKind kind{};
  RouterIndex source = 0;
  std::optional<RouterIndex> destination;  // None: it sends to many.
  double pps = 0;
  double phase = 0;          // Its first packet leaves after this share of an interval.
  std::uint32_t flows = 0;   // A kRound stream has used min(flows, packets sent) distinct ones.
  std::uint32_t lane = 0;    // A kRound and a kPopular stream share each lane of flows.
  std::uint64_t stride = 0;  // From one turn's flow to the next one's; prime to `flows`.
};

// Stream number, then the packet's number in the stream, from 0.
inline constexpr unsigned kPacketNumberBits = 40;
constexpr std::uint64_t packet_id(std::size_t stream, std::uint64_t number) {
  return std::uint64_t{stream} << kPacketNumberBits | number;
}
constexpr std::size_t stream_of(std::uint64_t id) { return id >> kPacketNumberBits; }
constexpr std::uint64_t number_of(std::uint64_t id) { return id & ((1ULL << kPacketNumberBits) - 1); }

struct PacketPlan {
  std::uint64_t id = 0;
  StreamKind kind{};
  RouterIndex source = 0;
  RouterIndex destination = 0;
  std::uint64_t flow = 0;  // Equal for two packets of one pair when their 5-tuples are.
  std::uint16_t size = 0;
  bool traced = false;
};

double mean_packet_size(const TrafficSettings& traffic);

class TrafficModel {
 public:
  explicit TrafficModel(const Scenario& scenario);

  const std::vector<Stream>& streams() const { return streams_; }
  // stream_of(id) must be one of streams().
  PacketPlan describe(std::uint64_t id) const;
  // When the packet should leave, from time 0.
  Duration due(std::uint64_t id) const;
  // How many of a stream's packets are due before `time`.
  std::uint64_t count_due(std::size_t stream, Duration time) const;

 private:
  struct Lane {
    ZipfRanks pairs;
    ZipfRanks popularity;
  };

  void add_bulk(const TrafficSettings& traffic, Random& random);
  void add_matrix(const TrafficSettings& traffic, Random& random);
  void pick_from_lane(const Stream& stream, std::uint64_t bits, PacketPlan& plan) const;
  void pick_from_matrix(const Stream& stream, std::uint64_t bits, PacketPlan& plan) const;
  std::uint64_t flow_in_turn(const Stream& stream, std::uint64_t turn) const;
  void add_probes_and_sweep(const TrafficSettings& traffic, Random& random);
  RouterIndex nth_other(RouterIndex source, std::uint64_t n) const;
  const TrafficClock& clock_of(const Stream& stream) const {
    return is_bulk(stream.kind) ? bulk_clock_ : steady_clock_;
  }

  std::uint64_t salt_ = 0;
  std::optional<std::uint16_t> size_;
  double zipf_;
  double traced_;
  std::uint64_t first_sweep_flow_;
  std::uint64_t traced_probe_step_;
  std::vector<RouterIndex> shuffled_;
  std::vector<std::uint32_t> place_;  // By router, in shuffled_.
  std::vector<Stream> streams_;
  std::vector<Lane> lanes_;
  std::optional<PairShares> matrix_;  // In place of lanes_.
  TrafficClock bulk_clock_;
  TrafficClock steady_clock_;  // For probes and sweeps, which an overload leaves alone.
};

}  // namespace plantain
