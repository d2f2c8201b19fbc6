#include "runtime/interface_settings.hpp"

#include <linux/ip.h>

#include <fstream>

#include "runtime/netlink_request.hpp"

namespace plantain {

using namespace netlink;

std::map<std::string, std::string> names_by_altname() {
  std::map<std::string, std::string> names;
  Request request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{});
  require(nla_put_u32(request.message(), IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS));
  request.run([&](const nlmsghdr& message) {
    const nlattr* const list = nla_find(nlmsg_attrdata(&message, sizeof(ifinfomsg)),
                                        nlmsg_attrlen(&message, sizeof(ifinfomsg)), IFLA_PROP_LIST);
    if (list == nullptr) return;
    const std::string name = Attributes(message, sizeof(ifinfomsg)).text(IFLA_IFNAME);
    int left = nla_len(list);
    for (auto* each = static_cast<nlattr*>(nla_data(list)); nla_ok(each, left) != 0;
         each = nla_next(each, &left)) {
      if (nla_type(each) == IFLA_ALT_IFNAME) names[nla_get_string(each)] = name;
    }
  });
  return names;
}

void pass_over_without_carrier(const KernelInterface& interface) {
  Request request(RTM_SETLINK, NLM_F_ACK, ifinfomsg{.ifi_index = interface.index});
  nl_msg* const message = request.message();
  const std::array nests{nla_nest_start(message, IFLA_AF_SPEC), nla_nest_start(message, AF_INET),
                         nla_nest_start(message, IFLA_INET_CONF)};
  require(nla_put_u32(message, IPV4_DEVCONF_IGNORE_ROUTES_WITH_LINKDOWN, 1));
  std::for_each(nests.rbegin(), nests.rend(), [&](nlattr* nest) { nla_nest_end(message, nest); });
  request.run([](const nlmsghdr& /*message*/) {});
  std::ofstream("/proc/sys/net/ipv6/conf/" + interface.name + "/ignore_routes_with_linkdown") << 1;
}

}  // namespace plantain
