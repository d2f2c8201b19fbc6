#include "core/forward/fragment_fates.hpp"

#include <algorithm>
#include <utility>

namespace plantain {

const FragmentFates::Fate* FragmentFates::find(const Fragment& piece) const {
  for (const Generation* generation : {&young_, &old_}) {
    const auto found = generation->find(piece.datagram);
    if (found != generation->end() && found->second.next == piece.begin) return &found->second;
  }
  return nullptr;
}

std::optional<bool> FragmentFates::was_queued(const Fragment& piece) const {
  const Fate* const fate = find(piece);
  return fate != nullptr ? std::optional(fate->was_queued) : std::nullopt;
}

std::uint16_t FragmentFates::stated_size(const Fragment& piece) const {
  const Fate* const fate = find(piece);
  return fate != nullptr ? fate->stated_size : piece.stated_size;
}

void FragmentFates::note(const Fragment& piece, bool was_queued) {
  old_.erase(piece.datagram);
  if (piece.is_last || piece.end <= piece.begin) {
    young_.erase(piece.datagram);
    return;
  }
  young_[piece.datagram] = {piece.end, was_queued, piece.stated_size};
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
