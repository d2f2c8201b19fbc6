#include "lab/runner/sink.hpp"

#include <thread>

#include "core/forward/icmp.hpp"
#include "lab/check/run.hpp"
#include "lab/runner/sink_sockets.hpp"
#include "lab/trace/traffic_trace.hpp"
#include "lab/traffic/test_packet.hpp"

namespace plantain {

void run_sink(const TrafficJob& job) {
  ArrivalWriter log(job.logs);
  SinkSockets sockets(job.placement, job.routers);
  const Instant zero = job.await_zero();
  const Instant end = zero + job.scenario.duration + kLongestTransit;
  std::this_thread::sleep_until(zero);
  for (Instant round = now(); round < end; round = now()) {
    std::uint64_t arrived = 0;
    sockets.drain([&](ByteView bytes, RouterIndex router, Instant read) {
      const Duration time = read - zero;
      if (const auto packet = read_test_packet(job.model, bytes, time)) {
        log.arrived(packet->plan.id, router_id(router), time - packet->sent);
        ++arrived;
      } else if (ip_packet_size(bytes) == 0 || !is_icmp_error(bytes)) {
        ++job.tally.damaged;
      }
    });
    job.tally.arrived += arrived;
    std::this_thread::sleep_until(round + job.fitting.bundle_wait);
  }
  job.tally.sink_overflows += sockets.overflows();
}

}  // namespace plantain
