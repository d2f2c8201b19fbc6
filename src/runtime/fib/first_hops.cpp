#include "runtime/fib/first_hops.hpp"

#include <linux/fib_rules.h>
#include <spdlog/spdlog.h>

#include "runtime/base/capture_settings.hpp"
#include "runtime/base/kernel_settings.hpp"
#include "runtime/fib/route_writer.hpp"
#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;

// Just before the rules of [capture].
constexpr std::uint32_t kFirstHopPriority = 32'764;
// A host has one IGP, and so one such router.
constexpr std::uint32_t kTable = kLastRoutersTable;

}  // namespace

FirstHops::~FirstHops() {
  if (!has_rule_) return;
  try {
    keep({});
    for (const Rule rule : kRules) require(change_rule(rule, RTM_DELRULE, 0));
  } catch (const std::exception& error) {
    spdlog::error("table {} is left behind: {}", kTable, error.what());
  }
}

int FirstHops::change_rule(Rule rule, int type, int flags) const {
  const bool acts = rule != Rule::kShowingPorts;
  Request request(type, NLM_F_ACK | flags,
                  fib_rule_hdr{.family = AF_INET, .action = std::uint8_t(acts ? FR_ACT_TO_TBL : FR_ACT_NOP)});
  nl_msg* const message = request.message();
  require(nla_put_u32(message, FRA_PRIORITY, kFirstHopPriority));
  require(nla_put_u8(message, FRA_PROTOCOL, kCaptureProtocol));
  require(nla_put_u8(message, FRA_IP_PROTO, IPPROTO_UDP));
  require(nla_put(message, rule == Rule::kSending ? FRA_DPORT_RANGE : FRA_SPORT_RANGE, sizeof ports_,
                  ports_.data()));
  if (acts) {
    require(nla_put_u32(message, FRA_TABLE, kTable));
    require(nla_put_string(message, FRA_IIFNAME, "lo"));
  }
  if (rule == Rule::kSending) {
    require(nla_put_u32(message, FRA_FWMARK, kLinkMark));
    require(nla_put_u32(message, FRA_FWMASK, kLinkMark));
  }
  return request.try_to_run([](const nlmsghdr& /*message*/) {});
}

void FirstHops::keep(std::map<int, IpAddress> gateways) {
  for (const Rule rule : kRules) {
    if (const int result = change_rule(rule, RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL);
        result < 0 && result != -NLE_EXIST)
      throw std::runtime_error(fmt::format(
          "cannot add the tunnels' routing rule, which needs CAP_NET_ADMIN: {}", nl_geterror(result)));
  }
  has_rule_ = true;
  // The rule for the table `local` may come after these, and a lease is renewed from one of the ports. No
  // listing shows a route for loopback addresses.
  const FoundRoute loopback{kTable, {{IpFamily::kV4, {127}}, 8}, {.is_throw = true}};
  gateways.empty() ? remove_routes({loopback}) : try_to_add_route(kTable, loopback.prefix, loopback.route);
  remove_routes(routers_routes(kTable, [&](const FoundRoute& found) {
    const auto wanted = gateways.find(found.route.interface);
    if (wanted == gateways.end() || wanted->second != found.route.gateway) return true;
    gateways.erase(wanted);
    return false;
  }));
  // Linux refuses one whose interface is down, and then no tunnel needs it.
  for (const auto& [interface, gateway] : gateways)
    try_to_add_route(kTable, {}, {static_cast<std::uint32_t>(interface), interface, gateway});
}

}  // namespace plantain
