// The shell around one ControlPlane: sockets, clock, disk and threads. The control thread owns all of
// it and is the only caller, except that any thread may use inbox() to have something done there.
//
// Threads: control (this), the data plane's workers, planner (path searches), state (the disk),
// host (its TUN device and routes), igp, reloader, log, and admin (one for each listener and client).
#pragma once

#include <functional>
#include <optional>

#include "core/control/control_plane.hpp"
#include "core/control/shutdown_monitor.hpp"
#include "core/forward/pair_meter.hpp"
#include "daemon/config/router_config.hpp"
#include "daemon/host/customer_side.hpp"
#include "daemon/host/succession.hpp"
#include "daemon/ports/carrier_monitor.hpp"
#include "daemon/ports/link_sockets.hpp"
#include "daemon/ports/port_interfaces.hpp"
#include "daemon/process/inbox.hpp"
#include "daemon/process/poller.hpp"
#include "daemon/process/service_manager.hpp"
#include "daemon/process/signals.hpp"
#include "daemon/router/wiring.hpp"
#include "daemon/state/state_folder.hpp"
#include "daemon/status/policy_log.hpp"
#include "daemon/status/prober.hpp"
#include "daemon/status/recorder.hpp"
#include "daemon/status/sflow_agent.hpp"
#include "daemon/status/snapshots.hpp"

namespace plantain {

class IgpAgent;

class Router final : private ControlShell {
 public:
  Router(const RouterConfig& config, const Wiring& wiring, StateFolder& folder, Signals& signals);
  ~Router() override;

  // Returns once a signal has stopped the router. The callback may not block.
  void run(const std::function<void()>& on_hangup);

  Inbox& inbox() { return *inbox_; }
  // For another thread, after reconfigure().
  void set_device_mtu(const RouterConfig& config) const { customers_.set_device_mtu(config); }

  // Without the drains that only stand in for those on a disk that does not answer.
  const RouterSettings& settings() const { return unpresumed_ ? *unpresumed_ : plane_.settings(); }
  void change_settings(RouterSettings settings);
  // For the neighbours to follow a change, and for what they sent before to arrive.
  Duration settling_time() const;
  void retire(RouterId router) { plane_.retire(router); }
  // Keeps an operator's drain across restarts.
  StateFolder::Outcome remember_drain(Drain drain, bool drained) {
    return state_.store_drain(drain, drained);
  }
  std::set<Drain> remembered_drains() const { return state_.drains(); }
  // Takes what can change while the router runs, and ignores the rest.
  void reconfigure(RouterConfig config);
  // When a reload will be undone, or kNever. Till then a drain that it has lifted stays in the state folder.
  void set_trial_end(Instant end);

  HealthSnapshot health();
  TopologySnapshot topology(const WantedPrefixes& wanted) const;
  HistorySnapshot history(Instant since, std::size_t most) { return recorder_.snapshot(since, most, now_); }
  void note(RouterNews::Kind event) { recorder_.note(event, now_); }
  Prober& prober() { return prober_; }
  std::string name_of(RouterId router) const { return recorder_.name_of(router); }
  PairMeter& pair_meter() { return pair_meter_; }

 private:
  void send(PortNumber port, Channel channel, ByteView datagram) override;
  void send_to(PortNumber port, Channel channel, ByteView datagram, const Endpoint& to) override {
    sockets_.send_to(port, channel, datagram, to);
  }
  void follow(PortNumber port, const Endpoint& to) override { sockets_.follow(port, to); }
  void fill_random(MutableByteView bytes) override;
  unsigned workers() const override { return data_.workers(); }
  Bytes profile() const override { return profile_; }
  void reserve_sequence(Sequence limit) override;
  void report(const LinkStateEvent& event) override;
  void will_store(const Advert& advert) override { recorder_.will_store(advert, now_); }
  void check_link(PortNumber port) override { data_.check_link(port); }
  void flush_sends() override { sockets_.flush(); }
  void publish(std::shared_ptr<const ForwardingTable> table) override;
  void start_job(std::unique_ptr<PlanJob> job) override;
  LinkStats link_stats(PortNumber port) const override { return data_.link_stats(port); }
  bool carries_pulses() const override { return can_steer(); }
  Duration time_of_day(Instant at) const override;
  bool has_room_for_prefixes(std::size_t bytes) override;
  Duration workers_lateness() const override { return workers_lateness_; }
  bool is_throttled() const override { return data_.is_throttled(); }
  void note_self_drain(bool is_on) override;

  void take_turn(const std::function<void()>& on_hangup);
  void watch_workers();
  void choose_slice();
  void read_datagrams(Poller::Sources ready, bool at_beat);
  void pace_strangers(bool were_read);
  void read_pulses();
  void read_beats(bool at_beat);
  void handle_signals(const std::function<void()>& on_hangup);
  void follow_igp(std::shared_ptr<const IgpState> state);
  void forget_lifted_drains();
  RouterSettings with_presumed_drains(RouterSettings settings);
  void update_carrier();
  void guard_underlay();
  void begin_stopping();
  void leave();

  Signals& signals_;
  const Instant started_ = std::chrono::steady_clock::now();
  Instant now_ = started_;  // When this turn of the loop began.
  std::optional<ShutdownMonitor> stop_;
  bool may_go_ = false;
  PathSettings path_settings_;
  Bytes profile_;
  Endpoint listen_;
  PortInterfaces interfaces_;

  bool refused_ = false;  // The datagram just received.
  std::size_t junk_bytes_ = 0;
  Instant junk_until_{};
  bool wakes_for_beats_ = false;
  Instant hear_strangers_at_ = kNever;  // Again. Never, while they are being listened to.

  Poller poller_;
  LinkSockets sockets_;
  ControlUnderlay& underlay_ = sockets_.underlay();
  std::optional<CarrierMonitor> carrier_monitor_;
  Succession succession_;  // After the sockets, which the last life holds for as long as it forwards.
  CustomerSide customers_;
  const std::shared_ptr<StrandSources> strand_sources_;  // Null without [igp].
  DataPlane data_;
  Prober prober_{data_};
  SflowAgent sflow_{data_};
  PairMeter pair_meter_;
  StateFolder& state_;
  std::optional<RouterSettings> unpresumed_;
  std::vector<PortNumber> last_drained_;  // By the neighbours' word, while the disk does not answer.
  Recorder recorder_;
  StandbyMonitor standby_{data_};
  PolicyLog policy_log_;
  Watchdog watchdog_;
  Instant trial_end_ = kNever;
  Instant next_word_of_no_room_{};
  Convergence convergence_;
  Histogram beat_lateness_;
  Duration workers_lateness_{};
  Instant overdue_since_ = kNever;
  Instant last_late_ = Instant::min();
  Duration slice_{};
  std::function<void(const LinkStateEvent&)> on_event_;
  std::function<void()> on_turn_end_;
  std::shared_ptr<const RouteTable> published_routes_;

  // Shared with the planner, which a starved machine can keep running after the router has gone.
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  std::optional<BackgroundThread> planner_;  // A legacy router has none.
  Duration planner_cpu_{};
  std::unique_ptr<IgpAgent> igp_agent_;  // Both are null without [igp].
  std::shared_ptr<const IgpState> igp_;

  ControlPlane plane_;  // Last, because it may call the shell from the start.
};

}  // namespace plantain
