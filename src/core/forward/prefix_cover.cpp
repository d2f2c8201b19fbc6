#include "core/forward/prefix_cover.hpp"

#include <algorithm>

namespace plantain {
namespace {

bool are_halves(const IpPrefix& lower, const IpPrefix& upper) {
  return lower.length == upper.length && upper.length > 0 &&
         upper.address.masked(upper.length - 1) == lower.address;
}

}  // namespace

PrefixCover::PrefixCover(std::vector<IpPrefix> prefixes) {
  std::ranges::sort(prefixes);
  for (const IpPrefix& prefix : prefixes) {
    if (!outermost_.empty() && outermost_.back().contains(prefix.address)) continue;
    IpPrefix joined = prefix;
    while (!outermost_.empty() && are_halves(outermost_.back(), joined)) {
      joined = {outermost_.back().address, std::uint8_t(joined.length - 1)};
      outermost_.pop_back();
    }
    outermost_.push_back(joined);
  }
}

bool PrefixCover::contains(const IpAddress& address) const {
  const auto after = std::ranges::upper_bound(outermost_, address, {}, &IpPrefix::address);
  return after != outermost_.begin() && std::prev(after)->contains(address);
}

// What a prefix covers follows it in order, with nothing else between.
std::vector<IpPrefix> PrefixCover::not_covered(const std::vector<IpPrefix>& sorted) const {
  std::vector<IpPrefix> rest;
  rest.reserve(sorted.size());
  auto after = outermost_.begin();
  for (const IpPrefix& prefix : sorted) {
    while (after != outermost_.end() && *after <= prefix) ++after;
    if (after == outermost_.begin() || !std::prev(after)->contains(prefix.address)) rest.push_back(prefix);
  }
  return rest;
}

}  // namespace plantain
