#include "runtime/fib/circuit_groups.hpp"

#include "common/base/ids.hpp"

namespace plantain {
namespace {

// Open, and as many withdrawn. The other numbers rest, so that every router has seen a flag fall before its
// number is used again.
constexpr std::size_t kMostGroups = 56;
static_assert(raw(PrefixGroup::kFirstCircuit) + 2 * kMostGroups < kPrefixGroups);
constexpr std::size_t kGroupsPerDoubling = 4;

}  // namespace

CircuitGroups::CircuitGroups() {
  for (std::size_t number = raw(PrefixGroup::kFirstCircuit); number < kPrefixGroups; ++number)
    free_.push_back(static_cast<PrefixGroup>(number));
}

std::size_t CircuitGroups::least_size() const { return kFewPrefixes << (open_.size() / kGroupsPerDoubling); }

std::optional<PrefixGroup> CircuitGroups::open(Circuit circuit) {
  if (open_.size() == kMostGroups) return std::nullopt;
  const PrefixGroup group = open_[circuit] = free_.front();
  free_.pop_front();
  return group;
}

void CircuitGroups::close(Circuit circuit, bool withdraws) {
  (withdraws ? withdrawn_ : free_).push_back(open_.extract(circuit).mapped());
  if (withdrawn_.size() <= kMostGroups) return;
  free_.push_back(withdrawn_.front());
  withdrawn_.pop_front();
}

GroupSet CircuitGroups::withdrawn() const {
  GroupSet groups;
  for (const PrefixGroup group : withdrawn_) groups.set(raw(group));
  return groups;
}

}  // namespace plantain
