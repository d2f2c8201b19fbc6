// One stream's datagrams, from when they are begun until nobody needs them: the link's queue, and what may
// have to be sent again. They are written in place, back to back in blocks, so that a burst leaves without a
// copy.
#pragma once

#include <boost/circular_buffer.hpp>
#include <memory>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/time.hpp"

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
  Instant sent;  // The last time.
  std::uint16_t size = 0;
  State state = State::kQueued;
  std::uint8_t attempts = 0;
  std::uint8_t ecn = 0;
  bool starts_block = false;
};

class SendBuffer {
 public:
  explicit SendBuffer(std::size_t block_bytes) : block_bytes_(block_bytes) {}

  // Counters run from 1. Those in [first(), end()) are kept.
  std::uint64_t first() const { return first_; }
  std::uint64_t end() const { return first_ + datagrams_.size(); }
  KeptDatagram& operator[](std::uint64_t counter) { return datagrams_[counter - first_]; }
  const KeptDatagram& operator[](std::uint64_t counter) const { return datagrams_[counter - first_]; }

  // Adds a datagram with room for `most_bytes`. Its size must be set before the next is added.
  KeptDatagram& add(std::size_t most_bytes, Instant now);
  void drop_before(std::uint64_t counter);

  // Frees what has lain unused since the last call.
  void trim();
  std::size_t bytes() const {
    return (blocks_.size() + spare_.size()) * block_bytes_ + datagrams_.capacity() * sizeof(KeptDatagram);
  }

 private:
  using Block = std::unique_ptr<std::uint8_t[]>;

  std::uint8_t* start_block();

  std::size_t block_bytes_;
  std::uint64_t first_ = 1;
  boost::circular_buffer<KeptDatagram> datagrams_;
  boost::circular_buffer<Block> blocks_;
  std::vector<Block> spare_;  // A stack, so that the block that is used next is still in the cache.
  std::size_t fewest_spare_ = 0;
  std::size_t most_kept_ = 0;
};

}  // namespace plantain
