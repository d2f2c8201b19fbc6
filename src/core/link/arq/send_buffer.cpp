#include "core/link/arq/send_buffer.hpp"

#include <bit>
#include <memory>
#include <utility>

namespace plantain {

ScratchBuffer SendBuffer::make_ring(std::size_t size) {
  ScratchBuffer ring(size * sizeof(KeptDatagram));
  std::uninitialized_default_construct_n(reinterpret_cast<KeptDatagram*>(ring.data()), size);
  return ring;
}

std::uint8_t* SendBuffer::start_block(std::size_t datagram_bytes) {
  newest_block_ = end_;
  if (std::exchange(expects_only_one_, false)) spare_.emplace_back(datagram_bytes);
  if (spare_.empty()) spare_.emplace_back(block_bytes_);
  if (blocks_.full()) blocks_.set_capacity(2 * blocks_.capacity() + 1);
  blocks_.push_back(std::move(spare_.back()));
  spare_.pop_back();
  fewest_spare_ = std::min(fewest_spare_, spare_.size());
  bytes_in_blocks_ += blocks_.back().size();
  block_end_ = blocks_.back().data() + blocks_.back().size();
  return blocks_.back().data();
}

void SendBuffer::resize_ring(std::size_t size) {
  const KeptDatagram* const old = ring();
  const ScratchBuffer old_memory = std::exchange(ring_, make_ring(size));
  const std::uint64_t old_mask = std::exchange(mask_, size - 1);
  for (std::uint64_t counter = first_; counter < end_; ++counter) (*this)[counter] = old[counter & old_mask];
}

void SendBuffer::drop_before(std::uint64_t counter) {
  most_kept_ = std::max<std::size_t>(most_kept_, end_ - first_);
  while (first_ < counter) {
    if (++first_ < end_ && !(*this)[first_].starts_block) continue;
    bytes_in_blocks_ -= blocks_.front().size();
    if (blocks_.front().size() == block_bytes_) spare_.push_back(std::move(blocks_.front()));
    blocks_.pop_front();
  }
}

void SendBuffer::trim() {
  spare_.erase(spare_.begin(), spare_.begin() + static_cast<std::ptrdiff_t>(fewest_spare_));
  fewest_spare_ = spare_.size();
  const std::size_t needed =
      std::max<std::size_t>({std::exchange(most_kept_, 0), end_ - first_, kSmallestRing});
  if (mask_ + 1 < 4 * needed) return;
  resize_ring(std::bit_ceil(needed));
  spare_.shrink_to_fit();
  blocks_.set_capacity(blocks_.size());
}

}  // namespace plantain
