#include "runtime/netlink/interface_settings.hpp"

#include <linux/ip.h>

#include <fstream>

#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;

void set_ipv4_option(int interface, int option, int value) {
  Request request(RTM_SETLINK, NLM_F_ACK, ifinfomsg{.ifi_index = interface});
  nl_msg* const message = request.message();
  const std::array nests{nla_nest_start(message, IFLA_AF_SPEC), nla_nest_start(message, AF_INET),
                         nla_nest_start(message, IFLA_INET_CONF)};
  require(nla_put_u32(message, option, value));
  std::for_each(nests.rbegin(), nests.rend(), [&](nlattr* nest) { nla_nest_end(message, nest); });
  request.run([](const nlmsghdr& /*message*/) {});
}

}  // namespace

std::map<std::string, NamedInterface> interfaces_by_name() {
  std::map<std::string, NamedInterface> names;
  Request request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{});
  require(nla_put_u32(request.message(), IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS));
  request.run([&](const nlmsghdr& message) {
    const Attributes attributes(message, sizeof(ifinfomsg));
    const NamedInterface interface { attributes.text(IFLA_IFNAME), attributes.word(IFLA_MASTER) != 0 };
    names[interface.own_name] = interface;
    const nlattr* const list = nla_find(nlmsg_attrdata(&message, sizeof(ifinfomsg)),
                                        nlmsg_attrlen(&message, sizeof(ifinfomsg)), IFLA_PROP_LIST);
    if (list == nullptr) return;
    int left = nla_len(list);
    for (auto* each = static_cast<nlattr*>(nla_data(list)); nla_ok(each, left) != 0;
         each = nla_next(each, &left)) {
      if (nla_type(each) == IFLA_ALT_IFNAME) names[nla_get_string(each)] = interface;
    }
  });
  return names;
}

std::vector<IpPrefix> hosts_addresses() {
  std::vector<IpPrefix> addresses;
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    RouteDump dump(RT_TABLE_LOCAL, family, RouteDump::kLongestBatch, 0, RTN_LOCAL);
    for (RouteDump::Batch batch; !batch.is_last;) {
      batch = dump.next();
      for (const RouteMessage& entry : batch.entries) addresses.push_back(entry.prefix);
    }
  }
  return addresses;
}

bool accept_own_sources(const KernelInterface& interface, bool is_wanted) {
  constexpr int kSetByTheRouter = 112;  // In the interface's tag, for a later life to find.
  const auto setting = [](const std::string& name) {
    int value = 0;
    std::ifstream("/proc/sys/net/ipv4/conf/" + name) >> value;
    return value;
  };
  const bool is_on = setting(interface.name + "/accept_local") != 0;
  if (is_on && setting(interface.name + "/tag") != kSetByTheRouter) return false;
  if (is_wanted != is_on) {
    set_ipv4_option(interface.index, IPV4_DEVCONF_TAG, is_wanted ? kSetByTheRouter : 0);
    set_ipv4_option(interface.index, IPV4_DEVCONF_ACCEPT_LOCAL, is_wanted ? 1 : 0);
  }
  return is_wanted && setting("all/accept_local") == 0;
}

void pass_over_without_carrier(const KernelInterface& interface) {
  set_ipv4_option(interface.index, IPV4_DEVCONF_IGNORE_ROUTES_WITH_LINKDOWN, 1);
  std::ofstream("/proc/sys/net/ipv6/conf/" + interface.name + "/ignore_routes_with_linkdown") << 1;
}

}  // namespace plantain
