// What tunnels need of their host: their interfaces, a way out of each, no filter against their packets, and
// a lease on the capture.
#pragma once

#include "core/igp/tunnel_ports.hpp"
#include "core/igp/unnumbered_links.hpp"
#include "runtime/fib/capture_lease.hpp"
#include "runtime/fib/device_lease.hpp"
#include "runtime/fib/first_hops.hpp"

namespace plantain {

class IgpHost {
 public:
  // `tun` may be empty. `socket` is that of the introductions, and outlives this.
  IgpHost(RouterId self, std::string tun, UdpSocket& socket);

  // Those of `tunnels` whose addresses the host has. Adds a sentence to `unusable` for each address that it
  // lacks.
  std::vector<LocalTunnel> locate(std::span<const Tunnel> tunnels, const AliasedLinks& aliased,
                                  std::vector<std::string>& unusable);
  // Sets the host up for those last located, or mends that. Throws std::runtime_error, with why it cannot
  // carry them.
  void keep();
  // Finds the interfaces that lead to other upgraded routers, among the addresses that locate() last saw.
  void find_backbone(std::span<const IgpMap* const> maps, RouterId self, const IpPrefix& markers);
  const std::set<int>& backbone() const { return backbone_; }
  // Whether locate() might now give another answer.
  bool has_new_addresses() const;
  // For any thread.
  void renew_lease();

 private:
  void add_backbone(const IgpMap& map, RouterId self, const IpPrefix& markers);

  using Addresses = std::map<IpAddress, std::string>;  // With their interfaces.

  static Addresses addresses();

  const std::string tun_;
  Addresses addresses_;
  std::map<std::string, IpAddress> gateways_;  // By interface.
  std::set<std::string> in_use_;
  std::set<int> backbone_;
  FirstHops first_hops_;
  std::optional<CaptureLease> lease_;
  std::optional<DeviceLease> device_lease_;
  bool has_device_lease_ = true;  // As far as the log has said.
};

}  // namespace plantain
