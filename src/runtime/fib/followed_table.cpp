#include "runtime/fib/followed_table.hpp"

#include <algorithm>

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

using enum Exit::Kind;

// For about 80,000 notices. Losing one costs a reading of the whole table.
constexpr int kNoticeBytes = 32 << 20;

// Its best route shares its flows between the host's own next hops and other routers.
bool is_mixed(const Exits& exits) {
  return std::ranges::any_of(exits, [&](const Exit& exit) {
    return exit.rank == exits.front().rank && exit.kind != exits.front().kind;
  });
}

}  // namespace

FollowedTable::FollowedTable(std::uint32_t table, RouterId router)
    : unread_(table, router),
      routes_(
          table, [this](std::optional<TableCopy::Via> /*lost*/) { unread_.forget(); },
          TableExits::BySource::kFollowed),
      own_exits_(own_exits_table_of(router)),
      own_hops_(own_hops_table_of(router), routes_) {
  routes_.copy().make_room_for_notices(kNoticeBytes);
}

bool FollowedTable::update(int device) {
  if (!exits().is_whole()) unread_.look_up(routes_.copy());
  changes_ = routes_.update(device);
  // No exit is copied before the routes that keep packets from it.
  std::partition(changes_.begin(), changes_.end(),
                 [](const auto& change) { return !has_kind(change.exits, kOwn); });
  for (const ExitEditor::Change& change : changes_) keep_own_exits(change);
  keep_own_hops();
  if (exits().is_whole() || !routes_.copy().has_told_all()) return !changes_.empty();
  routes_.exits().set_unread(unread_.answerer(routes_.copy()));
  if (exits().is_whole()) unread_.forget();
  return true;
}

void FollowedTable::tend() {
  routes_.copy().poll_carriers();
  if (exits().is_whole()) own_exits_.mend();
  own_hops_.mend();
}

// Linux passes over an IPv4 route by its first next hop alone, so a mixed one would lead some packets back
// into the device. Its copy must wait until the routes inside it are known.
void FollowedTable::keep_own_hops() {
  own_hops_.follow(changes_);
  for (const auto& [prefix, found] : changes_) {
    if (prefix.address.family == IpFamily::kV4 && is_mixed(found)) {
      unplaced_mixed_.insert(prefix);
    } else {
      unplaced_mixed_.erase(prefix);
      own_hops_.set(prefix, std::nullopt);
    }
  }
  if (!routes_.copy().has_been_read(IpFamily::kV4)) return;
  for (const IpPrefix& prefix : std::exchange(unplaced_mixed_, {}))
    own_hops_.set(prefix, routes_.own_route_for(prefix));
}

// One that no longer hides behind any route stays until it changes itself. It does no harm. Packets
// that are thrown come to this table too, and must be thrown again.
void FollowedTable::keep_own_exits(const ExitEditor::Change& change) {
  const auto& [prefix, found] = change;
  const bool is_hidden =
      has_kind(found, kThrow) || (concerns_host(found) && exits().leads_into_backbone(prefix));
  copy_own_exits(prefix, is_hidden ? found : Exits{});
  if (!has_kind(found, kBackbone)) return;
  for (auto match = exits().find(prefix.address, prefix.length); match.exits != nullptr;
       match = exits().find(prefix.address, match.length)) {
    const IpPrefix outer{prefix.address.masked(match.length), match.length};
    if (concerns_host(*match.exits) && own_exits_.sources_of(outer).empty())
      copy_own_exits(outer, *match.exits);
  }
}

void FollowedTable::copy_own_exits(const IpPrefix& prefix, const Exits& wanted) {
  for (const Exit& exit : wanted)
    own_exits_.set({prefix, exit.sources}, routes_.own_route_for(prefix, exit.sources));
  for (const IpPrefix& sources : own_exits_.sources_of(prefix)) {
    if (std::ranges::count(wanted, sources, &Exit::sources) == 0)
      own_exits_.set({prefix, sources}, std::nullopt);
  }
}

}  // namespace plantain
