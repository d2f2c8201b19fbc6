// The hosts behind every router: they send a scenario's traffic and note what arrives.
#pragma once

#include <functional>

#include "lab/sim/fabric.hpp"
#include "lab/sim/transfers.hpp"
#include "lab/trace/traffic_trace.hpp"
#include "lab/traffic/traffic_model.hpp"

namespace plantain::sim {

// Is shown each packet that a router delivers, and returns whether it is its own.
using Receiver = std::function<bool(RouterIndex, ByteView)>;

class Customers {
 public:
  Customers(const Scenario& scenario, Fabric& fabric, Receiver others);

  void start(Instant zero);
  Instant next_send() const { return std::min(streams_.first().at, transfers_.next_send()); }
  void send_next();
  void receive(RouterIndex router, ByteView packet);

  const Transfers& transfers() const { return transfers_; }
  std::uint64_t damaged() const { return damaged_; }
  // Valid until the next packet.
  std::array<LogView, 2> finish_logs();

 private:
  void schedule(std::size_t stream);

  Fabric& fabric_;
  Receiver others_;
  TrafficModel model_;
  Duration duration_;
  Instant zero_{};
  Agenda streams_;
  std::vector<std::uint64_t> sent_counts_;  // By stream.
  Transfers transfers_;
  SentWriter sent_{{}};
  ArrivalWriter arrivals_{{}};
  std::uint64_t damaged_ = 0;
};

}  // namespace plantain::sim
