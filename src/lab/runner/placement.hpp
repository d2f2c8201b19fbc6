// Each router's host and addresses. Every host derives the same answer.
#pragma once

#include <string>
#include <vector>

#include "common/base/ip.hpp"
#include "lab/runner/host_assignment.hpp"
#include "runtime/udp/udp_socket.hpp"

namespace plantain {

inline constexpr std::uint16_t kFirstLabPort = 7000;

struct LabHost {
  Endpoint first;  // Its routers' ports begin here.
  std::optional<unsigned> cores;
  std::optional<unsigned> mbit;
};

// One host a line: an IP address or a name, perhaps with :PORT, and then what is known of cores=N and mbit=N.
std::vector<LabHost> load_hosts(const std::filesystem::path& file);

struct HostPlan {
  HostOfRouter host_of;
  std::vector<HostDemand> demands;
  std::vector<std::string> excesses;  // A sentence for each stated capacity that is too small.
};
HostPlan plan_hosts(const Scenario& scenario, const std::vector<LabHost>& hosts);

class Placement {
 public:
  // With no `hosts`, every router runs here, on loopback.
  Placement(const Scenario& scenario, const std::vector<LabHost>& hosts, std::size_t own_index);

  const HostOfRouter& assignment() const { return plan_.host_of; }
  const std::vector<std::string>& excesses() const { return plan_.excesses; }
  const std::vector<RouterIndex>& local_routers() const { return local_; }
  bool is_local(RouterIndex router) const { return plan_.host_of[router] == own_index_; }

  Endpoint listen(RouterIndex router) const { return listen_[router]; }
  // The one after its routers' ports.
  Endpoint pulse_port(std::size_t host) const { return pulse_ports_[host]; }
  // Of a local router: its access port, and where it delivers.
  Endpoint access(RouterIndex router) const { return on_loopback(router, kFirstLabPort + 3); }
  Endpoint sink(RouterIndex router) const { return on_loopback(router, kFirstLabPort + 4); }

 private:
  Endpoint on_loopback(RouterIndex router, std::uint16_t port) const;

  // Bound for as long as this lab owns 127.N.0.0/16, so that labs on one machine never meet.
  UdpSocket claim_;
  std::uint8_t block_;
  std::size_t own_index_;
  HostPlan plan_;
  std::vector<RouterIndex> local_;
  std::vector<Endpoint> listen_;
  std::vector<Endpoint> pulse_ports_;
};

}  // namespace plantain
