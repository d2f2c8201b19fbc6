#include "core/control/newcomers.hpp"

#include <algorithm>
#include <utility>

#include "core/control/withdrawals.hpp"

namespace plantain {

void Newcomers::hear_of(RouterId router) {
  if (raw(router) >= stages_.size()) stages_.resize(raw(router) + 1);
  if (stages_[raw(router)] != Stage::kUnheardOf) return;
  stages_[raw(router)] = Stage::kKnown;
  never_reached_.push_back(router);
}

std::vector<RouterId> Newcomers::take_newly_reached() {
  const auto first = std::partition(never_reached_.begin(), never_reached_.end(),
                                    [this](RouterId router) { return !is_reachable(router); });
  std::vector<RouterId> reached(first, never_reached_.end());
  never_reached_.erase(first, never_reached_.end());
  return reached;
}

std::vector<RouterId> Newcomers::follow(const std::shared_ptr<const RouteTable>& routes,
                                        absl::FunctionRef<bool(RouterId)> lacks_prefixes, Instant now) {
  std::vector<RouterId> changed;
  const auto set_stage = [&](const Group& group, Stage stage) {
    for (const RouterId router : group.members) stages_[raw(router)] = stage;
    changed.insert(changed.end(), group.members.begin(), group.members.end());
  };
  const auto must_wait = [&](Group& group) {
    std::erase_if(group.awaited,
                  [&](RouterId router) { return !is_reachable(router) || !lacks_prefixes(router); });
    return !group.awaited.empty() && now < group.until;
  };
  for (auto group = groups_.begin(); group != groups_.end();) {
    if (must_wait(*group)) {
      ++group;
    } else {
      set_stage(*group, Stage::kKnown);
      group = groups_.erase(group);
    }
  }
  if (routes == routes_) return changed;
  routes_ = routes;
  const std::vector<RouterId> reached = take_newly_reached();
  if (Group group{reached, reached, now + kLongestWaitForParts}; reached.size() > 1 && must_wait(group))
    set_stage(groups_.emplace_back(std::move(group)), Stage::kWaiting);
  return changed;
}

}  // namespace plantain
