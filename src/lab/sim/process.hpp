// One life of one router: the daemon's own control plane and forwarder, with the simulator in place of
// its threads, sockets, clocks and disk.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <unordered_map>

#include "core/control/control_plane.hpp"
#include "core/control/shutdown_monitor.hpp"
#include "lab/sim/customers.hpp"
#include "lab/sim/diary.hpp"
#include "lab/sim/nonce_checker.hpp"
#include "lab/sim/route_checker.hpp"
#include "lab/sim/troubled_ports.hpp"
#include "lab/trace/router_trace.hpp"

namespace plantain::sim {

// The newest that each router has made, by KeyRange::number_of(). All who store one share its bytes.
using Originals = std::unordered_map<std::uint32_t, Advert>;

// Sees what a router's data thread is about to read, and may hold some back. Returns when to call it again.
using DataReader = std::function<Instant(RouterIndex, std::vector<Datagram>&, Forwarder&)>;

// What all processes of a run share.
struct Surroundings {
  Fabric& fabric;
  Customers& customers;
  NonceChecker& nonces;
  Originals& originals;
  std::atomic<std::uint64_t>& hops_off_default_routes;
  TroubledPorts& troubled_ports;
  const Diary& diary;
  // What the router's configuration file says now.
  std::function<RouterSettings(RouterIndex)> settings_of;
  bool legacy_trail_rule = true;
  DataReader read_data;
};

// What outlives a process.
struct Storage {
  Sequence reserved{};
  VisitWriter visits;
  std::deque<ControlWriter> control_logs;  // One for each life.
};

class Process final : ControlShell, ForwarderShell, PacketObserver {
 public:
  // The process writes to the last of the storage's control logs.
  Process(RouterIndex router, const Surroundings& surroundings, Storage& storage,
          std::chrono::microseconds wall_clock);

  void run(Thread thread);

  // Signals, which the control thread handles when it next runs.
  void signal_carrier() { signal(carrier_signalled_); }
  void signal_reload() { signal(reload_signalled_); }
  void signal_stop() { signal(stop_signalled_); }

  bool has_exited() const { return exited_; }
  const ControlPlane& control() const { return *control_; }

 private:
  void signal(bool& flag);
  void run_control();
  void handle_signals(Instant now);
  void read(Channel channel, Instant now);
  void read_pulses(Instant now);
  void run_data();
  void install_due_table();

  void send(PortNumber port, Channel channel, ByteView datagram) override;
  void fill_random(MutableByteView bytes) override;
  void reserve_sequence(Sequence limit) override { storage_.reserved = limit; }
  void report(const LinkStateEvent& event) override;
  Advert copy_to_keep(const Advert& advert) override;
  void check_link(PortNumber port) override;
  bool carries_pulses() const override { return true; }
  Duration time_of_day(Instant at) const override { return wall_clock_ + (at - clock_lead_ - started_); }
  void flush_sends() override {}
  void publish(std::shared_ptr<const ForwardingTable> table) override;
  void start_job(std::unique_ptr<PlanJob> job) override;
  LinkStats link_stats(PortNumber port) const override;

  void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size, std::uint8_t tos) override;
  void judge(const LaneStatus& verdict) override;
  void deliver(ByteView ip_packet) override;
  void observe(const PacketEvent& event) override;

  RouterIndex router_;
  const Surroundings& surroundings_;
  Fabric& fabric_;
  Storage& storage_;
  SenderNonces nonces_;
  RouteChecker routes_{surroundings_.troubled_ports.ports()};
  Duration clock_lead_;  // Of this machine's monotonic clock over the simulator's.
  const Instant started_ = fabric_.now();
  Duration wall_clock_;  // Then.
  Instant busy_until_;   // The control thread's work so far ends then.

  bool carrier_signalled_ = true;
  bool reload_signalled_ = false;
  bool stop_signalled_ = false;
  std::optional<ShutdownMonitor> stop_;
  bool exited_ = false;

  // On their way from one thread to the other.
  std::vector<LaneStatus> verdicts_;
  std::vector<PortNumber> links_to_check_;
  Instant ports_due_{};

  std::unique_ptr<PlanJob> job_;
  Instant job_done_ = kNever;
  std::deque<std::pair<Instant, std::shared_ptr<const ForwardingTable>>> due_tables_;
  std::shared_ptr<const PortTable> ports_ = std::make_shared<PortTable>();

  Forwarder forwarder_;
  std::optional<ControlPlane> control_;
};

}  // namespace plantain::sim
