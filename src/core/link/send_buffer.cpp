#include "core/link/send_buffer.hpp"

#include <bit>
#include <utility>

namespace plantain {

std::uint8_t* SendBuffer::start_block() {
  if (spare_.empty()) spare_.emplace_back(new std::uint8_t[block_bytes_]);
  if (blocks_.full()) blocks_.set_capacity(2 * blocks_.capacity() + 1);
  blocks_.push_back(std::move(spare_.back()));
  spare_.pop_back();
  fewest_spare_ = std::min(fewest_spare_, spare_.size());
  block_end_ = blocks_.back().get() + block_bytes_;
  return blocks_.back().get();
}

void SendBuffer::resize_ring(std::size_t size) {
  std::vector<KeptDatagram> ring(size);
  for (std::uint64_t counter = first_; counter < end_; ++counter)
    ring[counter & (size - 1)] = (*this)[counter];
  ring_ = std::move(ring);
  mask_ = size - 1;
}

void SendBuffer::drop_before(std::uint64_t counter) {
  most_kept_ = std::max<std::size_t>(most_kept_, end_ - first_);
  while (first_ < counter) {
    if (++first_ < end_ && !(*this)[first_].starts_block) continue;
    spare_.push_back(std::move(blocks_.front()));
    blocks_.pop_front();
  }
}

void SendBuffer::trim() {
  spare_.erase(spare_.begin(), spare_.begin() + static_cast<std::ptrdiff_t>(fewest_spare_));
  fewest_spare_ = spare_.size();
  const std::size_t needed =
      std::max<std::size_t>({std::exchange(most_kept_, 0), end_ - first_, kSmallestRing});
  if (ring_.size() >= 4 * needed) resize_ring(std::bit_ceil(needed));
}

}  // namespace plantain
