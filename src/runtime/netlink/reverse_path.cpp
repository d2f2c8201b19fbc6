#include "runtime/netlink/reverse_path.hpp"

#include <linux/netconf.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>

#include <filesystem>
#include <fstream>
#include <iterator>

#include "runtime/netlink/netlink.hpp"
#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;

constexpr int kLoopbackIndex = 1;

// Of the interface or of all, whichever is higher: 0 for none, 1 for strict and 2 for loose.
std::uint32_t reverse_path_filter(int interface) {
  std::uint32_t mode = 0;
  for (const int index : {interface, int{NETCONFA_IFINDEX_ALL}}) {
    Request request(RTM_GETNETCONF, 0, netconfmsg{AF_INET});
    require(nla_put_u32(request.message(), NETCONFA_IFINDEX, index));
    request.try_to_run([&](const nlmsghdr& message) {
      mode = std::max(mode, Attributes(message, sizeof(netconfmsg)).word(NETCONFA_RP_FILTER));
    });
  }
  return mode;
}

bool has_ipv4_address(int interface) {
  return std::ranges::count(kernel_addresses(interface), IpFamily::kV4, &IpAddress::family) != 0;
}

bool looks_at_routes(const nlmsghdr& rule) {
  const nlattr* const list = Attributes(rule, sizeof(nfgenmsg))[NFTA_RULE_EXPRESSIONS];
  if (list == nullptr) return false;
  int left = nla_len(list);
  for (auto* each = static_cast<nlattr*>(nla_data(list)); nla_ok(each, left) != 0;
       each = nla_next(each, &left)) {
    const Attributes expression(nla_data(each), nla_len(each));
    const std::string name = expression.text(NFTA_EXPR_NAME);
    if (name == "fib" ||
        (name == "match" && expression.nested(NFTA_EXPR_DATA).text(NFTA_MATCH_NAME) == "rpfilter"))
      return true;
  }
  return false;
}

// Its rules cannot be had by netlink, but it lists its tables and the matches that they may use. Only
// root can read those lists.
bool may_legacy_iptables_look_at_routes() {
  return std::ranges::any_of(std::array{"ip", "ip6"}, [](const std::string& family) {
    const std::string start = "/proc/thread-self/net/" + family + "_tables_";
    std::ifstream tables(start + "names");
    std::ifstream matches(start + "matches");
    if (!tables || !matches) return std::filesystem::exists(start + "names");
    const std::istream_iterator<std::string> end;
    return tables.peek() != EOF &&
           std::find(std::istream_iterator<std::string>(matches), end, "rpfilter") != end;
  });
}

}  // namespace

// The rules are those of __fib_validate_source(). Asked outright, the kernel would log each refusal as a
// martian.
bool kernel_accepts_source(const IpAddress& source, int interface, bool may_firewall_refuse) {
  std::uint8_t type = RTN_UNREACHABLE;
  int way_back = 0;
  route_request(source, std::nullopt).try_to_run([&](const nlmsghdr& message) {
    type = header_of<rtmsg>(message).rtm_type;
    way_back = Attributes(message, sizeof(rtmsg)).word(RTA_OIF);
  });
  if ((type == RTN_UNICAST && way_back == interface) || !kernel_interface(interface)) return true;
  if (may_firewall_refuse || source.family == IpFamily::kV6) return !may_firewall_refuse;
  if (type != RTN_UNICAST && type != RTN_UNREACHABLE) return false;
  return type == RTN_UNICAST ? !refuses_asymmetric_sources(interface) : reverse_path_filter(interface) == 0;
}

bool refuses_asymmetric_sources(int interface) {
  const std::uint32_t mode = reverse_path_filter(interface);
  return mode == 1 || (mode != 0 && !has_ipv4_address(interface));
}

bool has_reverse_path_filter() {
  bool is_found = false;
  Request(RTM_GETNETCONF, NLM_F_DUMP, netconfmsg{AF_INET}).run([&](const nlmsghdr& message) {
    const Attributes attributes(message, sizeof(netconfmsg));
    const int index = int(attributes.word(NETCONFA_IFINDEX));
    is_found |= attributes.word(NETCONFA_RP_FILTER) != 0 && index != NETCONFA_IFINDEX_DEFAULT &&
                index != kLoopbackIndex;
  });
  return is_found;
}

bool FirewallMonitor::may_filter_by_route() {
  const auto ask = [](int what, int flags, const Visit& visit) {
    return Request(NFNL_SUBSYS_NFTABLES << 8 | what, flags, nfgenmsg{}).try_to_run(visit, NETLINK_NETFILTER);
  };
  try {
    std::optional<std::uint32_t> generation;
    const int result = ask(NFT_MSG_GETGEN, 0, [&](const nlmsghdr& message) {
      generation = Attributes(message, sizeof(nfgenmsg)).word(NFTA_GEN_ID);
    });
    if (!generation) {
      has_such_rule_ = result == -NLE_PERM;  // Otherwise the kernel has no nftables.
    } else if (generation != generation_) {
      bool is_found = false;
      if (ask(NFT_MSG_GETRULE, NLM_F_DUMP, [&](const nlmsghdr& rule) { is_found |= looks_at_routes(rule); }) <
          0)
        return has_such_rule_;
      has_such_rule_ = is_found;
    }
    generation_ = generation;
  } catch (const std::runtime_error&) {
    has_such_rule_ = true;
    generation_.reset();
  }
  return has_such_rule_ || may_legacy_iptables_look_at_routes();
}

}  // namespace plantain
