// A queue takes or refuses all the fragments of a datagram, as it did the first that it saw (rule P5). Any
// that went on without the others would only fill the links, and then the memory of the host that awaits the
// rest.
#pragma once

#include <array>

#include "core/forward/fragments.hpp"

namespace plantain {

class FragmentFates {
 public:
  // Known only for the piece that follows the last one noted, so a fate covers no more than one datagram's
  // bytes.
  std::optional<bool> was_queued(const Fragment& piece) const {
    const Fate& fate = fates_[piece.datagram % fates_.size()];
    const bool follows = fate.datagram == piece.datagram && fate.next == piece.begin;
    return follows ? std::optional(fate.was_queued) : std::nullopt;
  }

  void note(const Fragment& piece, bool was_queued) {
    const bool goes_on = !piece.is_last && piece.end > piece.begin;
    fates_[piece.datagram % fates_.size()] = {piece.datagram, goes_on ? piece.end : kNoPiece, was_queued};
  }

 private:
  static constexpr std::uint32_t kNoPiece = UINT32_MAX;

  struct Fate {
    std::uint64_t datagram = 0;
    std::uint32_t next = kNoPiece;
    bool was_queued = false;
  };

  // A datagram's pieces come close together, so few are under way at once.
  std::array<Fate, 64> fates_;
};

}  // namespace plantain
