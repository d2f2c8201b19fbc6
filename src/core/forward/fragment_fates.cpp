#include "core/forward/fragment_fates.hpp"

#include <algorithm>
#include <utility>

namespace plantain {

std::optional<bool> FragmentFates::was_queued(const Fragment& piece) const {
  for (const Generation* generation : {&young_, &old_}) {
    const auto found = generation->find(piece.datagram);
    if (found != generation->end() && found->second.next == piece.begin) return found->second.was_queued;
  }
  return std::nullopt;
}

void FragmentFates::note(const Fragment& piece, bool was_queued) {
  old_.erase(piece.datagram);
  if (piece.is_last || piece.end <= piece.begin) {
    young_.erase(piece.datagram);
    return;
  }
  young_[piece.datagram] = {piece.end, was_queued};
  if (young_.size() >= kLargestGeneration) begin_generation();
}

Instant FragmentFates::age(Instant now) {
  if (now >= generation_ends_) begin_generation();
  if (!young_.empty() || !old_.empty())
    generation_ends_ = std::min(generation_ends_, now + kLongestGeneration);
  return generation_ends_;
}

void FragmentFates::begin_generation() {
  old_ = std::exchange(young_, {});
  generation_ends_ = kNever;
}

}  // namespace plantain
