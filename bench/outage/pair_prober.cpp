#include "pair_prober.hpp"

#include <thread>

#include "lab/runner/interruption.hpp"
#include "lab/traffic/test_packet.hpp"

namespace plantain {
namespace {

constexpr std::size_t kLargestBundle = 30'000;
constexpr Duration kPollInterval = 1ms;

Scenario with_only_the_sweep(Scenario scenario) {
  scenario.traffic = {.size = kSmallestTestPacket, .sweep_pps = 1, .traced = 0};
  return scenario;
}

}  // namespace

PairProber::PairProber(const Scenario& scenario, const Placement& placement)
    : placement_(placement),
      model_(with_only_the_sweep(scenario)),
      others_(scenario.topology.routers().size() - 1),
      sender_({{IpFamily::kV4, {127, 0, 0, 1}}, 0}),
      sinks_(placement, placement.local_routers()),
      delivered_((others_ + 1) * others_),
      missing_(pairs()),
      last_missing_arrived_(now()) {}

void PairProber::forget_deliveries() {
  delivered_.assign(pairs(), false);
  missing_ = pairs();
  first_counted_round_ = round_;
}

void PairProber::probe_missing(Duration span) {
  const Instant start = now();
  const std::size_t routers = others_ + 1;
  const Duration gap = span / static_cast<Duration::rep>(routers);
  for (RouterIndex source = 0; source < routers; ++source) {
    send_from(source);
    receive_until(start + gap * static_cast<Duration::rep>(source + 1));
  }
  ++round_;
}

void PairProber::receive_until(Instant time) {
  while (missing_ > 0 && now() < time) {
    if (!sinks_.drain([this](ByteView packet, RouterIndex router, Instant) { take(packet, router); }))
      std::this_thread::sleep_for(kPollInterval);
  }
}

std::size_t PairProber::pair_of(std::uint64_t id) const {
  return stream_of(id) * others_ + number_of(id) % others_;
}

void PairProber::send_from(RouterIndex source) {
  Bytes bundle;
  for (std::size_t nth = 0; nth < others_; ++nth) {
    const std::uint64_t id = packet_id(source, round_ * others_ + nth);
    if (!delivered_[pair_of(id)]) {
      bundle.resize(bundle.size() + kSmallestTestPacket);
      write_test_packet(model_.describe(id), {}, MutableByteView(bundle).last(kSmallestTestPacket));
    }
    if (bundle.empty() || (bundle.size() < kLargestBundle && nth + 1 < others_)) continue;
    if (const int error = sender_.send(placement_.access(source), bundle); error != 0)
      throw std::system_error(error, std::generic_category(), "cannot send a probe");
    bundle.clear();
  }
}

void PairProber::take(ByteView bytes, RouterIndex router) {
  const auto packet = read_test_packet(model_, bytes, {});
  if (!packet || packet->plan.destination != router) return;
  const std::uint64_t id = packet->plan.id;
  if (number_of(id) / others_ < first_counted_round_ || delivered_[pair_of(id)]) return;
  delivered_[pair_of(id)] = true;
  --missing_;
  last_missing_arrived_ = now();
}

}  // namespace plantain
