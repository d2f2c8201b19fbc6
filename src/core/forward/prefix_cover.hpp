// The addresses that a list of prefixes holds, for lists of any length.
#pragma once

#include <vector>

#include "common/base/ip.hpp"

namespace plantain {

class PrefixCover {
 public:
  PrefixCover() = default;
  explicit PrefixCover(std::vector<IpPrefix> prefixes);

  bool empty() const { return outermost_.empty(); }
  bool contains(const IpAddress& address) const;
  // Those of `sorted` that have an address outside the cover, found in one pass.
  std::vector<IpPrefix> not_covered(const std::vector<IpPrefix>& sorted) const;

 private:
  std::vector<IpPrefix> outermost_;  // Sorted, and none inside another, and halves joined.
};

}  // namespace plantain
