// One router's control plane: link state, default routes and paths, wired together. It has no
// socket, thread or clock, and one thread calls it. After any other non-const call, call advance().
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "core/forward/forwarding_table.hpp"
#include "core/link/base/lane_status.hpp"
#include "core/link/base/link_stats.hpp"
#include "core/linkstate/port_report.hpp"
#include "core/linkstate/prefix_set.hpp"
#include "core/linkstate/settings.hpp"
#include "core/linkstate/shell.hpp"
#include "core/paths/path_keeper.hpp"
#include "core/routing/route_tree.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

class Lsdb;

class ControlShell : public LinkStateShell {
 public:
  // Datagrams passed to send() must be on their way before this takes effect: flood, then install.
  virtual void flush_sends() = 0;
  virtual void publish(std::shared_ptr<const ForwardingTable> table) = 0;
  // Run it in the background, then hand it to ControlPlane::finish_job().
  virtual void start_job(std::unique_ptr<PlanJob> job) = 0;
  // A worker stands still for most of the time that it has work (rule L19).
  virtual bool is_throttled() const { return false; }
  virtual void note_self_drain(bool /*is_on*/) {}
};

class ControlPlane {
 public:
  ControlPlane(RouterSettings settings, PathSettings paths, SequenceHints hints, ControlShell& shell,
               Instant now);
  ~ControlPlane();

  // A datagram from the control or the beat socket. Only the control socket needs to wake the caller,
  // but both must be read empty before an advance() at or after next_beat().
  // `reached` is the address at which it arrived. Without it a relay cannot be noticed (rule S1).
  void receive(ByteView datagram, const Endpoint& sender, Instant now,
               const std::optional<IpAddress>& reached = {});
  // What came to the data port for this thread. That must be read before an advance() at or after
  // next_look().
  void receive_pulse(ByteView datagram, const Endpoint& sender, Instant arrived, Instant now);
  // The part of advance() that next_look() is for. Whatever else pulses bring can wait for the next beat.
  void look_for_pulses(Instant now);
  void set_carrier(PortNumber port, bool present, Instant now);
  void hear_verdict(const LaneStatus& verdict, Instant now);
  // Anything but the id and the mode may change. Costs and drains are set this way too.
  void reconfigure(RouterSettings settings, PathSettings paths, Instant now);
  void finish_job(std::unique_ptr<PlanJob> job);
  // Changes a set of prefixes that is advertised beside the configured one. It holds kMaxPrefixesPerRouter at
  // most, and further additions are ignored. A delta of any size returns at once, and deltas take effect in
  // order.
  void learn_prefixes(PrefixDelta delta);
  // Before the first advance(): others keep its last life's prefixes until end_first_reading() says, for each
  // family, that all have been passed to learn_prefixes() (rule R14).
  void begin_first_reading();
  void end_first_reading(IpFamily family);
  // Each of these takes one advertisement, however many prefixes it concerns. The first concerns all.
  void withhold_prefixes(bool withheld);
  void withdraw_groups(const GroupSet& groups);
  // Another router is gone for good (rule R9).
  void retire(RouterId router);
  // Rule R7. The neighbours end their sessions after this time, even if they miss the goodbye.
  void announce_stop(Duration longest_wait);
  // Tells the neighbours that this router is stopping, so that they need not wait for silence.
  void leave(Instant now);

  // Runs timers, sends what is due and publishes tables.
  void advance(Instant now);
  Instant next_wake() const;
  Instant next_beat() const;
  Instant next_look() const;

  const RouterSettings& settings() const;
  std::vector<PortReport> ports() const;
  // Those that were drained in their last session, as far as the neighbours have said.
  std::vector<PortNumber> ports_last_drained() const;
  const Lsdb& database() const;
  void for_each_advert(const std::function<void(const Advert&)>& visit) const;
  // The prices of this router's links.
  LoadReport load_report() const;
  // Equal in two routers when their databases are.
  std::uint64_t database_digest() const;
  // True when no link is syncing, no change waits to be installed and no path search is due.
  bool is_idle() const;
  // No news or route passes through this router (rule F6).
  bool is_stub() const;
  bool has_duplicate_id(Instant now) const;
  // Those that keep the network from using one of core/wire/features.hpp.
  std::vector<RouterId> routers_without(std::uint32_t feature) const;
  // The view that default routes are computed on, and those routes.
  const Graph& installed_graph() const;
  const RouteTree& route_tree() const;
  std::shared_ptr<const ForwardingTable> table() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace plantain
