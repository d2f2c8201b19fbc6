#include "core/linkstate/loss_counter.hpp"

#include <algorithm>

namespace plantain {
namespace {

std::uint64_t excess(std::uint64_t value, std::uint64_t over) { return value - std::min(value, over); }

}  // namespace

LossCounter::Tally LossCounter::sample(const ReplayWindow& beats, const DataArrivals& data) {
  const std::uint64_t data_gaps = data.expected - data.accepted;
  gaps_ = beats.highest() - beats.accepted() + data_gaps;
  std::shift_left(history_.begin(), history_.end(), 1);
  history_.back() = {beats.highest(), data_gaps + data.late, beats.accepted() + data.accepted};
  const Totals& old = history_.front();

  const std::uint64_t lost_beats = beats.missing_up_to(old.highest_beat);
  // Forwarding tells only how many gaps have closed. Taking them all for old ones never overstates the loss.
  const std::uint64_t lost_data =
      std::min(std::max(lost_data_, excess(old.data_gaps_opened, data.late)), data_gaps);
  const Tally tally{excess(old.accepted, accepted_),
                    excess(lost_beats, lost_beats_) + excess(lost_data, lost_data_)};
  accepted_ += tally.arrived;
  lost_beats_ = lost_beats;
  lost_data_ = lost_data;
  return tally;
}

}  // namespace plantain
