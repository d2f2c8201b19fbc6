#pragma once

#include <cstdint>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/time.hpp"

namespace plantain::sim {

struct Datagram {
  Instant arrival;
  PortNumber port{};  // The receiver's end of the link that carries it.
  Bytes bytes;
};

// A UDP socket, together with what is still on the wire towards it. A reader always reads it empty,
// so what a full buffer would have dropped can be worked out at the read, and an arrival costs no event.
class Socket {
 public:
  // With several `buffers` it is a SocketGroup: each datagram is dealt to one of them at random.
  explicit Socket(std::size_t buffer_bytes, std::size_t buffers = 1)
      : buffer_bytes_(buffer_bytes), buffers_(buffers) {}

  void expect(Datagram datagram);
  Instant next_arrival() const { return head_ < queue_.size() ? queue_[head_].arrival : kNever; }
  // Appends to `batch` what has arrived by `now` and found room.
  void read(Instant now, std::vector<Datagram>& batch);
  // What a cut fibre was carrying.
  void lose_in_flight(PortNumber port, Instant now);

  std::uint64_t overflows() const { return overflows_; }

 private:
  std::size_t buffer_bytes_;
  std::size_t buffers_;
  std::vector<Datagram> queue_;  // From `head_` on, in order of arrival.
  std::size_t head_ = 0;
  std::uint64_t overflows_ = 0;
};

}  // namespace plantain::sim
