#include "runtime/fib/gateways.hpp"

#include <linux/neighbour.h>

#include "runtime/netlink/netlink.hpp"
#include "runtime/netlink/netlink_request.hpp"
#include "runtime/tun/tap_frame.hpp"

namespace plantain {

using namespace netlink;

IpAddress Gateways::provide(RouterId router, IpFamily family) {
  const IpAddress gateway = gateway_naming(router, family);
  if (gateways_.insert(gateway).second) write(gateway);
  return gateway;
}

// Linux refuses an IPv6 one while the device has no IPv6, and then the route too.
void Gateways::write(const IpAddress& gateway) const {
  Request request(
      RTM_NEWNEIGH, NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE,
      ndmsg{.ndm_family = number_of(gateway.family), .ndm_ifindex = device_, .ndm_state = NUD_PERMANENT});
  request.put(NDA_DST, gateway);
  const EthernetAddress address = ethernet_address_naming(router_named_by(gateway));
  require(nla_put(request.message(), NDA_LLADDR, address.size(), address.data()));
  request.try_to_run([](const nlmsghdr& /*message*/) {});
}

void Gateways::mend() {
  std::set<IpAddress> missing = gateways_;
  Request request(RTM_GETNEIGH, NLM_F_DUMP, ndmsg{});
  require(nla_put_u32(request.message(), NDA_IFINDEX, device_));
  request.run([&](const nlmsghdr& message) {
    const auto& header = header_of<ndmsg>(message);
    const std::optional<IpFamily> family = family_of(header.ndm_family);
    if (!family || header.ndm_state != NUD_PERMANENT) return;
    const Attributes attributes(message, sizeof header);
    const IpAddress gateway = attributes.address(NDA_DST, *family);
    if (std::ranges::equal(attributes.bytes(NDA_LLADDR), ethernet_address_naming(router_named_by(gateway))))
      missing.erase(gateway);
  });
  for (const IpAddress& gateway : missing) write(gateway);
}

// It asks about an ICMP error, since those are always captured.
std::optional<HostsChoice> hosts_choice_for(const IpAddress& destination) {
  const bool v4 = destination.family == IpFamily::kV4;
  Request request = route_request(destination, std::nullopt);
  require(nla_put_u8(request.message(), RTA_IP_PROTO, v4 ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6}));
  require(nla_put_u16(request.message(), RTA_DPORT, htons(3 << 8)));
  std::optional<HostsChoice> choice;
  request.try_to_run([&](const nlmsghdr& message) {
    const Attributes attributes(message, sizeof(rtmsg));
    const std::optional<KernelInterface> way = kernel_interface(static_cast<int>(attributes.word(RTA_OIF)));
    const bool is_device =
        way && std::ranges::equal(way->hardware_address, ethernet_address_naming(RouterId::kNone));
    choice = {is_device, router_named_by(gateway_in(attributes, destination.family))};
  });
  return choice;
}

}  // namespace plantain
