#include "core/link/arq/reassembler.hpp"

#include <algorithm>
#include <utility>

namespace plantain {

std::unique_ptr<Reassembler::Partial> Reassembler::take(decltype(older_)::iterator older) {
  older_bytes_ -= older->second->extent;
  return std::move(older_.extract(older).mapped());
}

void Reassembler::turn_to(std::uint64_t first) {
  if (newest_name_ != 0) {
    newest_->bytes.resize(newest_->extent);
    newest_->bytes.shrink_to_fit();
    older_bytes_ += newest_->extent;
    older_.emplace(newest_name_, std::move(newest_));
    while (older_.size() > kMostPartials || older_bytes_ > kMostBytes) take(older_.begin());
  }
  newest_name_ = first;
  if (const auto waiting = older_.find(first); waiting != older_.end()) {
    newest_ = take(waiting);
  } else {
    if (!newest_) newest_ = std::make_unique<Partial>();
    newest_->received = newest_->size = newest_->extent = newest_->first_piece = newest_->marks = 0;
  }
}

const Reassembler::Partial* Reassembler::add(std::uint64_t first, std::size_t offset, ByteView piece,
                                             bool is_congested) {
  if (first != newest_name_) turn_to(first);
  Partial& partial = *newest_;
  if (offset == 0) {
    partial.size = load<RecordHeader>(piece.data()).size;
    partial.first_piece = piece.size();
  }
  partial.extent = std::max<std::size_t>({partial.extent, partial.size, offset + piece.size()});
  if (partial.bytes.size() < partial.extent) partial.bytes.resize(partial.extent);
  std::memcpy(&partial.bytes[offset], piece.data(), piece.size());
  partial.received += piece.size();
  partial.marks += is_congested;
  if (partial.received != partial.size) return nullptr;
  newest_name_ = 0;
  return &partial;
}

std::size_t Reassembler::give_up(std::uint64_t settled, std::uint64_t fence) {
  std::size_t lost = 0;
  while (!older_.empty() &&
         older_.begin()->first + most_datagrams_back(older_.begin()->second->size) <= settled) {
    const bool is_lost = older_.begin()->first > fence;
    const std::unique_ptr<Partial> partial = take(older_.begin());
    lost += is_lost ? packets_in_record(ByteView(partial->bytes).first(partial->first_piece)) : 0;
  }
  return lost;
}

}  // namespace plantain
