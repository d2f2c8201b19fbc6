#include "core/forward/prefix_owners.hpp"

namespace plantain {

const PrefixOwners::Standing& PrefixOwners::standing_of(RouterId owner) const {
  static const Standing ordinary;
  static const Standing expected{.is_expected = true};
  if (is_ordinary(owner)) return ordinary;
  return special_[raw(owner)] == Special::kOnlyExpected ? expected : standings_.at(owner);
}

void PrefixOwners::set_standing(RouterId owner, const Standing& standing) {
  if (raw(owner) >= special_.size()) special_.resize(raw(owner) + 1);
  if (standing == Standing{.is_expected = standing.is_expected}) {
    special_[raw(owner)] = standing.is_expected ? Special::kOnlyExpected : Special::kNot;
    standings_.erase(owner);
  } else {
    special_[raw(owner)] = Special::kInStandings;
    standings_.insert_or_assign(owner, standing);
  }
}

PrefixOwners::State PrefixOwners::state_of(RouterId owner, PrefixGroup group, const IpAddress& address,
                                           bool is_reachable) const {
  const auto& [groups, is_expected, bounds] = standing_of(owner);
  if (groups.withholding || groups.withdrawn[raw(group)] || (bounds && bounds->find(address) == nullptr))
    return State::kWithdrawn;
  if (!is_reachable) return is_expected || start.is_waiting ? State::kAwaited : State::kWithdrawn;
  if (groups.awaited && group != PrefixGroup::kConfigured) return State::kAwaited;
  if (group == PrefixGroup::kImpaired) return State::kImpaired;
  return groups.last_resort || groups.starting ? State::kLastResort : State::kActive;
}

}  // namespace plantain
