// A run's records, indexed and put on one clock. Immutable once built; every judge reads it.
#pragma once

#include "lab/check/checker.hpp"
#include "lab/check/clocks.hpp"
#include "lab/check/journeys.hpp"
#include "lab/check/link_loads.hpp"
#include "lab/check/timeline.hpp"

namespace plantain {

// How far two times from different processes may be out of order, once clock errors are taken off.
inline constexpr Duration kClockDoubt = 2ms;

enum class Outcome : std::uint8_t { kNotSent, kUnobserved, kDelivered, kLost, kLate, kMisdelivered };

struct Packet {
  PacketPlan plan;
  Duration sent{};
  Outcome outcome{};
  bool duplicated = false;
  Journey journey;  // Empty unless it was traced.

  RouterPair pair() const { return {plan.source, plan.destination}; }
  bool counts() const { return outcome >= Outcome::kDelivered; }
  bool is_lost() const { return outcome > Outcome::kDelivered; }
};

class Evidence {
 public:
  Evidence(const Run& checked_run, const CheckOptions& given_options);

  void read(std::uint64_t id, Packet& packet) const;
  // False if the router's host had not joined at `time`, or its records of then are gone.
  bool observes(RouterIndex router, Duration time) const;
  // A time on a host's monotonic clock, as a time from time 0.
  Duration common_time(std::size_t host, Instant time) const {
    return time - run.hosts[host].zero - clocks.errors[host];
  }

  // Calls action(host, log) for each log of one kind.
  template <typename Action>
  void for_each_log(LogKind kind, Action action) const {
    for (std::size_t host = 0; host < run.hosts.size(); ++host) {
      for (const LogView& log : run.hosts[host].logs) {
        if (log.kind == kind) action(host, log);
      }
    }
  }

  const Run& run;
  const Topology& topology;
  const CheckOptions options;
  const TrafficModel model;
  const PacketIndex index;
  const JourneyStore journeys;
  const Clocks clocks;
  const Timeline timeline;
  const LinkLoads link_loads;

 private:
  // A time in which one host recorded a router.
  struct Watch {
    Duration from;
    Duration to;
    std::size_t host;
    bool lists_missing;  // Its sinks' logs are packed: a packet arrived unless they say otherwise.
  };

  std::vector<Event> events_as_played() const;
  void find_watches();
  const Watch* watch_of(RouterIndex router, Duration time) const;
  void read_traffic_logs();
  void note_arrival(std::size_t host, const Arrival& arrival);
  std::uint8_t note(std::size_t packet, std::uint8_t facts);
  Outcome outcome_of(const Packet& packet, std::uint8_t facts) const;

  std::vector<std::vector<Watch>> watches_;  // By router.
  std::vector<std::uint8_t> facts_;          // By packet.
  std::vector<SentSpan> sent_late_;          // In order of id.
};

}  // namespace plantain
