#include "core/link/send_buffer.hpp"

#include <utility>

namespace plantain {
namespace {

constexpr std::size_t kLeastCapacity = 16;

template <typename Item>
void push_growing(boost::circular_buffer<Item>& ring, Item item) {
  if (ring.full()) ring.set_capacity(std::max(2 * ring.capacity(), kLeastCapacity));
  ring.push_back(std::move(item));
}

}  // namespace

KeptDatagram& SendBuffer::add(std::size_t most_bytes, Instant now) {
  std::uint8_t* const next = datagrams_.empty() ? nullptr : datagrams_.back().bytes + datagrams_.back().size;
  const bool fits = next != nullptr && (next - blocks_.back().get()) + most_bytes <= block_bytes_;
  push_growing(datagrams_, {.bytes = fits ? next : start_block(), .begun = now, .starts_block = !fits});
  most_kept_ = std::max(most_kept_, datagrams_.size());
  return datagrams_.back();
}

std::uint8_t* SendBuffer::start_block() {
  if (spare_.empty()) spare_.emplace_back(new std::uint8_t[block_bytes_]);
  push_growing(blocks_, std::move(spare_.back()));
  spare_.pop_back();
  fewest_spare_ = std::min(fewest_spare_, spare_.size());
  return blocks_.back().get();
}

void SendBuffer::drop_before(std::uint64_t counter) {
  for (; first_ < counter; ++first_) {
    datagrams_.pop_front();
    if (!datagrams_.empty() && !datagrams_.front().starts_block) continue;
    spare_.push_back(std::move(blocks_.front()));
    blocks_.pop_front();
  }
}

void SendBuffer::trim() {
  spare_.erase(spare_.begin(), spare_.begin() + static_cast<std::ptrdiff_t>(fewest_spare_));
  fewest_spare_ = spare_.size();
  const std::size_t enough = std::max(2 * std::exchange(most_kept_, datagrams_.size()), kLeastCapacity);
  if (datagrams_.capacity() > 2 * enough) datagrams_.set_capacity(enough);
}

}  // namespace plantain
