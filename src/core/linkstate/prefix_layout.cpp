#include "core/linkstate/prefix_layout.hpp"

#include "core/wire/advert.hpp"

namespace plantain {

std::optional<std::size_t> PrefixLayout::position_of(const IpPrefix& prefix) const {
  const std::vector<IpPrefix>& wanted = wanted_.sorted();
  const auto found = std::lower_bound(wanted.begin(), wanted.end(), prefix);
  if (found == wanted.end() || *found != prefix) return std::nullopt;
  return found - wanted.begin();
}

void PrefixLayout::note_placed(const std::vector<IpPrefix>& part) {
  for (const IpPrefix& prefix : part) {
    if (const auto position = position_of(prefix)) placed_[*position] = true;
  }
}

void PrefixLayout::refill(std::vector<IpPrefix>& part) {
  std::erase_if(part, [&](const IpPrefix& prefix) { return !position_of(prefix); });
  for (; !all_placed() && (placed_[next_] || part.size() < kPrefixesPerPart); ++next_) {
    if (!placed_[next_]) part.push_back(wanted_.sorted()[next_]);
  }
}

}  // namespace plantain
