// Makes a router's ports from its host's IGP (rules I1 to I14). It has a thread of its own, since FRR and the
// kernel can keep it waiting, and hands the control thread each new IgpState. Whatever goes wrong, it drains
// the ports and says why, and so traffic stays with the IGP.
#pragma once

#include "core/forward/forwarding_table.hpp"
#include "core/igp/narrow_tunnels.hpp"
#include "core/wire/load_report.hpp"
#include "daemon/config/router_config.hpp"
#include "daemon/igp/igp_host.hpp"
#include "daemon/igp/igp_reader.hpp"
#include "daemon/igp/igp_state.hpp"
#include "daemon/igp/moved_prefixes.hpp"
#include "daemon/process/background_thread.hpp"
#include "daemon/process/step_thread.hpp"

namespace plantain {

class IgpAgent {
 public:
  // Called on the agent's thread.
  using Listener = std::function<void(std::shared_ptr<const IgpState>)>;

  // In both, `config` has an [igp].
  IgpAgent(const RouterConfig& config, Listener listener);
  void reconfigure(const RouterConfig& config);
  void note_routes(std::shared_ptr<const RouteTable> routes);
  void note_loads(const LoadReport& loads);
  void note_beside_0_10(bool is_so) { is_beside_0_10_ = is_so; }

  // For the control thread, at each turn. Traffic is captured only while this is called, with the workers on
  // time.
  void show_life(Duration workers_overdue, Instant now);
  Instant next_sign_of_life() const { return renew_at_; }

 private:
  struct Order {
    IgpConfig igp;
    std::vector<SharedKey> keys;
    std::vector<IpPrefix> prefixes;  // That are delivered by the device.
  };

  struct Choice {
    std::shared_ptr<const IgpMap> map;
    std::set<RouterId> absent;
    std::vector<std::string> unusable;
    std::vector<LocalTunnel> tunnels;
  };

  StepThread::Rest step();
  Choice choose_on(const std::shared_ptr<const IgpMap>& first_map);
  std::set<RouterId> absent() const;
  void take_order(Instant now);
  void take_routes(Instant now);
  void follow_igp(Instant now);
  void follow_prefixes();
  void follow_loads(Instant now);
  void send(const TunnelPorts::Outgoing& outgoing, const IpAddress& source);
  void publish();

  const RouterId self_;
  const std::filesystem::path numbers_file_;
  const Listener listener_;
  UdpSocket socket_;
  IgpHost host_;
  LatestBox<Order> new_order_;
  LatestBox<std::shared_ptr<const RouteTable>> new_routes_;
  LatestBox<std::set<PortNumber>> new_full_ports_;
  std::atomic<bool> is_beside_0_10_ = false;
  Instant renew_at_{};  // The control thread's.

  std::vector<SharedKey> keys_;
  std::shared_ptr<const RouteTable> routes_;
  MovedPrefixes prefixes_;
  SourceProbes probes_;
  std::set<PortNumber> full_ports_;
  NarrowTunnels narrow_;
  std::set<RouterId> behind_narrow_;
  bool was_beside_0_10_ = false;
  IgpState state_;
  IgpState published_;
  IgpReader reader_;
  Choice choice_;  // It outlasts a problem of the host's.
  std::unique_ptr<TunnelPorts> ports_;
  std::string stored_numbers_;
  ReceiveBatch batch_;
  Instant poll_at_{};
  Instant may_poll_early_at_{};
  Instant keep_host_at_{};
  BackgroundThread disk_;
  StepThread thread_{"igp", {}, [this] { return step(); }};
};

}  // namespace plantain
