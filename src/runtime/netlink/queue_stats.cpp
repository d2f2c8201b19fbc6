#include "runtime/netlink/queue_stats.hpp"

#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/net_namespace.h>
#include <sys/ioctl.h>

#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;

std::optional<QueueStats> ask_for_stats(Request request) {
  std::optional<QueueStats> stats;
  request.try_to_run([&](const nlmsghdr& message) {
    const Attributes attributes(message, sizeof(ifinfomsg));
    if (attributes.nested(IFLA_LINKINFO).text(IFLA_INFO_KIND) != "tun") return;
    stats = {attributes.word(IFLA_TXQLEN),
             load<std::uint64_t>(&attributes.bytes(IFLA_STATS64)[offsetof(rtnl_link_stats64, tx_dropped)])};
  });
  return stats;
}

// Linux numbers a namespace when a device moves there from this one. Negative if there is no number.
std::int32_t namespace_of(const FileDescriptor& queue) {
  std::int32_t number = NETNSA_NSID_NOT_ASSIGNED;
  const FileDescriptor place(::ioctl(queue.get(), TUNGETDEVNETNS));
  if (!place) return number;
  Request request(RTM_GETNSID, 0, rtgenmsg{});
  require(nla_put_u32(request.message(), NETNSA_FD, place.get()));
  request.try_to_run(
      [&](const nlmsghdr& message) { number = Attributes(message, sizeof(rtgenmsg)).word(NETNSA_NSID); });
  return number;
}

}  // namespace

std::optional<QueueStats> queue_stats(const FileDescriptor& queue, int index) {
  if (auto here = ask_for_stats({RTM_GETLINK, 0, ifinfomsg{.ifi_index = index}})) return here;
  const std::int32_t elsewhere = namespace_of(queue);
  ifreq named{};
  if (elsewhere < 0 || ::ioctl(queue.get(), TUNGETIFF, &named) < 0) return std::nullopt;
  Request request(RTM_GETLINK, 0, ifinfomsg{});
  require(nla_put_s32(request.message(), IFLA_TARGET_NETNSID, elsewhere));
  require(nla_put_string(request.message(), IFLA_IFNAME, named.ifr_name));
  return ask_for_stats(std::move(request));
}

}  // namespace plantain
