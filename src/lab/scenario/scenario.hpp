// A scenario with everything random already drawn. Plain data: read it from a file or fill it in.
#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "core/forward/packet_limits.hpp"
#include "core/linkstate/settings.hpp"
#include "lab/scenario/event.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

inline constexpr std::uint16_t kSmallestTestPacket = 64;
inline constexpr std::uint16_t kLargestTestPacket = kLargestJumbo;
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

struct PairDemand {
  RouterPair pair;
  double amount = 0;  // In any unit, and above 0.

  bool operator==(const PairDemand&) const = default;
};

// Flows that respond to loss and marks as TCP does. Only the simulator plays them.
struct Transfer {
  RouterPair pair;
  std::uint32_t flows = 1;
  Duration from{};
  Duration to{};
  std::uint8_t dscp = 0;
  bool ecn = false;

  bool operator==(const Transfer&) const = default;
};

struct TrafficSettings {
  std::uint64_t flows = 0;
  double pps = 0;
  std::optional<std::uint16_t> size;  // Of the IP packets. None: IMIX.
  double zipf = 1;
  std::vector<RouterPair> pairs;  // Empty: all.
  // At most one of these two gives the pairs' shares. `zipf` then skews only the flows within a pair.
  std::vector<double> weights;  // By router. A pair's share is the product of its two.
  std::vector<PairDemand> demands;

  std::vector<RouterPair> probes;
  double probe_pps = 1000;          // For each probed pair.
  std::uint32_t probe_flows = 64;   // Likewise.
  std::optional<double> sweep_pps;  // For the sweep of all pairs. None: fitted to the network.
  double traced = 1;                // The share of packets that routers trace,
  double probes_traced = 1;         // and of the probes.
  std::vector<Rest> rests;          // In order, and apart.
  std::vector<Transfer> transfers;

  bool operator==(const TrafficSettings&) const = default;
};

// A network is started at no higher load than this. Its capacities then shrink, by kShrink events.
inline constexpr double kHighestStartingLoad = 0.9;
inline constexpr Duration kShrunkBy = 8s;

struct CapacitySettings {
  double load = 0;  // The share of its capacity that an all-legacy network would offer its fullest link.
  Duration queue = 20ms;  // The default also holds for a link that only `rate_mbps` limits.
  bool known = true;      // Routers are told the final capacities.
  bool room = true;       // The network is expected to carry it all.
  bool scaled = true;     // Otherwise links have the map's own capacities, and `load` is 1.

  bool shrinks() const { return scaled && load > kHighestStartingLoad; }
  bool operator==(const CapacitySettings&) const = default;
};

struct Scenario {
  Topology topology;
  std::uint64_t seed = 1;
  std::vector<Mode> modes;  // By router, at the start.
  Duration duration{};
  std::vector<Event> events;  // In order of time, churn included.
  TrafficSettings traffic;
  std::optional<CapacitySettings> capacity;  // None: links carry whatever they are sent.

  Timers timers;
  bool fast_reroute = false;
  bool trail_rule = true;  // In legacy routers. Upgraded ones always keep it.
  std::uint16_t mtu = 1500;

  std::vector<std::filesystem::path> files;  // All that it was read from.
};

// Each kind of draw has its own random stream, so that changing one leaves the others alone.
enum class Draw : std::uint8_t { kModes, kProbes, kChurn, kTraffic };
inline Random random_for(std::uint64_t seed, Draw draw) { return Random(seed, raw(draw)); }

// Throws if some link's rate is not set by the traffic, since less traffic could then hide an overload.
void require_rates_to_follow_traffic(const Scenario& scenario, std::string_view option);
// Divides the flows and the rates by `divisor`, but keeps enough probes to judge spreading.
void thin_traffic(TrafficSettings& traffic, double divisor);

// The largest factor of any overload, or 1.
double peak_overload(const Scenario& scenario);

// By link, before scaling. A link that states none counts as the largest that does.
std::vector<double> capacities_of(const Topology& topology);
// Sets `capacity`, and adds the events by which it shrinks.
void limit_capacity(Scenario& scenario, const CapacitySettings& capacity);

// Upgrades `share` of the routers. With one seed, a larger share includes a smaller one.
std::vector<Mode> draw_modes(std::size_t routers, double share, std::uint64_t seed);
// `count` different pairs, or all if there are fewer.
std::vector<RouterPair> draw_pairs(std::size_t routers, std::size_t count, std::uint64_t seed);

}  // namespace plantain
