#include "core/link/arq/reassembler.hpp"

#include <algorithm>
#include <utility>

namespace plantain {

const Reassembler::Partial* Reassembler::add(std::uint64_t first, std::size_t offset, ByteView piece,
                                             bool is_congested) {
  if (first != newest_name_) {
    if (newest_name_ != 0) older_.emplace(newest_name_, std::move(newest_));
    if (older_.size() > kMostPartials) older_.erase(older_.begin());
    newest_name_ = first;
    if (auto waiting = older_.empty() ? decltype(older_)::node_type{} : older_.extract(first)) {
      newest_ = std::move(waiting.mapped());
    } else {
      if (!newest_) newest_ = std::make_unique<Partial>();
      newest_->received = newest_->size = 0;
      newest_->is_congested = false;
    }
  }
  Partial& partial = *newest_;
  if (offset == 0) partial.size = load<RecordHeader>(piece.data()).size;
  const std::size_t needed = std::max<std::size_t>(partial.size, offset + piece.size());
  if (partial.bytes.size() < needed) partial.bytes.resize(needed);
  std::memcpy(&partial.bytes[offset], piece.data(), piece.size());
  partial.received += piece.size();
  partial.is_congested |= is_congested;
  if (partial.received != partial.size) return nullptr;
  newest_name_ = 0;
  return &partial;
}

std::size_t Reassembler::give_up(std::uint64_t settled, std::uint64_t fence) {
  std::size_t lost = 0;
  while (!older_.empty() &&
         older_.begin()->first + most_datagrams_back(older_.begin()->second->size) <= settled) {
    lost += older_.begin()->first > fence;
    older_.erase(older_.begin());
  }
  return lost;
}

}  // namespace plantain
