// Tells lost datagrams from late ones, in one session (rule D5). A link that keeps reordering always has
// gaps open, so their number says nothing. What counts is which of those open three beats ago still are.
#pragma once

#include <array>
#include <cstdint>

#include "core/wire/link_session.hpp"
#include "core/wire/replay_window.hpp"

namespace plantain {

class LossCounter {
 public:
  // Both are three beats behind, so that a busy link's arrivals cannot run ahead of its losses.
  struct Tally {
    std::uint64_t arrived = 0;
    std::uint64_t lost = 0;
  };

  // Takes the session's totals, once a beat, and returns what is newly known.
  Tally sample(const ReplayWindow& beats, const DataArrivals& data);
  bool has_open_gap() const { return gaps_ > lost_beats_ + lost_data_; }

 private:
  struct Totals {
    std::uint64_t highest_beat = 0;
    std::uint64_t data_gaps_opened = 0;
    std::uint64_t accepted = 0;
  };

  std::array<Totals, 4> history_{};
  std::uint64_t accepted_ = 0;
  std::uint64_t gaps_ = 0;
  // These fall when a datagram comes after all, or it would hide a later loss.
  std::uint64_t lost_beats_ = 0;
  std::uint64_t lost_data_ = 0;
};

}  // namespace plantain
