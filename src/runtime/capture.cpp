#include "runtime/capture.hpp"

#include <linux/fib_rules.h>

#include <set>

#include "runtime/netlink.hpp"
#include "runtime/netlink_request.hpp"
#include "runtime/route_writer.hpp"

namespace plantain {
namespace {

using namespace netlink;

// The last before the main table's, so that every rule of the operator's comes first.
constexpr std::uint32_t kPriority = 32'765;
constexpr const char* kFromTheHost = "lo";

struct Selector {
  IpFamily family{};
  std::string interface = kFromTheHost;
  std::optional<IpAddress> source;
  // The first and last, or none. For the host's own ICMP, Linux matches a rule's ports against type and code.
  std::array<std::uint8_t, 2> icmp_types{};

  auto operator<=>(const Selector&) const = default;
};

struct Rule {
  Selector selector;
  std::uint32_t table = 0;

  bool operator==(const Rule&) const = default;
};

void carry_out(Request& request) {
  if (const int result = request.try_to_run([](const nlmsghdr& /*message*/) {}); result < 0)
    throw std::runtime_error(std::string("cannot set up [capture]: ") + nl_geterror(result));
}

std::vector<Rule> routers_rules() {
  std::vector<Rule> rules;
  const bool is_whole = Request(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{}).run([&](const nlmsghdr& message) {
    const std::optional<IpFamily> family = family_of(header_of<fib_rule_hdr>(message).family);
    const Attributes attributes(message, sizeof(fib_rule_hdr));
    if (!family || attributes.byte(FRA_PROTOCOL) != kCaptureProtocol ||
        attributes.word(FRA_PRIORITY) != kPriority)
      return;
    Selector selector{*family, attributes.text(FRA_IIFNAME)};
    if (attributes[FRA_SRC] != nullptr) selector.source = attributes.address(FRA_SRC, *family);
    if (const ByteView bytes = attributes.bytes(FRA_DPORT_RANGE);
        bytes.size() >= sizeof(fib_rule_port_range)) {
      const auto ports = load<fib_rule_port_range>(bytes.data());
      selector.icmp_types = {std::uint8_t(ports.start >> 8), std::uint8_t(ports.end >> 8)};
    }
    rules.push_back({selector, attributes.word(FRA_TABLE)});
  });
  if (!is_whole) throw std::runtime_error("the host's rules changed while they were read");
  return rules;
}

void change_rule(int type, const Rule& rule) {
  const Selector& selector = rule.selector;
  Request request(type, NLM_F_ACK | (type == RTM_NEWRULE ? NLM_F_CREATE : 0),
                  fib_rule_hdr{.family = number_of(selector.family),
                               .src_len = std::uint8_t(selector.source ? selector.source->bits() : 0),
                               .action = FR_ACT_TO_TBL});
  nl_msg* const message = request.message();
  require(nla_put_u32(message, FRA_PRIORITY, kPriority));
  require(nla_put_u8(message, FRA_PROTOCOL, kCaptureProtocol));
  require(nla_put_u32(message, FRA_TABLE, rule.table));
  require(nla_put_string(message, FRA_IIFNAME, selector.interface.c_str()));
  if (rule.table == RT_TABLE_MAIN) require(nla_put_u32(message, FRA_SUPPRESS_PREFIXLEN, 0));
  if (selector.source) {
    request.put(FRA_SRC, *selector.source);
    require(nla_put_u32(message, FRA_FWMARK, 0));
    require(nla_put_u32(message, FRA_FWMASK, kLinkMark));
  }
  if (const auto [first, last] = selector.icmp_types; first != 0) {
    const fib_rule_port_range ports{std::uint16_t(first << 8), std::uint16_t(last << 8 | 0xff)};
    require(nla_put_u8(message, FRA_IP_PROTO,
                       selector.family == IpFamily::kV4 ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6}));
    require(nla_put(message, FRA_DPORT_RANGE, sizeof ports, &ports));
  }
  carry_out(request);
}

// The host owes errors, such as "too big", about what it forwards from the device. It routes them before it
// chooses their source.
std::set<Selector> selectors_for(const CaptureSettings& settings, const std::set<IpPrefix>& destinations) {
  std::set<IpFamily> families;
  for (const IpPrefix& prefix : destinations) families.insert(prefix.address.family);
  std::set<Selector> selectors;
  for (const std::string& circuit : settings.circuits) {
    for (const IpFamily family : families) selectors.insert({family, circuit});
  }
  for (const IpAddress& address : settings.host_addresses)
    selectors.insert({.family = address.family, .source = address});
  if (!settings.circuits.empty()) {
    selectors.insert({{.family = IpFamily::kV4, .icmp_types = {3, 3}},
                      {.family = IpFamily::kV4, .icmp_types = {11, 12}},
                      {.family = IpFamily::kV6, .icmp_types = {1, 4}}});
  }
  std::erase_if(selectors, [&](const Selector& selector) { return !families.contains(selector.family); });
  return selectors;
}

// Rules of one priority are tried in the order in which they came. Another router may share the first of a
// pair.
void keep_rules(const std::set<Selector>& wanted, std::uint32_t table) {
  const std::vector<Rule> found = routers_rules();
  for (const Selector& selector : wanted) {
    const auto first = std::ranges::find(found, Rule{selector, RT_TABLE_MAIN});
    const auto own = std::ranges::find(found, Rule{selector, table});
    if (first < own && own != found.end()) continue;
    if (own != found.end()) change_rule(RTM_DELRULE, *own);
    if (first == found.end()) change_rule(RTM_NEWRULE, {selector, RT_TABLE_MAIN});
    change_rule(RTM_NEWRULE, {selector, table});
  }
  for (const Rule& rule : found) {
    if (rule.table != table || wanted.contains(rule.selector)) continue;
    change_rule(RTM_DELRULE, rule);
    const Rule first{rule.selector, RT_TABLE_MAIN};
    if (std::ranges::count(found, rule.selector, &Rule::selector) == 2 &&
        std::ranges::count(found, first) == 1)
      change_rule(RTM_DELRULE, first);
  }
}

void change_route(int type, const IpPrefix& prefix, std::uint32_t table, int device) {
  Request request(type, NLM_F_ACK | (type == RTM_NEWROUTE ? NLM_F_CREATE | NLM_F_REPLACE : 0),
                  rtmsg{.rtm_family = number_of(prefix.address.family),
                        .rtm_dst_len = prefix.length,
                        .rtm_protocol = kCaptureProtocol,
                        .rtm_scope = RT_SCOPE_LINK,
                        .rtm_type = RTN_UNICAST});
  request.put(RTA_DST, prefix.address);
  require(nla_put_u32(request.message(), RTA_TABLE, table));
  require(nla_put_u32(request.message(), RTA_OIF, device));
  carry_out(request);
}

// Routes that anyone else has put in the table are left alone.
void keep_routes(std::set<IpPrefix> wanted, std::uint32_t table, int device) {
  std::vector<IpPrefix> stale;
  Request request(RTM_GETROUTE, NLM_F_DUMP, rtmsg{});
  require(nla_put_u32(request.message(), RTA_TABLE, table));
  request.run([&](const nlmsghdr& message) {
    const auto& header = header_of<rtmsg>(message);
    const std::optional<IpFamily> family = family_of(header.rtm_family);
    const Attributes attributes(message, sizeof header);
    if (!family || header.rtm_protocol != kCaptureProtocol || attributes.word(RTA_TABLE) != table ||
        int(attributes.word(RTA_OIF)) != device) {
      return;
    }
    const IpPrefix prefix{attributes.address(RTA_DST, *family), header.rtm_dst_len};
    if (wanted.erase(prefix) == 0) stale.push_back(prefix);
  });
  for (const IpPrefix& prefix : wanted) change_route(RTM_NEWROUTE, prefix, table, device);
  for (const IpPrefix& prefix : stale) change_route(RTM_DELROUTE, prefix, table, device);
}

std::set<IpPrefix> destinations_for(const CaptureSettings& settings, bool has_ipv6) {
  if (settings.circuits.empty() && settings.host_addresses.empty()) return {};
  std::set<IpPrefix> prefixes(settings.destinations.begin(), settings.destinations.end());
  if (prefixes.empty()) prefixes = {IpPrefix{{IpFamily::kV4}}, IpPrefix{{IpFamily::kV6}}};
  std::erase_if(prefixes,
                [&](const IpPrefix& prefix) { return prefix.address.family == IpFamily::kV6 && !has_ipv6; });
  return prefixes;
}

}  // namespace

Capture::Capture(RouterId router, CaptureSettings settings, KernelSettings tables)
    : table_(capture_table_of(router)), settings_(std::move(settings)), tables_(tables), has_work_(true) {}

void Capture::remove_stray_routes(int device) const {
  remove_routers_routes(0, [&](std::uint32_t table, const KernelRoute& route) {
    return route.next_hops.front().interface == device && table != table_ && table != tables_.install_table;
  });
}

void Capture::keep(int device) {
  if (!has_work_) return;
  const std::optional<KernelInterface> interface = kernel_interface(device);
  if (!interface || !interface->is_tun) return;  // It is in another namespace.
  CaptureSettings wanted = settings_;
  if (wanted.device_addresses)
    std::ranges::copy_if(kernel_addresses(device), std::back_inserter(wanted.host_addresses), is_routable);
  const std::set<IpPrefix> destinations = destinations_for(wanted, interface->has_ipv6);
  keep_routes(destinations, table_, device);
  keep_rules(selectors_for(wanted, destinations), table_);
  has_work_ = settings_.is_on();  // Network managers remove rules that are not theirs.
}

}  // namespace plantain
