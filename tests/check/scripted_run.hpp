// Writes the traces of a run in which a test decides what becomes of each packet.
#pragma once

#include <deque>
#include <functional>

#include "core/forward/counters.hpp"
#include "core/wire/accusations.hpp"
#include "lab/check/checker.hpp"
#include "lab/trace/router_trace.hpp"
#include "lab/traffic/traffic_model.hpp"

namespace plantain {

// Routers are letters, and "ab bc" links a to b and b to c. A third character is a digit: the cost.
Topology topology_of(std::string_view links);

struct Script {
  std::string route;      // "abd"
  std::string stamped;    // The path in its ID, if it has one, from the router that stamps it.
  std::string withdrawn;  // A path that its first router stamped first, and took the packet back from.
  char restamped_by = 0;
  char marked_by = 0;
  char cleared_by = 0;
  char unrecorded_by = 0;
  char second_link_by = 0;              // It takes the second of its links to the next router.
  PacketDrop drop = PacketDrop::kNone;  // By the route's last router.
  bool vanishes = false;                // On the route's last link.
  Duration transit = 3ms;
  Duration held{};  // Before the route's last router.
  bool arrives_twice = false;
};

//     b        Only b is legacy. A probe sends 200 packets a second from a to d for 8 s, and unless
//   / | \      `script` says otherwise its flows take turns by b and by c.
//  a  |  d
//   \ | /
//     c
class ScriptedRun {
 public:
  ScriptedRun();

  Scenario scenario;
  std::vector<Event> outside_events;
  std::function<Script(const PacketPlan&, Duration sent)> script = [](const PacketPlan& plan, Duration) {
    return spread(plan);
  };
  std::vector<Duration> clock_errors;  // If given, each router has a host of its own.

  static Script spread(const PacketPlan& plan) { return along(plan.flow % 2 == 0 ? "abd" : "acd"); }
  static Script along(const std::string& route) { return {route, route}; }

  Event& add_event(Duration at, EventKind kind, std::string_view router_or_link);
  // The direction from the first of `routers` to the second was that busy.
  void load_link(std::string_view routers, Duration from, Duration to, double share,
                 std::uint32_t dropped = 0);
  PortNumber port(char from, char to, std::size_t nth = 0) const;
  // Time 0 is not 0 on any clock, and the records' short times wrap round during the run.
  static Instant clock_at(Duration time) { return Instant((1LL << 32) * 1us - 3s + time); }
  ControlWriter& start_router(char router, Duration at,
                              AdvertTracing tracing = AdvertTracing::kStoredAndSent);
  // The router advertises all its links. In `change`, "d9" gives the one to d that cost, "d!" makes it
  // suspect, and "d-" drains it. A "*" after that drains the router. Returns what another router notes when
  // it stores that.
  AdvertStored advertise_links(ControlWriter& log, char router, Duration at, std::string_view change = {},
                               std::span<const Accusation> accusations = {});

  // It points into this object.
  Run record();
  Report check() { return plantain::check(record(), {.threads = 2}); }

 private:
  void record_packet(const PacketPlan& plan, Duration sent);
  Bytes path_id_of(const std::string& path) const;
  Duration error_of(RouterIndex router) const { return clock_errors.empty() ? 0s : clock_errors[router]; }

  std::deque<ControlWriter> control_;
  std::uint64_t last_sequence_ = 0;
  TraceLog link_uses_{{}, LogKind::kLinkUse};
  struct Logs;
  std::vector<std::shared_ptr<Logs>> logs_;  // By router.
};

}  // namespace plantain
