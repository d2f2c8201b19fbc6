#include "runtime/fib/table_copy.hpp"

#include <algorithm>
#include <utility>

#include "common/base/thread_priority.hpp"

namespace plantain {
namespace {

// Whatever has been missed is mended by a check. The factors bound the share of a core that checks take.
constexpr Duration kRereadInterval = 60s;
constexpr int kRereadRestFactor = 50;
constexpr int kEarlyCheckRestFactor = 20;
// Lifetimes change without notice, so they are checked more often, and still more as one nears its end.
constexpr Duration kLifetimeCheckInterval = 1s;
constexpr Duration kLastCheckInterval = 250ms;
// Lets a check find a renewal that came at the last moment.
constexpr Duration kExpiryGrace = 2 * kLastCheckInterval;
// No notice tells that IPv6 was turned off, unless an address goes with it.
constexpr Duration kIpv6PollInterval = 100ms;
constexpr Duration kIpv6PollShare = 2ms;  // For each interface, so that thousands take little of a core.
constexpr Duration kCarrierPollInterval = 20ms;
// A bridge may have hundreds of ports whose carriers must be asked about.
constexpr int kCarrierRestFactor = 20;
// IPv4 has about five times the routes.
constexpr int kIpv6YieldFactor = 5;
// A router is not fully in service until its first reading ends, and the kernel may keep refusing.
constexpr Duration kLongestRefusal = 10s;
// Some tens of milliseconds, so that one circuit's million routes do not hide the failure of the next.
constexpr std::ptrdiff_t kTouchedPerUpdate = 30'000;

const DumpPosition kFirst = DumpPosition::start_of(IpFamily::kV4);
const DumpPosition kLast = DumpPosition::end_of(IpFamily::kV6);

template <typename Condition>
void erase_routes(KernelRoutes& routes, Condition condition) {
  routes.erase(std::remove_if(routes.begin(), routes.end(), condition), routes.end());
}

}  // namespace

void TableCopy::set_own_device(int index) {
  if (index == own_device_) return;
  touch_users_of(std::exchange(own_device_, index));
  touch_users_of(index);
  are_objects_stale_ = true;
}

bool TableCopy::is_reading() const {
  return !touched_.empty() || !has_all_notices_ ||
         std::ranges::any_of(readers_, [this](const TableReader& reader) { return reader.is_due(now_); });
}

bool TableCopy::has_been_read(IpFamily family) const {
  const std::size_t i = family == IpFamily::kV6;
  return were_read_[i] ||
         Instant::clock::now() >= std::max(began_, readers_[i].last_read()) + kLongestRefusal;
}

// A question makes Linux act on a change that it was holding back, and pass it up to a VLAN or a bridge. So
// the lowest interfaces are asked about first.
void TableCopy::poll_carriers() {
  const Instant now = Instant::clock::now();
  if (now < poll_carriers_at_) return;
  const Duration spent = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  std::multimap<int, int> beneath;
  for (const auto& [index, known] : interfaces_) {
    if (known.lower != 0) beneath.emplace(index, known.lower);
    if (known.master != 0) beneath.emplace(known.master, index);
  }
  std::set<int> seen;
  const std::function<void(int)> poll = [&](int index) {
    const auto known = interfaces_.find(index);
    if (known == interfaces_.end() || !known->second.is_up || !seen.insert(index).second) return;
    for (auto [next, end] = beneath.equal_range(index); next != end; ++next) poll(next->second);
    if (known->second.is_reported_promptly) return;
    if (const std::optional<KernelInterface> found = kernel_interface(index))
      set_carrier(known->second, *found);
  };
  for (const auto& [index, known] : interfaces_) {
    if (is_used(index) || interfaces_of_objects_.contains(index)) poll(index);
  }
  poll_carriers_at_ =
      now + std::max(kCarrierPollInterval, kCarrierRestFactor * (cpu_time(CLOCK_THREAD_CPUTIME_ID) - spent));
}

std::vector<DumpPosition> TableCopy::update() {
  if (std::exchange(has_all_notices_, false)) read_routes();
  has_all_notices_ = notices_.read(
      [this](const KernelNotice& notice) { std::visit([this](const auto& one) { note(one); }, notice); });
  if (are_interfaces_stale_ && has_all_notices_) read_interfaces();
  if (are_settings_stale_) read_settings();
  if (are_objects_stale_ && !users_.empty() && users_.begin()->first < 0) read_objects();
  if (has_all_notices_) now_ >= poll_ipv6_at_ ? poll_ipv6() : ask_about_interfaces();
  touch_expired();
  for (std::size_t i = 0; i < readers_.size(); ++i)
    were_read_[i] |=
        has_all_notices_ && std::ssize(touched_) <= kTouchedPerUpdate && !readers_[i].is_due(now_);
  return take_touched();
}

void TableCopy::note(const RouteMessage& notice) {
  if (notice.table != table_) return;
  TableReader& reader = reader_for(notice.prefix.address.family);
  reader.note(notice);
  edit(DumpPosition::of(notice), [&](KernelRoutes& routes) {
    if (is_ambiguous(notice, routes)) reader.doubt();
    apply_notice(notice, routes);
  });
}

void TableCopy::note(const InterfaceNotice& notice) {
  const KernelInterface& now = notice.interface;
  KernelInterface& known = interfaces_[now.index];
  known.index = now.index;
  set_carrier(known, now);
  const KernelInterface before = std::exchange(known, now);
  if (notice.is_gone || (before.is_up && !now.is_up)) lose_interface(now.index, notice.is_gone);
  if (before.has_ipv6 && !now.has_ipv6 && is_used(now.index, IpFamily::kV6))
    reader_for(IpFamily::kV6).suspect();
  if (before.has_ipv6 != now.has_ipv6 && interfaces_needing_ipv6_.contains(now.index)) {
    are_objects_stale_ = true;
    touch_users_of(now.index);
  }
  if (!notice.is_gone) return;
  interfaces_.erase(now.index);
  interfaces_needing_ipv6_.erase(now.index);
  interfaces_of_dead_hops_.erase(now.index);
}

// IPv4 routes go with the address that they prefer. Next hops die with their interface's last, and a new one
// revives them. IPv6 addresses matter only as a sign that IPv6 may have been turned off or on.
void TableCopy::note(const AddressNotice& notice) {
  if (notice.address.family == IpFamily::kV6) {
    if (interfaces_needing_ipv6_.contains(notice.interface)) doubted_interfaces_.insert(notice.interface);
    return;
  }
  TableReader& reader = reader_for(IpFamily::kV4);
  const bool may_kill_hops = !notice.is_secondary && is_used(notice.interface);
  const bool is_preferred = preferred_sources_.contains(load<std::uint32_t>(notice.address.bytes.data()));
  if (notice.is_removed ? may_kill_hops || is_preferred : interfaces_of_dead_hops_.contains(notice.interface))
    return reader.doubt();
  if (reader.is_in_doubt()) reader.suspect();  // It may matter to a route that is on its way.
}

void TableCopy::note(Ipv6Notice notice) {
  TableReader& reader = reader_for(IpFamily::kV6);
  reader.note_change_of(notice.interface);
  if (!interfaces_needing_ipv6_.contains(notice.interface)) return;
  doubted_interfaces_.insert(notice.interface);
  if (is_used(notice.interface, IpFamily::kV6)) reader.doubt();
}

void TableCopy::note(ObjectNotice notice) {
  are_objects_stale_ = true;
  if (notice.is_removed) lose_object(notice.id);
}

void TableCopy::note(LostNotices /*notice*/) {
  are_interfaces_stale_ = are_objects_stale_ = are_settings_stale_ = true;
  for (TableReader& reader : readers_) reader.doubt();
}

// A route outlasts an interface that is shut down if it, or a sibling, has another that is up.
void TableCopy::lose_interface(int index, bool is_gone) {
  ways_changed_(index);
  const auto is_up = [this](const KernelRoute::NextHop& hop) {
    const auto known = interfaces_.find(hop.interface);
    return known == interfaces_.end() || known->second.is_up;
  };
  for (const DumpPosition& position : users_of(index)) {
    reader_for(position.address.family).suspect();
    edit(position, [&](KernelRoutes& routes) {
      const KernelRoutes all = routes;
      erase_routes(routes, [&](const KernelRoute& route) {
        const auto keeps_it = [&](const KernelRoute& other) {
          return (other.is_same_as(route) || other.is_sibling_of(route)) &&
                 std::ranges::any_of(other.next_hops, is_up);
        };
        if (route.object != 0) return false;
        return (is_gone &&
                std::ranges::count(route.next_hops, index, &KernelRoute::NextHop::interface) != 0) ||
               (!route.next_hops.empty() && std::ranges::none_of(all, keeps_it));
      });
    });
  }
  for (TableReader& reader : readers_) reader.note_change_of(index);
}

void TableCopy::set_carrier(KernelInterface& known, const KernelInterface& now) {
  if (known.has_carrier == now.has_carrier && known.is_dormant == now.is_dormant) return;
  known.has_carrier = now.has_carrier;
  known.is_dormant = now.is_dormant;
  ways_changed_(std::nullopt);
  are_objects_stale_ = are_settings_stale_ = true;
  touch_users_of(now.index);
  for (TableReader& reader : readers_) reader.note_change_of(now.index);
  if (!now.has_carrier) {
    if (!interfaces_of_objects_.contains(now.index)) return;
    for (TableReader& reader : readers_) reader.doubt();  // Its objects go, and their routes with them.
    return;
  }
  interfaces_of_dead_hops_.erase(now.index);
  for_each_hop_by(now.index, [&](KernelRoute::NextHop& hop, IpFamily family) {
    // An IPv4 next hop that was listed as dead may have lacked only its carrier.
    if (std::exchange(hop.is_dead, false)) reader_for(family).doubt();
    hop.is_revived = false;
    hop.is_linkdown = family == IpFamily::kV6 && now.is_dormant;
  });
}

void TableCopy::for_each_hop_by(int interface,
                                const std::function<void(KernelRoute::NextHop&, IpFamily)>& visit) {
  for (const DumpPosition& position : users_of(interface)) {
    for (KernelRoute& route : routes_.at(position)) {
      for (KernelRoute::NextHop& hop : route.next_hops) {
        if (hop.interface == interface) visit(hop, position.address.family);
      }
    }
  }
}

void TableCopy::lose_object(std::uint32_t id) {
  objects_.erase(id);
  ways_changed_(-Via{id});
  for (const DumpPosition& position : users_of(-Via{id})) {
    reader_for(position.address.family).doubt();
    edit(position, [&](KernelRoutes& routes) {
      erase_routes(routes, [&](const KernelRoute& route) { return route.object == id; });
    });
  }
}

void TableCopy::read_interfaces() {
  for (const auto& [index, interface] : interfaces_) doubted_interfaces_.insert(index);
  for (const KernelInterface& found : kernel_interfaces()) {
    note(InterfaceNotice{found});
    doubted_interfaces_.erase(found.index);
  }
  are_interfaces_stale_ = false;
}

void TableCopy::ask_about_interfaces() {
  while (!doubted_interfaces_.empty()) {
    const int index = *doubted_interfaces_.begin();
    const std::optional<KernelInterface> found = kernel_interface(index);
    note(InterfaceNotice{found.value_or(KernelInterface{index}), !found});
    doubted_interfaces_.erase(index);
  }
}

void TableCopy::watch_ipv6_of(int interface) {
  if (interfaces_needing_ipv6_.insert(interface).second) doubted_interfaces_.insert(interface);
}

// Not every kernel gives notice of one interface's ignore_routes_with_linkdown for IPv6.
void TableCopy::poll_ipv6() {
  are_settings_stale_ |= std::ranges::any_of(interfaces_, [this](const auto& each) {
    return each.second.is_up && !each.second.is_running() && is_used(each.first);
  });
  doubted_interfaces_.insert(interfaces_needing_ipv6_.begin(), interfaces_needing_ipv6_.end());
  ask_about_interfaces();
  poll_ipv6_at_ = now_ + kIpv6PollInterval + kIpv6PollShare * std::ssize(interfaces_needing_ipv6_);
}

void TableCopy::read_settings() {
  LinkdownSettings found = kernel_linkdown_settings();
  are_settings_stale_ = !found.is_whole;
  if (!found.is_whole)
    found.passing_over.insert(linkdown_.passing_over.begin(), linkdown_.passing_over.end());
  const LinkdownSettings before = std::exchange(linkdown_, std::move(found));
  for (const auto& [index, interface] : interfaces_) {
    if (interface.is_running() || !is_used(index)) continue;
    for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
      if (before.passes_over(family, index) == linkdown_.passes_over(family, index)) continue;
      touch_users_of(index);
      if (family == IpFamily::kV4) reader_for(family).doubt();  // It lists such next hops as dead.
    }
  }
}

void TableCopy::read_objects() {
  await_kernel_changes();
  NextHopObjects found = kernel_next_hop_objects();
  are_objects_stale_ = !found.is_whole;
  if (!found.is_whole) found.by_id.merge(objects_);
  const auto before = std::exchange(objects_, std::move(found.by_id));
  const auto has_changed = [&](std::uint32_t id) {
    return !before.contains(id) || !objects_.contains(id) || before.at(id) != objects_.at(id);
  };
  for (const auto& entry : before) {
    if (!objects_.contains(entry.first)) {
      lose_object(entry.first);
    } else if (has_changed(entry.first) || std::ranges::any_of(entry.second.members, has_changed)) {
      touch_users_of(-Via{entry.first});
    }
  }
  interfaces_of_objects_.clear();
  for (const auto& [id, object] : objects_) {
    if (object.interface == 0) continue;
    interfaces_of_objects_.insert(object.interface);
    if (object.is_ipv6) watch_ipv6_of(object.interface);
    if (!interfaces_.contains(object.interface)) doubted_interfaces_.insert(object.interface);
  }
  judge_objects();
}

// They share time, not turns: while its routes change, a batch of IPv6 takes Linux as long as dozens of IPv4.
void TableCopy::read_routes() {
  TableReader& ipv4 = reader_for(IpFamily::kV4);
  read_routes(ipv4);
  const Instant began = Instant::clock::now();
  if (ipv4.is_due(now_) && began < ipv6_yields_until_) return;
  read_routes(reader_for(IpFamily::kV6));
  const Instant ended = Instant::clock::now();
  ipv6_yields_until_ = ended + kIpv6YieldFactor * (ended - began);
}

void TableCopy::read_routes(TableReader& reader) {
  if (!reader.is_in_doubt() && now_ >= next_check(reader)) {
    reader.doubt();
    if (&reader == &reader_for(IpFamily::kV6)) saw_lifetime_ = false;
  }
  if (!reader.is_due(now_)) return;
  TableReader::Findings findings = reader.read();
  for (auto known = routes_.lower_bound(findings.stretch.from);
       known != routes_.end() && known->first < findings.stretch.until; ++known) {
    if (!findings.unsure.contains(known->first)) findings.found.try_emplace(known->first);
  }
  for (auto& [position, routes] : findings.unsure) {
    if (!routes_.contains(position)) findings.found[position] = std::move(routes);
  }
  for (auto& [position, found] : findings.found) {
    // Some kernels learn of a lost carrier late, and tell nobody when they have.
    if (position.address.family == IpFamily::kV4 && mark_revived(found)) reader.suspect();
    if (const auto known = routes_.find(position); known != routes_.end()) {
      complete_dumped(found, known->second);
      if (found == known->second) continue;
    }
    edit(position, [&dumped = found](KernelRoutes& routes) { routes = std::move(dumped); });
  }
}

// A next hop that was dead for lack of an address when its carrier went comes back with a new address as if
// it had one. Only a listing shows that, by not calling it dead.
bool TableCopy::mark_revived(KernelRoutes& dumped) const {
  bool has_any = false;
  for (KernelRoute& route : dumped) {
    for (KernelRoute::NextHop& hop : route.next_hops) {
      const auto known = interfaces_.find(hop.interface);
      hop.is_revived = !hop.is_dead && known != interfaces_.end() && !known->second.has_carrier &&
                       linkdown_.passes_over(IpFamily::kV4, hop.interface);
      has_any |= hop.is_revived;
    }
  }
  return has_any;
}

// A route that is listed in its last 10 ms seems to have no lifetime, so one more check follows the last.
Instant TableCopy::next_check(const TableReader& reader) const {
  const Instant last = reader.last_read();
  if (reader.is_suspected()) return last + kEarlyCheckRestFactor * reader.effort();
  if (&reader == &readers_.front() || (endings_.empty() && !saw_lifetime_))
    return last + std::max(kRereadInterval, kRereadRestFactor * reader.effort());
  const Instant usual = last + std::max(kLifetimeCheckInterval, kEarlyCheckRestFactor * reader.effort());
  const auto ending = endings_.upper_bound({last, kLast});
  if (ending == endings_.end()) return usual;
  return std::min(usual, last + std::max(kLastCheckInterval, (ending->first - last) / 2));
}

void TableCopy::edit(const DumpPosition& position, const std::function<void(KernelRoutes&)>& change) {
  const auto entry = routes_.try_emplace(position).first;
  index(position, entry->second, false);
  change(entry->second);
  index(position, entry->second, true);
  if (entry->second.empty()) routes_.erase(entry);
  touched_.push_back(position);
}

void TableCopy::index(const DumpPosition& position, const KernelRoutes& routes, bool is_present) {
  const bool is_ipv6 = position.address.family == IpFamily::kV6;
  const auto enter = [&](auto& set, auto key) {
    is_present ? void(set.insert({key, position})) : void(set.erase({key, position}));
  };
  for (const KernelRoute& route : routes) {
    for (const KernelRoute::NextHop& hop : route.next_hops) {
      enter(users_, Via{hop.interface});
      if (is_present && !interfaces_.contains(hop.interface)) doubted_interfaces_.insert(hop.interface);
      if (is_present && (hop.has_ipv6_gateway || is_ipv6)) watch_ipv6_of(hop.interface);
      if (is_present && hop.is_dead) interfaces_of_dead_hops_.insert(hop.interface);
    }
    if (route.preferred_source != 0 &&
        (preferred_sources_[route.preferred_source] += is_present ? 1 : -1) == 0)
      preferred_sources_.erase(route.preferred_source);
    if (route.object != 0) enter(users_, -Via{route.object});
    if (route.expires == kNever) continue;
    enter(endings_, route.expires + kExpiryGrace);
    saw_lifetime_ = true;
  }
}

std::vector<DumpPosition> TableCopy::users_of(Via via) const {
  std::vector<DumpPosition> positions;
  for (auto user = users_.lower_bound({via, kFirst}); user != users_.end() && user->first == via; ++user)
    positions.push_back(user->second);
  return positions;
}

bool TableCopy::is_used(Via via, IpFamily from) const {
  const auto user = users_.lower_bound({via, DumpPosition::start_of(from)});
  return user != users_.end() && user->first == via;
}

void TableCopy::touch_users_of(Via via) { std::ranges::copy(users_of(via), std::back_inserter(touched_)); }

void TableCopy::touch_ipv6_routes() {
  for (auto next = routes_.lower_bound(DumpPosition::start_of(IpFamily::kV6)); next != routes_.end(); ++next)
    touched_.push_back(next->first);
}

void TableCopy::touch_expired() {
  const Instant before = std::exchange(now_, Instant::clock::now());
  for (auto ending = endings_.upper_bound({before, kLast}); ending != endings_.end() && ending->first <= now_;
       ++ending) {
    touched_.push_back(ending->second);
  }
}

TableCopy::Outcome TableCopy::outcome_of(int interface, bool needs_ipv6) const {
  const auto known = interfaces_.find(interface);
  if (known == interfaces_.end() || !known->second.has_carrier) return Outcome::kPassedOver;
  if (needs_ipv6 && !known->second.has_ipv6) return Outcome::kLost;
  return interface == own_device_ ? Outcome::kLost : Outcome::kDelivered;
}

TableCopy::Outcome TableCopy::outcome_of(const NextHopObject& object) const {
  if (object.is_black_hole) return Outcome::kBlackHoleObject;
  Outcome outcome = outcome_of(object.interface, object.is_ipv6);
  for (const std::uint32_t id : object.members) {
    if (const auto member = objects_.find(id); member != objects_.end() && member->second.members.empty())
      outcome = std::max(outcome, outcome_of(member->second));
  }
  return outcome;
}

// Unless it is told otherwise, the host keeps using a route that has no carrier. Then IPv6 also passes over
// the routes that an interface had when it became dormant.
TableCopy::Outcome TableCopy::outcome_of(const KernelRoute::NextHop& hop, IpFamily family) const {
  const auto known = interfaces_.find(hop.interface);
  if (hop.is_dead || known == interfaces_.end() || !known->second.is_up) return Outcome::kPassedOver;
  if (family == IpFamily::kV6 && !known->second.has_ipv6) return Outcome::kPassedOver;
  if (!known->second.has_carrier && (hop.is_revived || !linkdown_.passes_over(family, hop.interface)))
    return Outcome::kLost;
  if (known->second.is_dormant && hop.is_linkdown && linkdown_.passes_over(family, hop.interface))
    return Outcome::kPassedOver;
  return outcome_of(hop.interface, hop.has_ipv6_gateway);
}

TableCopy::Outcome TableCopy::outcome_of(const KernelRoute& route, IpFamily family) const {
  if (route.expires <= now_ - kExpiryGrace) return Outcome::kPassedOver;
  if (!route.is_unicast) return Outcome::kLost;
  const auto object = object_outcomes_.find(route.object);
  Outcome outcome = object != object_outcomes_.end() ? object->second : Outcome::kPassedOver;
  for (const KernelRoute::NextHop& hop : route.next_hops)
    outcome = std::max(outcome, outcome_of(hop, family));
  return outcome;
}

void TableCopy::judge_objects() {
  ways_changed_(std::nullopt);
  const auto before = std::exchange(object_outcomes_, {});
  for (const auto& [id, object] : objects_) {
    const Outcome outcome = object_outcomes_[id] = outcome_of(object);
    if (const auto old = before.find(id); old == before.end() || old->second != outcome)
      touch_users_of(-Via{id});
  }
}

bool TableCopy::has_users(Via via, std::size_t count) const {
  for (auto user = users_.lower_bound({via, kFirst}); count > 0; ++user, --count) {
    if (user == users_.end() || user->first != via) return false;
  }
  return true;
}

bool TableCopy::is_working(Via via) const {
  if (via < 0) {
    const auto object = objects_.find(-via);
    return object != objects_.end() && outcome_of(object->second) == Outcome::kDelivered;
  }
  const auto known = interfaces_.find(static_cast<int>(via));
  return known != interfaces_.end() && known->second.is_up && known->second.has_carrier;
}

const KernelRoutes* TableCopy::routes_at(const DumpPosition& position) const {
  const auto found = routes_.find(position);
  return found != routes_.end() ? &found->second : nullptr;
}

void TableCopy::list_within(const IpPrefix& outer, std::vector<IpPrefix>& prefixes) const {
  for (auto next = routes_.lower_bound({outer.address, INT16_MIN});
       next != routes_.end() && outer.contains(next->first.address); ++next) {
    if (const IpPrefix prefix = next->first.prefix(); prefix.length >= outer.length)
      prefixes.push_back(prefix);
  }
}

// The latest first, so that no route is found gone before the one that replaced it is reported.
std::vector<DumpPosition> TableCopy::take_touched() {
  const auto first = touched_.end() - std::min(std::ssize(touched_), kTouchedPerUpdate);
  std::vector<DumpPosition> slice(first, touched_.end());
  touched_.erase(first, touched_.end());
  if (touched_.empty()) touched_.shrink_to_fit();
  return slice;
}

}  // namespace plantain
