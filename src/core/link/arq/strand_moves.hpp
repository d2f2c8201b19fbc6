// Moves a strand that loses a datagram to another port (rule L14). So its flows leave the one of several
// equal links that is full, thin or cut, and the others' flows are not slowed for it.
#pragma once

#include <map>

#include "common/base/time.hpp"
#include "core/link/base/strand.hpp"

namespace plantain {

class StrandMoves {
 public:
  // The strand whose port it now takes.
  Strand place_of(Strand strand) const {
    const auto move = moves_.find(strand);
    return move != moves_.end() ? move->second.place : strand;
  }

  void note_loss(Instant now) { losing_until_ = now + kLossLasts; }

  bool is_losing(Instant now) const { return now < losing_until_; }

  // For a first attempt that later ones have overtaken. To wait until it counts as lost would cost a large
  // flow many more. But a move can reorder a flow, so none is made while nothing is lost.
  void note_missing(Strand strand, Instant sent, std::uint64_t counter, std::uint64_t next_counter) {
    if (strand == Strand::kOwn || sent >= losing_until_) return;
    Move& move = moves_.try_emplace(strand, Move{strand}).first->second;
    // Any next port will do, since stock routers hash them.
    if (counter >= move.since) move = {strand_of(static_cast<std::uint8_t>(move.place)), next_counter};
  }

 private:
  static constexpr Duration kLossLasts = 1s;

  struct Move {
    Strand place{};
    std::uint64_t since = 0;  // Earlier datagrams say nothing of this place.
  };

  std::map<Strand, Move> moves_;
  Instant losing_until_{};
};

}  // namespace plantain
