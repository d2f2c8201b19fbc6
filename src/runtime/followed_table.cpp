#include "runtime/followed_table.hpp"

#include <algorithm>

#include "runtime/kernel_settings.hpp"

namespace plantain {
namespace {

using enum Exit::Kind;

// For about 80,000 notices. Losing one costs a reading of the whole table.
constexpr int kNoticeBytes = 32 << 20;

}  // namespace

FollowedTable::FollowedTable(std::uint32_t table, RouterId router)
    : unread_(table, router),
      routes_(table, [this](std::optional<TableCopy::Via> /*lost*/) { unread_.forget(); }),
      own_exits_(own_exits_table_of(router)) {
  routes_.copy().make_room_for_notices(kNoticeBytes);
}

bool FollowedTable::update(int device) {
  if (!exits().is_whole()) unread_.look_up(routes_.copy());
  changes_ = routes_.update(device);
  // No exit is copied before the routes that keep packets from it.
  std::partition(changes_.begin(), changes_.end(),
                 [](const auto& change) { return !has_kind(change.exits, kOwn); });
  for (const ExitEditor::Change& change : changes_) keep_own_exits(change);
  if (exits().is_whole() || !routes_.copy().has_told_all()) return !changes_.empty();
  routes_.exits().set_unread(unread_.answerer(routes_.copy()));
  if (exits().is_whole()) unread_.forget();
  return true;
}

void FollowedTable::tend() {
  routes_.copy().poll_carriers();
  if (exits().is_whole()) own_exits_.mend();
}

// One that no longer hides behind any route stays until it changes itself. It does no harm. Packets
// that are thrown come to this table too, and must be thrown again.
void FollowedTable::keep_own_exits(const ExitEditor::Change& change) {
  const auto& [prefix, found] = change;
  const bool is_hidden =
      has_kind(found, kThrow) || (concerns_host(found) && exits().leads_into_backbone(prefix));
  own_exits_.set(prefix, is_hidden ? routes_.own_route_for(prefix) : std::nullopt);
  if (!has_kind(found, kBackbone)) return;
  for (auto match = exits().find(prefix.address, prefix.length); match.exits != nullptr;
       match = exits().find(prefix.address, match.length)) {
    const IpPrefix outer{prefix.address.masked(match.length), match.length};
    if (concerns_host(*match.exits) && !own_exits_.has(outer))
      own_exits_.set(outer, routes_.own_route_for(outer));
  }
}

}  // namespace plantain
