#include "lab/runner/sink.hpp"

#include <thread>

#include "core/forward/icmp.hpp"
#include "lab/check/run.hpp"
#include "lab/runner/sink_sockets.hpp"
#include "lab/trace/traffic_trace.hpp"
#include "lab/traffic/test_packet.hpp"

namespace plantain {
namespace {

constexpr Duration kLongestSinkSleep = 20ms;
constexpr Duration kBetweenOverflowChecks = 500ms;
constexpr double kKernelBytesPerDatagram = 768;

// Reading a socket costs more than checking a packet. So a sink sleeps for as long as one socket could hold
// the whole network's traffic.
Duration time_between_reads(const TrafficJob& job, int buffer_bytes) {
  double pps = 1;
  for (const Stream& stream : job.model.streams()) pps += stream.pps;
  pps *= peak_overload(job.scenario);
  const double bytes_per_second = pps * (mean_packet_size(job.scenario.traffic) + kKernelBytesPerDatagram);
  return std::max(job.fitting.bundle_wait,
                  std::min(from_seconds(buffer_bytes / bytes_per_second), kLongestSinkSleep));
}

}  // namespace

void run_sink(const TrafficJob& job) {
  ArrivalWriter log(job.logs);
  SinkSockets sockets(job.placement, job.routers);
  const Duration interval = time_between_reads(job, sockets.buffer_bytes());
  const Instant zero = job.await_zero();
  const Instant end = zero + job.scenario.duration + kLongestTransit;
  std::this_thread::sleep_until(zero);
  CustomerPriority priority;
  std::uint64_t overflows = 0;
  Instant checked_at = zero;
  const auto look_for_overflows = [&] {
    const std::uint64_t before = std::exchange(overflows, sockets.overflows());
    const Instant since = std::exchange(checked_at, now());
    if (overflows > before) job.tally.overflows.note({since - zero, checked_at - zero});
  };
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
    if (round >= checked_at + kBetweenOverflowChecks) look_for_overflows();
    std::this_thread::sleep_until(round + interval);
    priority.note_lag(now() - round - interval);
  }
  look_for_overflows();
  job.tally.sink_overflows += overflows;
}

}  // namespace plantain
