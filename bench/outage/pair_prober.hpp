// Plays every router's customer, and sends real packets between all ordered pairs of routers.
#pragma once

#include <vector>

#include "lab/runner/placement.hpp"
#include "lab/runner/sink_sockets.hpp"
#include "lab/traffic/traffic_model.hpp"

namespace plantain {

class PairProber {
 public:
  // All routers are local. `placement` must outlive it.
  PairProber(const Scenario& scenario, const Placement& placement);

  std::size_t pairs() const { return delivered_.size(); }
  // Those for which no packet has arrived, intact and at the right router, since forget_deliveries().
  std::size_t missing() const { return missing_; }
  Instant last_missing_arrived() const { return last_missing_arrived_; }

  // Packets that are still on their way will not count either.
  void forget_deliveries();
  // Sends one packet for each missing pair, with the sources spread evenly over `span`.
  void probe_missing(Duration span);
  // Returns early once none is missing.
  void receive_until(Instant time);

 private:
  std::size_t pair_of(std::uint64_t id) const;
  void send_from(RouterIndex source);
  void take(ByteView bytes, RouterIndex router);

  const Placement& placement_;
  TrafficModel model_;  // Its stream N sweeps from router N, so a packet's id names its round and its pair.
  std::size_t others_;
  UdpSocket sender_;
  SinkSockets sinks_;

  std::uint64_t round_ = 0;
  std::uint64_t first_counted_round_ = 0;
  std::vector<bool> delivered_;
  std::size_t missing_;
  Instant last_missing_arrived_;
};

}  // namespace plantain
