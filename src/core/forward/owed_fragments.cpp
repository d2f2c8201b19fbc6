#include "core/forward/owed_fragments.hpp"

namespace plantain {

void OwedFragments::note(std::uint64_t datagram, std::size_t bytes, Instant piece_leaves) {
  forget(datagram);
  if (bytes == 0) return;
  by_datagram_[datagram] = {bytes, piece_leaves};
  by_time_.emplace(piece_leaves, datagram);
  bytes_ += bytes;
}

std::size_t OwedFragments::bytes(Instant now) {
  while (!by_time_.empty() && by_time_.begin()->first <= now) forget(by_time_.begin()->second);
  return bytes_;
}

void OwedFragments::forget(std::uint64_t datagram) {
  if (const auto debt = by_datagram_.extract(datagram)) {
    by_time_.erase({debt.mapped().until, datagram});
    bytes_ -= debt.mapped().bytes;
  }
}

}  // namespace plantain
