// A scenario with everything random already drawn. Plain data: read it from a file or fill it in.
#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "core/linkstate/settings.hpp"
#include "lab/scenario/event.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

inline constexpr std::uint16_t kSmallestTestPacket = 64;
inline constexpr std::uint16_t kLargestTestPacket = 1500;
// TOML's integers are signed.
inline constexpr std::int64_t kLargestSeed = std::numeric_limits<std::int64_t>::max();

struct RouterPair {
  RouterIndex source = 0;
  RouterIndex destination = 0;

  auto operator<=>(const RouterPair&) const = default;
};

// A time in which nothing is sent.
struct Rest {
  Duration from{};
  Duration to{};

  bool operator==(const Rest&) const = default;
};

struct TrafficSettings {
  std::uint64_t flows = 0;
  double pps = 0;
  std::optional<std::uint16_t> size;  // Of the IP packets. None: IMIX.
  double zipf = 1;
  std::vector<RouterPair> pairs;  // Empty: all.

  std::vector<RouterPair> probes;
  double probe_pps = 1000;          // For each probed pair.
  std::optional<double> sweep_pps;  // For the sweep of all pairs. None: fitted to the network.
  double traced = 1;                // The share of packets that routers trace,
  double probes_traced = 1;         // and of the probes.
  std::vector<Rest> rests;          // In order, and apart.

  bool operator==(const TrafficSettings&) const = default;
};

struct Scenario {
  Topology topology;
  std::uint64_t seed = 1;
  std::vector<Mode> modes;  // By router, at the start.
  Duration duration{};
  std::vector<Event> events;  // In order of time, churn included.
  TrafficSettings traffic;

  Timers timers;
  bool trail_rule = true;  // In legacy routers. Upgraded ones always keep it.
  std::uint16_t mtu = 1500;
};

// Each kind of draw has its own random stream, so that changing one leaves the others alone.
enum class Draw : std::uint8_t { kModes, kProbes, kChurn, kTraffic };
inline Random random_for(std::uint64_t seed, Draw draw) { return Random(seed, raw(draw)); }

// Upgrades `share` of the routers. With one seed, a larger share includes a smaller one.
std::vector<Mode> draw_modes(std::size_t routers, double share, std::uint64_t seed);
// `count` different pairs, or all if there are fewer.
std::vector<RouterPair> draw_pairs(std::size_t routers, std::size_t count, std::uint64_t seed);

}  // namespace plantain
