// One stream's datagrams, from when they are begun until nobody needs them: the link's queue, and what may
// have to be sent again. They are written in place, back to back in blocks, so that a burst leaves without a
// copy. Blocks and a large index are mappings, since the heap would keep the pages of the longest queue.
#pragma once

#include <boost/circular_buffer.hpp>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/pages.hpp"
#include "common/base/time.hpp"
#include "core/link/base/strand.hpp"

namespace plantain {

struct KeptDatagram {
  enum class State : std::uint8_t {
    kQueued,
    kInFlight,
    kLost,  // To be sent again.
    kAccepted,
    kWithdrawn,  // Its records were taken back or given up. It is never sent, or never again.
  };

  bool is_resolved() const { return state >= State::kAccepted; }
  MutableByteView view() const { return {bytes, size}; }

  std::uint8_t* bytes = nullptr;
  Instant begun;
  Instant sent;                // The last time.
  std::uint32_t odometer = 0;  // The link's, then.
  std::uint16_t size = 0;
  State state = State::kQueued;
  std::uint8_t attempts = 0;
  std::uint8_t ecn = 0;
  Strand strand{};
  Strand port{};  // That it last left from.
  bool starts_block = false;
  bool was_repaired_in_a_crowd = false;  // The last time.
  std::uint8_t witnesses = 0;            // For a burst of this many datagrams, if any; see BurstLossDetector.
};

class SendBuffer {
 public:
  explicit SendBuffer(std::size_t block_bytes) : block_bytes_(block_bytes) {}

  // Counters run from 1. Those in [first(), end()) are kept.
  std::uint64_t first() const { return first_; }
  std::uint64_t end() const { return end_; }
  std::uint64_t first_of_newest_block() const { return newest_block_; }
  KeptDatagram& operator[](std::uint64_t counter) { return ring()[counter & mask_]; }
  const KeptDatagram& operator[](std::uint64_t counter) const { return ring()[counter & mask_]; }
  Instant oldest_begun() const { return first_ < end_ ? (*this)[first_].begun : kNever; }

  // Adds a datagram with room for `most_bytes`. Its size must be set before the next is added.
  KeptDatagram& add(std::size_t most_bytes, Instant now) {
    if (end_ - first_ > mask_) resize_ring(2 * (mask_ + 1));
    const KeptDatagram& last = (*this)[end_ - 1];
    const bool fits =
        end_ > first_ && last.size + most_bytes <= static_cast<std::size_t>(block_end_ - last.bytes);
    std::uint8_t* const bytes = fits ? last.bytes + last.size : start_block(most_bytes);
    warm_up(bytes + most_bytes, most_bytes);
    // A field at a time. Copying it whole would wait for all earlier stores, and those miss the cache.
    KeptDatagram& datagram = *new (&(*this)[end_++]) KeptDatagram;
    datagram.bytes = bytes;
    datagram.begun = now;
    datagram.starts_block = !fits;
    return datagram;
  }
  // The next block holds one datagram, and is not kept afterwards.
  void expect_only_one() { expects_only_one_ = true; }
  void drop_before(std::uint64_t counter);

  // Frees what has lain unused since the last call.
  void trim();
  std::size_t bytes() const { return bytes_in_blocks_ + spare_.size() * block_bytes_ + ring_.size(); }

 private:
  using Block = ScratchBuffer;

  static constexpr std::size_t kSmallestRing = 16;

  // A block has left the cache by the time that it is acknowledged, so the next datagram's room is fetched
  // early.
  void warm_up(const std::uint8_t* from, std::size_t size) const {
    constexpr std::size_t kCacheLine = 64;
    if (static_cast<std::size_t>(block_end_ - from) < size) return;
#pragma GCC unroll 4
    for (std::size_t at = 0; at < size; at += kCacheLine) __builtin_prefetch(from + at, 1);
  }
  static ScratchBuffer make_ring(std::size_t size);
  KeptDatagram* ring() const { return reinterpret_cast<KeptDatagram*>(ring_.data()); }
  std::uint8_t* start_block(std::size_t datagram_bytes);
  void resize_ring(std::size_t size);

  std::size_t block_bytes_;
  bool expects_only_one_ = false;
  std::size_t bytes_in_blocks_ = 0;
  std::uint64_t first_ = 1;
  std::uint64_t end_ = 1;
  std::uint64_t newest_block_ = 1;
  ScratchBuffer ring_ = make_ring(kSmallestRing);  // By the counter's low bits.
  std::uint64_t mask_ = kSmallestRing - 1;
  boost::circular_buffer<Block> blocks_;
  std::uint8_t* block_end_ = nullptr;  // Of the newest.
  std::vector<Block> spare_;           // A stack, so that the block that is used next is still in the cache.
  std::size_t fewest_spare_ = 0;
  std::size_t most_kept_ = 0;
};

}  // namespace plantain
