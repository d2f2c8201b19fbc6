#include "runtime/fib/capture.hpp"

#include <linux/fib_rules.h>
#include <net/if.h>

#include <map>
#include <set>

#include "runtime/fib/route_writer.hpp"
#include "runtime/netlink/interface_settings.hpp"
#include "runtime/netlink/netlink.hpp"
#include "runtime/netlink/netlink_request.hpp"
#include "runtime/netlink/reverse_path.hpp"
#include "runtime/tun/tap_frame.hpp"

namespace plantain {
namespace {

using namespace netlink;

// The last before the main table's, so that every rule of the operator's comes first.
constexpr std::uint32_t kPriority = 32'765;
// The first after it.
constexpr std::uint32_t kLastPriority = 32'767;
constexpr const char* kFromTheHost = "lo";

struct Selector {
  // Those that take any packet come last.
  enum class Turn : std::uint8_t { kNamed, kTheRest, kAfterMain };

  IpFamily family{};
  Turn turn{};
  std::string interface = kFromTheHost;
  std::optional<IpAddress> source;
  // The first and last, or none. For the host's own ICMP, Linux matches a rule's ports against type and code.
  std::array<std::uint8_t, 2> icmp_types{};
  bool is_unmarked = false;  // As to kLinkMark.

  auto operator<=>(const Selector&) const = default;
};

struct Lookup {
  std::uint32_t table = 0;          // 0: the packet passes over the main table's own rule.
  std::uint32_t shortest = 0;       // Shorter prefixes do not count.
  std::uint32_t skipped_group = 0;  // Routes by its interfaces do not count.

  bool operator==(const Lookup&) const = default;
};

constexpr Lookup kHostsOwnNetworks{kMainTable, 1};

// Rules of one priority are tried in the order in which they came.
using Rules = std::map<Selector, std::vector<Lookup>>;

void carry_out(Request& request) {
  if (const int result = request.try_to_run([](const nlmsghdr& /*message*/) {}); result < 0)
    throw std::runtime_error(std::string("cannot set up [capture]: ") + nl_geterror(result));
}

struct FoundRules {
  Rules rules;
  // A later rule of their priority was meant to come first: one of the operator's, such as that for the table
  // `local` on a host with VRFs, or one that names its packets.
  std::set<Selector> overtaken;
};

FoundRules routers_rules() {
  FoundRules found;
  const bool is_whole = Request(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{}).run([&](const nlmsghdr& message) {
    const std::optional<IpFamily> family = family_of(header_of<fib_rule_hdr>(message).family);
    const Attributes attributes(message, sizeof(fib_rule_hdr));
    const std::uint32_t priority = attributes.word(FRA_PRIORITY);
    if (!family || (priority != kPriority && priority != kLastPriority)) return;
    if (attributes.byte(FRA_PROTOCOL) != kCaptureProtocol) {
      for (const auto& [selector, lookups] : found.rules) {
        if (priority == kPriority && selector.family == *family) found.overtaken.insert(selector);
      }
      return;
    }
    Selector selector{*family, Selector::Turn::kNamed, attributes.text(FRA_IIFNAME)};
    if (selector.interface.empty()) {
      selector.turn = priority == kPriority ? Selector::Turn::kTheRest : Selector::Turn::kAfterMain;
    } else if (const Selector rest{*family, Selector::Turn::kTheRest, ""}; found.rules.contains(rest)) {
      found.overtaken.insert(rest);
    }
    if (attributes[FRA_SRC] != nullptr) selector.source = attributes.address(FRA_SRC, *family);
    selector.is_unmarked = attributes.word(FRA_FWMASK) == kLinkMark;
    if (const ByteView bytes = attributes.bytes(FRA_DPORT_RANGE);
        bytes.size() >= sizeof(fib_rule_port_range)) {
      const auto ports = load<fib_rule_port_range>(bytes.data());
      selector.icmp_types = {std::uint8_t(ports.start >> 8), std::uint8_t(ports.end >> 8)};
    }
    const std::uint32_t shortest =
        attributes[FRA_SUPPRESS_PREFIXLEN] != nullptr ? attributes.word(FRA_SUPPRESS_PREFIXLEN) + 1 : 0;
    found.rules[selector].push_back(
        {attributes.word(FRA_TABLE), shortest, attributes.word(FRA_SUPPRESS_IFGROUP)});
  });
  if (!is_whole) throw std::runtime_error("the host's rules changed while they were read");
  return found;
}

void change_rule(int type, const Selector& selector, const Lookup& lookup) {
  Request request(type, NLM_F_ACK | (type == RTM_NEWRULE ? NLM_F_CREATE : 0),
                  fib_rule_hdr{.family = number_of(selector.family),
                               .src_len = std::uint8_t(selector.source ? selector.source->bits() : 0),
                               .action = std::uint8_t(lookup.table != 0 ? FR_ACT_TO_TBL : FR_ACT_GOTO)});
  nl_msg* const message = request.message();
  require(nla_put_u32(message, FRA_PRIORITY,
                      selector.turn == Selector::Turn::kAfterMain ? kLastPriority : kPriority));
  require(nla_put_u8(message, FRA_PROTOCOL, kCaptureProtocol));
  require(nla_put_u32(message, FRA_TABLE, lookup.table));
  if (lookup.table == 0) require(nla_put_u32(message, FRA_GOTO, kLastPriority));
  if (!selector.interface.empty()) require(nla_put_string(message, FRA_IIFNAME, selector.interface.c_str()));
  if (lookup.skipped_group != 0) require(nla_put_u32(message, FRA_SUPPRESS_IFGROUP, lookup.skipped_group));
  if (lookup.shortest != 0) require(nla_put_u32(message, FRA_SUPPRESS_PREFIXLEN, lookup.shortest - 1));
  if (selector.source) request.put(FRA_SRC, *selector.source);
  if (selector.is_unmarked) {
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
std::set<Selector> selectors_for(const CaptureSettings& settings, const std::set<IpPrefix>& destinations,
                                 bool is_border) {
  std::set<IpFamily> families;
  for (const IpPrefix& prefix : destinations) families.insert(prefix.address.family);
  std::set<Selector> selectors;
  for (const std::string& circuit : settings.circuits) {
    for (const IpFamily family : families) selectors.insert({.family = family, .interface = circuit});
  }
  for (const IpAddress& address : settings.host_addresses)
    selectors.insert({.family = address.family, .source = address});
  if (!settings.circuits.empty() || is_border) {
    selectors.insert({{.family = IpFamily::kV4, .icmp_types = {3, 3}},
                      {.family = IpFamily::kV4, .icmp_types = {11, 12}},
                      {.family = IpFamily::kV6, .icmp_types = {1, 4}}});
  }
  std::erase_if(selectors, [&](const Selector& selector) { return !families.contains(selector.family); });
  return selectors;
}

// The main table's routes that do not lead into the device. The copies of SharedRoutes stand in for routes of
// their own length, so that no longer one has to be copied too.
std::vector<Lookup> own_exits_of(RouterId router, IpFamily family) {
  const std::uint32_t copies = inward_bypass_of(router);
  std::set<std::uint32_t, std::greater<>> lengths;
  for (const FoundRoute& copy : routers_routes(
           copies, [family](const FoundRoute& found) { return found.prefix.address.family == family; }))
    lengths.insert(copy.prefix.length);
  std::vector<Lookup> lookups;
  for (const std::uint32_t length : lengths)
    lookups.insert(lookups.end(), {{kMainTable, length + 1, capture_table_of(router)}, {copies, length}});
  lookups.push_back({kMainTable, 0, capture_table_of(router)});
  return lookups;
}

// What has left the device takes the host's own exits, or else those that the router advertises. A reverse
// path filter checks a circuit's sources by these same rules, and asymmetric traffic passes only if they find
// its source. Then rule P3 is left to stop what has no exit here.
void add_borders_rules(IpFamily family, const KernelInterface& device, RouterId router,
                       std::optional<std::uint32_t> advertise_table, Rules& rules) {
  std::vector<Lookup> own_exits = own_exits_of(router, family);
  std::vector<Lookup> from_device = own_exits;
  if (advertise_table) from_device.push_back({*advertise_table});
  if (family == IpFamily::kV4 && has_reverse_path_filter()) from_device.push_back({kMainTable});
  if (from_device != own_exits) rules[{.family = family, .interface = device.name}] = std::move(from_device);
  own_exits.emplace_back();
  rules[{family, Selector::Turn::kTheRest, ""}] = std::move(own_exits);
  rules[{family, Selector::Turn::kAfterMain, ""}] = {{RT_TABLE_DEFAULT}};
}

bool holds_in_order(const std::vector<Lookup>& found, const std::vector<Lookup>& wanted) {
  auto next = wanted.begin();
  for (const Lookup& lookup : found) {
    if (next != wanted.end() && *next == lookup) ++next;
  }
  return next == wanted.end();
}

// The last goes first, so those that are left decide as before, or leave a packet to the rules that follow.
void remove_rules(const Selector& selector, std::vector<Lookup> lookups) {
  while (!lookups.empty()) {
    const Lookup last = lookups.back();
    change_rule(RTM_DELRULE, selector, last);
    // Linux has removed the first that matches.
    lookups.erase(std::ranges::find_if(lookups, [&](const Lookup& each) {
      return each.table == last.table && (last.shortest == 0 || each.shortest == last.shortest) &&
             (last.skipped_group == 0 || each.skipped_group == last.skipped_group);
    }));
  }
}

// kNone if it is no router's.
RouterId router_of(const Lookup& lookup) {
  const auto router = static_cast<RouterId>(lookup.table % kFirstRoutersTable);
  return is_table_of(router, lookup.table) ? router : RouterId::kNone;
}

// Its routes are by a device that a program has open. Those of this router's earlier ids have been removed.
bool is_running(RouterId router) {
  return std::ranges::any_of(std::array{IpFamily::kV4, IpFamily::kV6}, [router](IpFamily family) {
    const auto batch =
        RouteDump(capture_table_of(router), family, RouteDump::kLongestBatch, kCaptureProtocol, RTN_UNICAST)
            .next();
    if (batch.entries.empty() || batch.entries.front().routes.front().next_hops.empty()) return false;
    const auto device = kernel_interface(batch.entries.front().routes.front().next_hops.front().interface);
    return device && device->has_carrier;
  });
}

// Another router on the host may have the same selector, and then shares all but their own tables. The
// later one's bypass cannot go before the main table, so it is left out.
// Returns whether it has added any.
bool keep_lookups(const Selector& selector, std::vector<Lookup> found, std::vector<Lookup> wanted,
                  bool is_overtaken, RouterId router, const std::function<bool(RouterId)>& is_respected) {
  const auto is_own = [router](const Lookup& lookup) { return is_table_of(router, lookup.table); };
  const auto is_anothers = [&](const Lookup& lookup) {
    return !is_own(lookup) && router_of(lookup) != RouterId::kNone;
  };
  const bool is_shared = std::ranges::any_of(
      found, [&](const Lookup& lookup) { return is_anothers(lookup) && is_respected(router_of(lookup)); });
  if (is_shared && !is_own(found.front())) std::erase(wanted, Lookup{inward_bypass_of(router)});
  if (wanted.empty() ? std::ranges::none_of(found, is_own) && std::ranges::any_of(found, is_anothers)
      : is_shared    ? holds_in_order(found, wanted)
                     : found == wanted && !is_overtaken)
    return false;
  for (const Lookup& lookup : wanted) {
    if (!is_shared || is_own(lookup) || std::ranges::count(found, lookup) == 0)
      change_rule(RTM_NEWRULE, selector, lookup);
  }
  if (is_shared) std::erase_if(found, std::not_fn(is_own));
  remove_rules(selector, std::move(found));
  return !wanted.empty();
}

// With `takes_over`, the rules of a router that is not running give way where this one wants their selector.
void keep_rules(Rules wanted, RouterId router, bool takes_over) {
  std::map<RouterId, bool> running;
  const auto is_respected = [&](RouterId other) {
    if (!running.contains(other)) running[other] = !takes_over || is_running(other);
    return running[other];
  };
  auto [found, overtaken] = routers_rules();
  for (const auto& [selector, lookups] : found) wanted.try_emplace(selector);
  for (const auto& [selector, lookups] : wanted) {
    if (keep_lookups(selector, found[selector], lookups, overtaken.contains(selector), router, is_respected))
      overtaken.insert({selector.family, Selector::Turn::kTheRest, ""});
  }
}

// A change of the address or of the flag makes Linux forget the gateways, so neither is set needlessly.
void prepare_tap(const KernelInterface& device, std::uint32_t group) {
  constexpr EthernetAddress kAddress = ethernet_address_naming(RouterId::kNone);
  const bool has_address = std::ranges::equal(device.hardware_address, kAddress);
  if (has_address && device.group == group && !device.uses_arp) return;
  Request request(RTM_SETLINK, NLM_F_ACK,
                  ifinfomsg{.ifi_index = device.index, .ifi_flags = IFF_NOARP, .ifi_change = IFF_NOARP});
  require(nla_put_u32(request.message(), IFLA_GROUP, group));
  if (!has_address) require(nla_put(request.message(), IFLA_ADDRESS, kAddress.size(), kAddress.data()));
  carry_out(request);
}

void put_route(const IpPrefix& prefix, std::uint32_t table, const KernelInterface& device) {
  Request request(RTM_NEWROUTE, NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE,
                  rtmsg{.rtm_family = number_of(prefix.address.family),
                        .rtm_dst_len = prefix.length,
                        .rtm_protocol = kCaptureProtocol,
                        .rtm_scope = std::uint8_t(device.is_tap ? RT_SCOPE_UNIVERSE : RT_SCOPE_LINK),
                        .rtm_type = RTN_UNICAST,
                        .rtm_flags = device.is_tap ? RTNH_F_ONLINK : 0U});
  // Without one, Linux would keep a neighbour entry for every destination.
  if (device.is_tap) request.put(RTA_GATEWAY, gateway_naming(RouterId::kNone, prefix.address.family));
  request.put(RTA_DST, prefix.address);
  require(nla_put_u32(request.message(), RTA_TABLE, table));
  require(nla_put_u32(request.message(), RTA_OIF, device.index));
  carry_out(request);
}

// Routes that anyone else has put in the table are left alone.
void keep_routes(std::set<IpPrefix> wanted, std::uint32_t table, const KernelInterface& device) {
  const std::vector<FoundRoute> stale = routers_routes(
      table,
      [&](const FoundRoute& found) {
        return found.route.interface == device.index && wanted.erase(found.prefix) == 0;
      },
      RTN_UNICAST);
  for (const IpPrefix& prefix : wanted) put_route(prefix, table, device);
  remove_routes(stale);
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

Capture::Capture(RouterId router, CaptureSettings settings, KernelSettings tables,
                 std::optional<std::uint32_t> advertise_table)
    : router_(router),
      settings_(std::move(settings)),
      tables_(tables),
      advertise_table_(advertise_table),
      has_work_(true) {}

void Capture::end() const {
  if (is_beside_igp()) keep_rules({}, router_, false);
}

void Capture::remove_stray_routes(int device) const {
  remove_routes(routers_routes(0, [&](const FoundRoute& found) {
    const bool is_by_device = found.route.interface == device;
    if (found.table == inward_bypass_of(router_))
      return tables_.is_border() && (is_by_device || found.route.is_throw);
    if (found.table == capture_table_of(router_))
      return found.route.is_throw ? tables_.install_table.has_value() : !is_by_device;
    if (found.table == next_hop_table_of(router_) && tables_.is_border()) return false;
    return found.table != tables_.install_table &&
           (is_by_device || found.route == WrittenRoute{kFenceMetric});
  }));
}

// Linux ties a rule to an alternative name only as the rule is added, and never to the interface's next life.
// A packet that arrives on the port of a bridge or bond, or in a VRF, is routed as its master's.
void Capture::look_at_circuits(std::vector<std::string>& circuits) {
  if (circuits.empty()) return;
  const std::map<std::string, NamedInterface> interfaces = interfaces_by_name();
  for (std::string& circuit : circuits) {
    const auto found = interfaces.find(circuit);
    if (found == interfaces.end()) {
      warnings_.insert("the circuit " + circuit + " does not exist, so nothing is captured on it yet");
      continue;
    }
    if (found->second.has_master)
      warnings_.insert("the circuit " + circuit +
                       " is in a bridge, bond or VRF, which routes its packets; capture that instead");
    circuit = found->second.own_name;
  }
}

void Capture::keep(int device) {
  if (!has_work_) return;
  const std::optional<KernelInterface> interface = kernel_interface(device);
  if (!interface || !interface->is_tun) return;  // It is in another namespace.
  const bool is_border = tables_.is_border();
  const std::uint32_t own_table = capture_table_of(router_);
  warnings_.clear();
  if (is_border) {
    prepare_tap(*interface, own_table);
    const LinkdownSettings linkdown = kernel_linkdown_settings();
    if (linkdown.passes_over(IpFamily::kV4, device) || linkdown.passes_over(IpFamily::kV6, device))
      warnings_.insert("turn ignore_routes_with_linkdown off for `all` and for " + interface->name +
                       ", or packets take shorter routes while the router is away");
  }
  CaptureSettings wanted = settings_;
  look_at_circuits(wanted.circuits);
  if (wanted.device_addresses)
    std::ranges::copy_if(kernel_addresses(device), std::back_inserter(wanted.host_addresses), is_routable);
  const std::set<IpPrefix> destinations = destinations_for(wanted, interface->has_ipv6);
  if (!is_beside_igp()) keep_routes(destinations, own_table, *interface);
  Rules rules;
  for (Selector selector : selectors_for(wanted, destinations, is_border)) {
    selector.is_unmarked = is_beside_igp() || selector.source;
    rules[selector] = is_border
                          ? std::vector<Lookup>{{kMainTable}, {own_table}}
                          : std::vector<Lookup>{{inward_bypass_of(router_)}, kHostsOwnNetworks, {own_table}};
  }
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    if (is_border && (family == IpFamily::kV4 || interface->has_ipv6))
      add_borders_rules(family, *interface, router_, advertise_table_, rules);
  }
  // The router may leave the host's own packet to the host's own exit, so the host must take that back.
  const bool takes_own_back = is_border || (!is_beside_igp() && !wanted.circuits.empty());
  const bool needs_guard = accept_own_sources(*interface, takes_own_back);
  own_sources_ = {takes_own_back ? hosts_addresses() : std::vector<IpPrefix>{}, needs_guard};
  keep_rules(std::move(rules), router_, is_first_look_);
  is_first_look_ = false;
  // Network managers remove rules that are not theirs.
  has_work_ = settings_.is_on();
}

}  // namespace plantain
