// What the checker found. docs/guide/reports.md defines each figure.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace plantain {

enum class Promise : std::uint8_t { kNoRevisit, kExactPath, kRecovery, kSpreading, kRestart };
inline constexpr std::array kPromises = {Promise::kNoRevisit, Promise::kExactPath, Promise::kRecovery,
                                         Promise::kSpreading, Promise::kRestart};
std::string_view to_string(Promise promise);

// The values are the exit codes.
enum class Verdict : std::uint8_t { kHeld = 0, kBroken = 1, kNotJudged = 2 };
std::string_view to_string(Verdict verdict);

struct PromiseResult {
  std::uint64_t checked = 0;
  std::uint64_t violations = 0;
  std::vector<std::string> offences;  // Some of the violations, each with its packet's journey.
};

struct PacketCounts {
  std::uint64_t sent = 0;
  std::uint64_t delivered = 0;
  std::uint64_t traced = 0;
  std::uint64_t stamped = 0;
  std::uint64_t stamped_in_transit = 0;
  std::uint64_t stamped_for_legacy = 0;
  std::uint64_t downgraded = 0;
  std::uint64_t unreachable = 0;  // Lost while nothing connected their pair.
  std::uint64_t late = 0;
  std::uint64_t duplicated = 0;
  std::uint64_t misdelivered = 0;
  std::uint64_t damaged = 0;
  std::uint64_t unobserved = 0;  // Sent towards a host whose records are gone; not part of `sent`.
  // Of `sent`, those that recovery and spreading leave out, and the lost ones among them.
  std::uint64_t starved_ends = 0;  // Their source or destination was starved.
  std::uint64_t starved_ends_lost = 0;
  std::uint64_t starved_ways = 0;  // Neither was, but every way between them led through a starved router.
  std::uint64_t starved_ways_lost = 0;
};

// Pairs that had to spread in a window, and had too few flows in it to be judged.
struct ThinPairs {
  std::uint64_t all = 0;
  std::uint64_t spread = 0;
  std::uint64_t doubtful = 0;  // Did not, with a quarter of the flows needed,
  std::uint64_t suspect = 0;   // or with seven eighths.
};

struct ReasonCount {
  std::uint64_t total = 0;
  std::uint64_t stable = 0;  // From 2 s into a quiet window.
};
using ReasonCounts = std::map<std::string, ReasonCount>;

// What the lab's own trouble could have made up.
struct Doubts {
  bool losses = false;   // It was overloaded, or a sink's records may be gone.
  bool records = false;  // Paths and advertisements may be missing from the traces, or time 0 came too soon.
};

struct Percentiles {
  std::size_t events = 0;
  Duration p50{};
  Duration p99{};
  Duration max{};
  double lost_mean = 0;  // Of all watched pairs.
};
using OutagesByKind = std::map<std::string, Percentiles>;

struct EventOutcome {
  Duration at{};
  EventKind kind{};
  std::string subject;
  // Of the worst watched pair, by the Mode of its source. None: the event touched no such pair.
  std::array<std::optional<Duration>, 2> outage_by_mode;
  std::optional<Duration> outage_of_connected;  // Leaving out pairs that were cut off until the event.
  std::optional<Duration>
      outage_over_round_trip;          // The most by which any pair's exceeded its own round trip.
  std::optional<Duration> disruption;  // Like the outage, for packets that were lost or late.
  std::optional<Duration> disruption_over_round_trip;
  std::optional<Duration> disruption_by_count;  // Those packets over the pair's rate, as in RFC 6412.
  std::size_t pairs_touched = 0;
  std::uint64_t lost = 0;  // Packets of watched pairs.
  // The worst pair, if any lost a packet.
  std::optional<RouterPair> worst_pair;
  Duration round_trip{};  // Of the fibre, along its default routes just before the event.
  Duration first_loss{};  // From the event; negative for a packet that was already on its way.
  std::map<std::string, std::uint64_t> causes;
  std::string last_journey;  // Of its last lost packet.

  std::optional<Duration> outage() const { return std::max(outage_by_mode[0], outage_by_mode[1]); }
};

// A quiet moment at which a link is blamed as if it had been cut.
struct Sham {
  LinkIndex link = 0;
  Duration at{};

  auto operator<=>(const Sham&) const = default;
};
inline constexpr const char* kShamKind = "sham";

// The way from one router to the next, or one router alone if the two are the same.
struct Place {
  RouterIndex from = 0;
  RouterIndex to = 0;

  auto operator<=>(const Place&) const = default;
};

// Watched packets that were lost at one place, or were late and had waited longest there.
struct Disturbance {
  Place place;
  std::string_view cause;
  std::optional<std::size_t> event;  // In Report::events.
  Duration from{};
  Duration to{};
  std::uint64_t packets = 0;
  Duration longest_wait{};
  std::uint64_t worst_packet = 0;  // The one that waited so long.
  std::string journey;
};

struct HostOutcome {
  std::size_t host = 0;
  std::vector<RouterIndex> routers;
  std::vector<std::pair<std::string, double>> stats;
};

// A quiet window that was long enough to judge.
struct WindowOutcome {
  Duration from{};
  Duration to{};
  std::uint64_t packets_judged = 0;
  std::optional<Duration> until_delivering = 0s;  // None if it ended first.
  std::optional<Duration> slowest_to_spread;      // Of the watched pairs that did.
  std::size_t never_spread = 0;                   // Watched pairs that could have.

  std::optional<Duration> until_spreading() const {
    return never_spread > 0 ? std::nullopt : slowest_to_spread;
  }
};

struct DeliveryBin {
  std::uint64_t sent = 0;
  std::uint64_t delivered = 0;
  std::uint64_t unreachable = 0;
};

struct UsedPath {
  std::vector<LinkIndex> links;
  std::uint64_t packets = 0;
};

// The paths that a pair's delivered packets took in the last quiet window that was judged.
struct PairPaths {
  RouterPair pair;
  std::vector<UsedPath> paths;
};

// From 2 s after the capacities have reached their value.
struct CapacityUse {
  std::uint64_t sent = 0;  // Between routers that something connected.
  std::uint64_t delivered = 0;
  std::optional<double> fullest_link;  // None if no link had a capacity.

  std::optional<double> delivered_share() const {
    if (sent == 0) return std::nullopt;
    return static_cast<double>(delivered) / static_cast<double>(sent);
  }
};

// How much of its capacity each direction used in the worst second of each step of the run.
struct LinkFullness {
  Duration step{};
  std::map<LinkEnd, std::vector<std::uint8_t>> percent;  // By the end that sends, if the link has a capacity.
};

struct CpuPerChange {
  double ms = 0;
  double doubt_ms = 0;
  std::string why_unknown;  // Empty if it is known.
};

// In packets, of all its flows.
struct TransferOutcome {
  Transfer transfer;
  std::uint64_t sent = 0;
  std::uint64_t delivered = 0;
  std::uint64_t marked = 0;
  std::uint64_t duplicated = 0;
  std::vector<double> mbps_by_second;  // Delivered, from time 0.
};

struct Report {
  std::size_t routers = 0;
  std::size_t upgraded = 0;
  bool fast_reroute = false;
  std::size_t hosts = 0;
  std::uint64_t flows = 0;
  std::size_t changes = 0;
  Duration duration{};
  PacketCounts packets;
  std::array<PromiseResult, kPromises.size()> promises;
  std::uint64_t failed_links_used = 0;  // Among the violations of recovery.
  std::uint64_t uncarriable = 0;
  std::uint64_t sharing_risk = 0;  // Pairs that spread, and provably cannot leave a common risk group.
  std::uint64_t undecided = 0;     // Among the violations of spreading.
  std::vector<RouterPair> uncarriable_pairs;
  ThinPairs thin_pairs;
  std::vector<std::string> deaths;    // Of routers that nobody had asked to stop.
  std::vector<std::string> problems;  // Why the run cannot be judged.
  Doubts doubts;
  bool has_defects = false;  // That only the simulator can see. They are among the notes.
  std::vector<std::string> notes;

  std::vector<EventOutcome> events;
  std::map<Sham, Duration> shams;          // The disruption of each that touched a watched pair.
  std::uint64_t losses_without_event = 0;  // Of watched pairs.
  std::uint64_t late_without_event = 0;
  std::vector<Disturbance> disturbances;
  double reordered_share = 0;  // Of the traced packets that were delivered.
  std::vector<WindowOutcome> windows;
  Duration bin_width{};
  std::vector<DeliveryBin> delivery;  // By time of sending.

  std::vector<TransferOutcome> transfers;
  CapacityUse capacity;
  LinkFullness fullness;
  ReasonCounts drops;
  ReasonCounts downgrades;
  // Only the simulator finds these. They are violations of the exact path, stamped or not.
  std::uint64_t hops_off_default_routes = 0;
  std::uint64_t detours_at_rest =
      0;  // Stable downgrades and trail drops that no stall or impairment explains.
  std::uint64_t false_link_downs = 0;
  std::uint64_t false_cost_outs = 0;
  std::vector<std::string> false_alarms;  // Some of both.
  double flows_moved_per_change = 0;      // Shares of the watched flows.
  double untouched_flows_moved_per_change = 0;
  CpuPerChange control_cpu;
  double router_pss_mb_max = 0;
  double path_id_bytes_mean = 0;
  std::map<std::string, double> more;
  std::vector<HostOutcome> by_host;

  std::vector<PairPaths> paths;
  std::vector<Mode> modes_on_paths;  // By router, when `paths` were taken.

  PromiseResult& operator[](Promise promise) { return promises[raw(promise)]; }
  const PromiseResult& operator[](Promise promise) const { return promises[raw(promise)]; }
  Verdict verdict() const;
  // For all sources, or for those in one mode.
  OutagesByKind outages(std::optional<Mode> sources = {}) const;
  OutagesByKind outages(std::optional<Duration> EventOutcome::*measure) const;
  // Of each kind of event, and of the shams.
  OutagesByKind disruptions() const;
  // Windows that began with an event, and ended with delivery still short of 99.9%.
  std::size_t never_delivering() const;
  // Of the windows that begin with an event: the longest, and none if that is unknown.
  std::optional<Duration> until_delivering() const;
  std::optional<Duration> until_spreading() const;
  std::size_t never_spread() const;
};

// About twenty lines for a terminal.
std::string summary_text(const Report& report);
// Each offence, with its packet's journey.
std::string offences_text(const Report& report);
std::string to_json(const Report& report, const Topology& topology);
// One page that needs no other file. The map needs CheckOptions::collect_paths.
std::string to_html(const Report& report, const Topology& topology);

}  // namespace plantain
