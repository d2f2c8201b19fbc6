#include "daemon/igp/igp_host.hpp"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include "core/igp/igp_detours.hpp"
#include "core/igp/link_addresses.hpp"
#include "runtime/netlink/interface_settings.hpp"
#include "runtime/netlink/reverse_path.hpp"

namespace plantain {
namespace {

// Such a filter would drop packets that the IGP alone would have delivered.
void require_no_filter(const std::string& interface, int index) {
  if (index != 0 && refuses_asymmetric_sources(index))
    throw std::runtime_error(
        fmt::format("rp_filter would drop packets on {}; set it to 0 there and for `all`", interface));
}

}  // namespace

IgpHost::IgpHost(RouterId self, std::string tun, UdpSocket& socket)
    : tun_(std::move(tun)),
      first_hops_(socket.local_endpoint().port - kIntroductionPortOffset, socket.local_endpoint().port) {
  if (tun_.empty()) return;
  lease_.emplace(self, socket);
  device_lease_.emplace();
}

IgpHost::Addresses IgpHost::addresses() {
  ifaddrs* first = nullptr;
  checked(::getifaddrs(&first), "cannot list the host's addresses");
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(first, ::freeifaddrs);
  Addresses found;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) continue;
    const std::string_view label = each->ifa_name;  // Such as "eth0:1".
    std::string& name =
        found[ipv4_address(ntohl(reinterpret_cast<const sockaddr_in*>(each->ifa_addr)->sin_addr.s_addr))];
    // A port that a link was moved from may still have its address.
    if (name.empty() || (each->ifa_flags & IFF_RUNNING) != 0) name = label.substr(0, label.find(':'));
  }
  return found;
}

bool IgpHost::has_new_addresses() const { return addresses() != addresses_; }

std::vector<LocalTunnel> IgpHost::locate(std::span<const Tunnel> tunnels, const AliasedLinks& aliased,
                                         std::vector<std::string>& unusable) {
  addresses_ = addresses();
  in_use_.clear();
  std::vector<LocalTunnel> located;
  std::set<IpPrefix> missing;
  for (const Tunnel& tunnel : tunnels) {
    const TunnelEnd& end = tunnel.ends[0];
    if (const auto link = aliased.find(end.address); link != aliased.end()) {
      located.push_back({tunnel, end.address.address, link->second.interface});
      in_use_.insert(link->second.interface);
      gateways_[link->second.interface] = link->second.address;
      continue;
    }
    const auto own = addresses_.lower_bound(end.address.address);
    if (own == addresses_.end() || !end.address.contains(own->first)) {
      missing.insert(end.address);
      continue;
    }
    located.push_back({tunnel, own->first, own->second});
    in_use_.insert(own->second);
    // An old one stays, for the tunnels that are still being drained.
    const std::vector<IpAddress> next_hops = hosts_in(end.next_hop);
    const IpAddress other = next_hops.front() != own->first ? next_hops.front() : next_hops.back();
    // An upgraded neighbour's may be unknown, and then a tunnel's far end is on the link itself.
    gateways_[own->second] = end.next_hop.length >= kWidestLinkSubnet ? other : IpAddress{};
  }
  for (const IpPrefix& address : missing) {
    unusable.push_back(
        is_alias(address.address)
            ? "FRR shows no IPv4 neighbour on one of this router's unnumbered links"
            : fmt::format("the database gives this router an address in {}, and the host has none",
                          to_string(address)));
  }
  return located;
}

void IgpHost::find_backbone(std::span<const IgpMap* const> maps, RouterId self, const IpPrefix& markers) {
  backbone_.clear();
  for (const IgpMap* const map : maps) add_backbone(*map, self, markers);
}

// The map has no address for a LAN or an unnumbered link, but the host's routes show those that are in use.
void IgpHost::add_backbone(const IgpMap& map, RouterId self, const IpPrefix& markers) {
  bool are_all_known = true;
  for (const IgpMap::ArcIndex index : links_towards_boxes(map, self)) {
    const std::optional<IpPrefix>& subnet = map.arcs()[index].address;
    const auto own = subnet ? addresses_.lower_bound(subnet->address) : addresses_.end();
    if (subnet && own != addresses_.end() && subnet->contains(own->first)) {
      backbone_.insert(static_cast<int>(::if_nametoindex(own->second.c_str())));
    } else {
      are_all_known = false;
    }
  }
  for (const auto& [id, node] : map.upgraded()) {
    if (!are_all_known && id != self)
      backbone_.insert(kernel_way_to(Endpoint{marker_of(id, markers).address}));
  }
}

void IgpHost::keep() {
  std::map<int, IpAddress> by_index;
  for (const auto& [interface, gateway] : gateways_) {
    const int index = static_cast<int>(::if_nametoindex(interface.c_str()));
    if (in_use_.contains(interface)) require_no_filter(interface, index);
    if (index != 0) by_index[index] = gateway;
  }
  first_hops_.keep(std::move(by_index));
  if (!lease_) return;
  if (const std::optional<KernelInterface> device = kernel_interface(tun_)) {
    require_no_filter(tun_, device->index);
    // The device and its routes may outlive this process, and a firewall's reload then removes the lease.
    if (!kernel_linkdown_settings().passing_over.contains({IpFamily::kV4, device->index}))
      pass_over_without_carrier(*device);
    if (std::exchange(has_device_lease_, device_lease_->keep(device->index)) && !has_device_lease_)
      spdlog::info("igp: {} has no lease of its own, which needs CAP_BPF and a clsact qdisc", tun_);
  }
  lease_->keep();
}

void IgpHost::renew_lease() {
  if (!lease_) return;
  device_lease_->renew(Instant::clock::now() + CaptureLease::kLength);
  lease_->renew();
}

}  // namespace plantain
