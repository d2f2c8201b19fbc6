#include "runtime/fib/unread_routes.hpp"

#include <algorithm>
#include <utility>

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

// A round takes a few milliseconds, so most of the time is left for the reading.
constexpr std::size_t kLookupsPerRound = 500;
constexpr Duration kLookupRest = 10ms;
// For each IP version. Further destinations wait for the reading.
constexpr std::size_t kMostAnswers = 100'000;

}  // namespace

// A worker never waits. The destination's next packet will do as well.
void UnreadRoutes::Refused::note(const IpAddress& address) {
  const std::unique_lock lock(mutex, std::try_to_lock);
  if (lock && addresses.size() < kLookupsPerRound) addresses.insert(address);
}

absl::btree_set<IpAddress> UnreadRoutes::Refused::take() {
  const std::lock_guard lock(mutex);
  return std::exchange(addresses, {});
}

void UnreadRoutes::look_up(TableCopy& copy) {
  if (Instant::clock::now() < look_up_at_) return;
  const absl::btree_set<IpAddress> addresses = refused_->take();
  if (addresses.empty()) return;
  const RouteLookup lookup;
  std::array<std::shared_ptr<Answers>, 2> changed;
  for (const IpAddress& address : addresses) {
    const auto [route, is_discarded] = lookup.find(address);
    std::optional<std::uint8_t> length;
    if (route && route->table == table_) {
      copy.add_unread(*route);
      length = route->prefix.length;
    } else if (is_discarded) {
      length = find_discarding(address, copy);
      if (!length) continue;
    } else if (!route || route->table != capture_table_of(router_)) {
      continue;  // The table may not have been tried.
    }
    const std::size_t i = address.family == IpFamily::kV6;
    if (!changed[i]) changed[i] = std::make_shared<Answers>(answers_[i] ? *answers_[i] : Answers{});
    (*changed[i])[address] = length;
  }
  for (std::size_t i = 0; i < changed.size(); ++i) {
    if (changed[i]) answers_[i] = std::move(changed[i]);
  }
  look_up_at_ = Instant::clock::now() + kLookupRest;
}

// A look-up does not name a route that discards, so all those are fetched at the first need.
std::optional<std::uint8_t> UnreadRoutes::find_discarding(const IpAddress& address, TableCopy& copy) {
  if (!has_discarding_.contains(address.family)) {
    for (const RouteMessage& route : kernel_discarding_routes(table_, address.family)) copy.add_unread(route);
    has_discarding_.insert(address.family);
  }
  const auto discards = [](const KernelRoute& route) { return !route.is_unicast && !route.is_throw; };
  for (int length = address.bits(); length >= 0; --length) {
    const KernelRoutes* routes =
        copy.routes_at(DumpPosition::of(IpPrefix{address.masked(length), std::uint8_t(length)}));
    if (routes != nullptr && std::ranges::any_of(*routes, discards)) return length;
  }
  return std::nullopt;
}

ExitTable::MayLack UnreadRoutes::answerer(const TableCopy& copy) const {
  std::array gaps{copy.never_read(IpFamily::kV4), copy.never_read(IpFamily::kV6)};
  if (std::ranges::all_of(gaps, &DumpGaps::empty)) return nullptr;
  return [unread = std::move(gaps), answers = answers_, refused = refused_](
             const IpAddress& address, unsigned length, ExitTable::Lack lack) {
    const std::size_t i = address.family == IpFamily::kV6;
    if (const Answers* known = answers[i].get()) {
      const auto found = known->find(address);
      if (found != known->end()) {
        const std::optional<std::uint8_t> longest = found->second;
        if (longest ? *longest < length : lack == ExitTable::Lack::kExit) return false;
      }
    }
    if (!unread[i].may_hide(address, length)) return false;
    if (!answers[i] || answers[i]->size() < kMostAnswers) refused->note(address);
    return true;
  };
}

}  // namespace plantain
