#include "runtime/fib/capture.hpp"

#include <linux/fib_rules.h>

#include <map>
#include <set>

#include "runtime/fib/route_writer.hpp"
#include "runtime/netlink/interface_settings.hpp"
#include "runtime/netlink/netlink.hpp"
#include "runtime/netlink/netlink_request.hpp"
#include "runtime/netlink/reverse_path.hpp"

namespace plantain {
namespace {

using namespace netlink;

// The last before the main table's, so that every rule of the operator's comes first.
constexpr std::uint32_t kPriority = 32'765;
// RouteLookup's rules take no traffic, and no rule of the operator's may hide a table from them.
constexpr std::uint32_t kLookupPriority = 1;
constexpr const char* kFromTheHost = "lo";

// As to kLinkMark.
enum class Marks : std::uint8_t { kAny, kUnmarked, kMarked };

struct Selector {
  IpFamily family{};
  std::string interface = kFromTheHost;
  std::optional<IpAddress> source;
  // The first and last, or none. For the host's own ICMP, Linux matches a rule's ports against type and code.
  std::array<std::uint8_t, 2> icmp_types{};
  Marks marks{};

  std::uint32_t priority() const {
    return icmp_types[0] == lookup_icmp_type(family) ? kLookupPriority : kPriority;
  }
  auto operator<=>(const Selector&) const = default;
};

struct Lookup {
  std::uint32_t table = 0;          // 0: the packet is refused as unreachable.
  std::uint32_t shortest = 0;       // Shorter prefixes do not count.
  std::uint32_t skipped_group = 0;  // Routes by its interfaces do not count.

  bool operator==(const Lookup&) const = default;
};

// Every prefix counts, as with 0. But a request to remove a rule takes 0 to mean any length, and would hit an
// earlier rule for the same table. `ip rule` shows it as suppress_prefixlength -2.
constexpr std::uint32_t kAnyLengthAgain = UINT32_MAX;
constexpr Lookup kHostsOwnNetworks{kMainTable, 1};

// Rules of one priority are tried in the order in which they came.
using Rules = std::map<Selector, std::vector<Lookup>>;

void carry_out(Request& request) {
  if (const int result = request.try_to_run([](const nlmsghdr& /*message*/) {}); result < 0)
    throw std::runtime_error(std::string("cannot set up [capture]: ") + nl_geterror(result));
}

Rules routers_rules() {
  Rules rules;
  const bool is_whole = Request(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{}).run([&](const nlmsghdr& message) {
    const std::optional<IpFamily> family = family_of(header_of<fib_rule_hdr>(message).family);
    const Attributes attributes(message, sizeof(fib_rule_hdr));
    if (!family || attributes.byte(FRA_PROTOCOL) != kCaptureProtocol) return;
    Selector selector{*family, attributes.text(FRA_IIFNAME)};
    if (attributes[FRA_SRC] != nullptr) selector.source = attributes.address(FRA_SRC, *family);
    if (attributes.word(FRA_FWMASK) == kLinkMark)
      selector.marks = attributes.word(FRA_FWMARK) != 0 ? Marks::kMarked : Marks::kUnmarked;
    if (const ByteView bytes = attributes.bytes(FRA_DPORT_RANGE);
        bytes.size() >= sizeof(fib_rule_port_range)) {
      const auto ports = load<fib_rule_port_range>(bytes.data());
      selector.icmp_types = {std::uint8_t(ports.start >> 8), std::uint8_t(ports.end >> 8)};
    }
    if (attributes.word(FRA_PRIORITY) != selector.priority()) return;
    const std::uint32_t shortest =
        attributes[FRA_SUPPRESS_PREFIXLEN] != nullptr ? attributes.word(FRA_SUPPRESS_PREFIXLEN) + 1 : 0;
    rules[selector].push_back({attributes.word(FRA_TABLE), shortest, attributes.word(FRA_SUPPRESS_IFGROUP)});
  });
  if (!is_whole) throw std::runtime_error("the host's rules changed while they were read");
  return rules;
}

void change_rule(int type, const Selector& selector, const Lookup& lookup) {
  Request request(
      type, NLM_F_ACK | (type == RTM_NEWRULE ? NLM_F_CREATE : 0),
      fib_rule_hdr{.family = number_of(selector.family),
                   .src_len = std::uint8_t(selector.source ? selector.source->bits() : 0),
                   .action = std::uint8_t(lookup.table != 0 ? FR_ACT_TO_TBL : FR_ACT_UNREACHABLE)});
  nl_msg* const message = request.message();
  require(nla_put_u32(message, FRA_PRIORITY, selector.priority()));
  require(nla_put_u8(message, FRA_PROTOCOL, kCaptureProtocol));
  require(nla_put_u32(message, FRA_TABLE, lookup.table));
  require(nla_put_string(message, FRA_IIFNAME, selector.interface.c_str()));
  if (lookup.skipped_group != 0) require(nla_put_u32(message, FRA_SUPPRESS_IFGROUP, lookup.skipped_group));
  if (lookup.shortest != 0) require(nla_put_u32(message, FRA_SUPPRESS_PREFIXLEN, lookup.shortest - 1));
  if (selector.source) request.put(FRA_SRC, *selector.source);
  if (selector.marks != Marks::kAny) {
    require(nla_put_u32(message, FRA_FWMARK, selector.marks == Marks::kMarked ? kLinkMark : 0));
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

// BGP's default route must not take the backbone's packets. So without install_table, which says which those
// are, the router itself sorts them. BGP's routes that may lie inside the fence's prefixes come before it, so
// that a host whose router has ended still serves its own circuits.
std::vector<Lookup> lookups_into_device(RouterId router, const KernelSettings& tables,
                                        std::uint32_t shortest_fenced) {
  const Lookup device{capture_table_of(router)};
  const Lookup bypass{inward_bypass_of(router)};
  if (!tables.follow_table) return {bypass, kHostsOwnNetworks, device};
  const Lookup followed{*tables.follow_table};
  if (!tables.install_table) return {bypass, kHostsOwnNetworks, device, followed};
  const Lookup installed{*tables.install_table};
  std::vector<Lookup> lookups{bypass,
                              kHostsOwnNetworks,
                              installed,
                              {held_table_of(router)},
                              {followed.table, shortest_fenced},
                              {fence_table_of(router)},
                              followed,
                              device};
  if (installed.table == kMainTable) std::erase(lookups, installed);
  return lookups;
}

// A reverse path filter checks a circuit's sources by these same rules, and asymmetric traffic passes only if
// they find its source. Then rule P3 is left to stop what has no exit here.
std::vector<Lookup> lookups_from_device(RouterId router, std::uint32_t followed, bool has_filter) {
  const std::uint32_t group = capture_table_of(router);
  return {{outward_bypass_of(router)}, {kMainTable, 1, group},         {hidden_main_table_of(router), 1},
          {own_hops_table_of(router)}, {followed, 0, group},           {own_exits_table_of(router)},
          {kMainTable, 0, group},      {hidden_main_table_of(router)}, {has_filter ? followed : 0}};
}

// A neighbour that roams may be at any address, so no route can be left out of the main table for it.
std::vector<Lookup> lookups_for_links(RouterId router) {
  return {{kMainTable, 0, capture_table_of(router)}, {hidden_main_table_of(router)}};
}

bool holds_in_order(const std::vector<Lookup>& found, const std::vector<Lookup>& wanted) {
  auto next = wanted.begin();
  for (const Lookup& lookup : found) {
    if (next != wanted.end() && *next == lookup) ++next;
  }
  return next == wanted.end();
}

std::vector<Lookup> with_repeats_marked(std::vector<Lookup> lookups) {
  std::set<std::uint32_t> tables;
  for (Lookup& lookup : lookups) {
    if (!tables.insert(lookup.table).second && lookup.shortest == 0) lookup.shortest = kAnyLengthAgain;
  }
  return lookups;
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
        RouteDump(capture_table_of(router), family, RouteDump::kLongestBatch, kCaptureProtocol).next();
    if (batch.entries.empty() || batch.entries.front().routes.front().next_hops.empty()) return false;
    const auto device = kernel_interface(batch.entries.front().routes.front().next_hops.front().interface);
    return device && device->has_carrier;
  });
}

// Another router on the host may have the same selector, and then shares all but their own tables. The
// later one's bypass cannot go before the main table, so it is left out.
void keep_lookups(const Selector& selector, std::vector<Lookup> found, std::vector<Lookup> wanted,
                  RouterId router, const std::function<bool(RouterId)>& is_respected) {
  const auto is_own = [router](const Lookup& lookup) { return is_table_of(router, lookup.table); };
  const bool is_shared = std::ranges::any_of(found, [&](const Lookup& lookup) {
    return !is_own(lookup) && router_of(lookup) != RouterId::kNone && is_respected(router_of(lookup));
  });
  if (is_shared && !is_own(found.front())) std::erase(wanted, Lookup{inward_bypass_of(router)});
  if (wanted.empty() ? std::ranges::none_of(found, is_own)
                     : found == wanted || (is_shared && holds_in_order(found, wanted)))
    return;
  for (const Lookup& lookup : wanted) {
    if (!is_shared || is_own(lookup) || std::ranges::count(found, lookup) == 0)
      change_rule(RTM_NEWRULE, selector, lookup);
  }
  if (is_shared) std::erase_if(found, std::not_fn(is_own));
  remove_rules(selector, std::move(found));
}

// With `takes_over`, the rules of a router that is not running give way where this one wants their selector.
void keep_rules(Rules wanted, RouterId router, bool takes_over) {
  std::map<RouterId, bool> running;
  const auto is_respected = [&](RouterId other) {
    if (!running.contains(other)) running[other] = !takes_over || is_running(other);
    return running[other];
  };
  Rules found = routers_rules();
  for (const auto& [selector, lookups] : found) wanted.try_emplace(selector);
  for (const auto& [selector, lookups] : wanted)
    keep_lookups(selector, found[selector], with_repeats_marked(lookups), router, is_respected);
}

void set_group(int device, std::uint32_t group) {
  Request request(RTM_SETLINK, NLM_F_ACK, ifinfomsg{.ifi_index = device});
  require(nla_put_u32(request.message(), IFLA_GROUP, group));
  carry_out(request);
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

bool has_fence(const KernelSettings& tables) { return tables.install_table && tables.follow_table; }

// Linux ties a rule to an alternative name only as the rule is added, and never to the interface's next life.
void use_own_names(std::vector<std::string>& circuits) {
  if (circuits.empty()) return;
  const std::map<std::string, std::string> names = names_by_altname();
  for (std::string& circuit : circuits) {
    if (const auto found = names.find(circuit); found != names.end()) circuit = found->second;
  }
}

}  // namespace

Capture::Capture(RouterId router, CaptureSettings settings, KernelSettings tables)
    : router_(router), settings_(std::move(settings)), tables_(tables), has_work_(true) {
  if (!has_fence(tables)) return;
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6})
    lengths_.try_emplace(family, fence_table_of(router), family);
}

void Capture::end() const {
  if (is_beside_igp()) keep_rules({}, router_, false);
}

void Capture::remove_stray_routes(int device) const {
  std::set<int> earlier_devices;
  remove_routers_routes(capture_table_of(router_), [&](std::uint32_t /*table*/, const KernelRoute& route) {
    const int interface = route.next_hops.front().interface;
    if (interface != device) earlier_devices.insert(interface);
    return interface != device;
  });
  remove_routers_routes(0, [&](std::uint32_t table, const KernelRoute& route) {
    if (table == own_exits_table_of(router_) || table == own_hops_table_of(router_))
      return !tables_.follow_table;
    if (table == fence_table_of(router_)) return !has_fence(tables_);
    if (earlier_devices.contains(route.next_hops.front().interface))
      return table == tables_.install_table || table == held_table_of(router_);
    return route.next_hops.front().interface == device && !is_table_of(router_, table) &&
           table != tables_.install_table;
  });
}

void Capture::keep(int device) {
  if (!has_work_) return;
  const std::optional<KernelInterface> interface = kernel_interface(device);
  if (!interface || !interface->is_tun) return;  // It is in another namespace.
  CaptureSettings wanted = settings_;
  use_own_names(wanted.circuits);
  if (wanted.device_addresses)
    std::ranges::copy_if(kernel_addresses(device), std::back_inserter(wanted.host_addresses), is_routable);
  const std::set<IpPrefix> destinations = destinations_for(wanted, interface->has_ipv6);
  if (!is_beside_igp()) keep_routes(destinations, capture_table_of(router_), device);
  std::map<IpFamily, TableLengths::Lengths> lengths;
  for (auto& [family, table] : lengths_) lengths[family] = table.read_on();
  Rules rules;
  for (Selector selector : selectors_for(wanted, destinations)) {
    if (is_beside_igp() || selector.source) selector.marks = Marks::kUnmarked;
    const TableLengths::Lengths& found = lengths[selector.family];
    const unsigned shortest = found.empty() ? IpAddress{selector.family}.bits() : *found.begin();
    rules[selector] = lookups_into_device(router_, tables_, shortest);
  }
  // The router may choose this host's own exit for what the host sends, so the host must take that back.
  has_lifted_source_check_ = accept_own_sources(*interface, tables_.follow_table.has_value());
  const bool spares_links = tables_.install_table == kMainTable && settings_.is_on();
  if ((spares_links || tables_.follow_table) && interface->group != capture_table_of(router_))
    set_group(device, capture_table_of(router_));
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    if (spares_links && (family == IpFamily::kV4 || interface->has_ipv6))
      rules[{.family = family, .marks = Marks::kMarked}] = lookups_for_links(router_);
  }
  if (const auto followed = tables_.follow_table) {
    rules[{IpFamily::kV4, interface->name}] =
        lookups_from_device(router_, *followed, has_reverse_path_filter());
    if (interface->has_ipv6)
      rules[{IpFamily::kV6, interface->name}] = lookups_from_device(router_, *followed, false);
    // For RouteLookup. An answer from the second table shows that the first has no route.
    for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
      const std::uint8_t type = lookup_icmp_type(family);
      if (family == IpFamily::kV4 || interface->has_ipv6)
        rules[{.family = family, .icmp_types = {type, type}}] = {{*followed}, {capture_table_of(router_)}};
    }
  }
  keep_rules(std::move(rules), router_, is_first_look_);
  is_first_look_ = false;
  // Network managers remove rules that are not theirs.
  has_work_ = settings_.is_on() || tables_.follow_table;
}

}  // namespace plantain
