#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "common/base/ip.hpp"
#include "core/wire/prefix_groups.hpp"

namespace plantain {

// Sorted, distinct and immutable. Copies share their contents, so that the control thread can copy and
// compare settings that hold a million prefixes without missing a beat.
class PrefixSet {
 public:
  PrefixSet() = default;
  PrefixSet(std::initializer_list<IpPrefix> prefixes) : PrefixSet(std::vector(prefixes)) {}
  explicit PrefixSet(std::vector<IpPrefix> prefixes) {
    if (!std::is_sorted(prefixes.begin(), prefixes.end())) std::sort(prefixes.begin(), prefixes.end());
    prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
    sorted_ = std::make_shared<std::vector<IpPrefix>>(std::move(prefixes));
  }

  const std::vector<IpPrefix>& sorted() const {
    static const std::vector<IpPrefix> none;
    return sorted_ ? *sorted_ : none;
  }

  bool shares_with(const PrefixSet& other) const { return sorted_ == other.sorted_; }
  bool operator==(const PrefixSet& other) const { return shares_with(other) || sorted() == other.sorted(); }

 private:
  std::shared_ptr<const std::vector<IpPrefix>> sorted_;
};

// Removals count first. A prefix that is added again moves to its new group.
struct PrefixDelta {
  std::vector<IpPrefix> added;
  std::vector<IpPrefix> removed;
  std::vector<PrefixGroup> groups;  // Of `added`. Any that it lacks are kLearnt.
};

}  // namespace plantain
