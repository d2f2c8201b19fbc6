#include "lab/sim/socket.hpp"

#include <algorithm>
#include <array>

#include "lab/emulation/random.hpp"
#include "runtime/base/socket_count.hpp"

namespace plantain::sim {
namespace {

// Linux charges a socket's buffer for its own bookkeeping too.
constexpr std::size_t kOverheadPerDatagram = 768;

}  // namespace

void Socket::expect(Datagram datagram) {
  std::size_t place = queue_.size();
  while (place > head_ && queue_[place - 1].arrival > datagram.arrival) --place;
  queue_.insert(queue_.begin() + static_cast<std::ptrdiff_t>(place), std::move(datagram));
}

void Socket::read(Instant now, std::vector<Datagram>& batch) {
  std::array<std::size_t, kMostSockets> filled{};
  for (; next_arrival() <= now; ++head_) {
    // Hashed, so that dealing takes nothing from the run's other draws.
    std::size_t& used = filled[scramble(next_arrival().time_since_epoch().count() + head_) % buffers_];
    if (used >= buffer_bytes_) {
      ++overflows_;
      continue;
    }
    used += queue_[head_].bytes.size() + kOverheadPerDatagram;
    batch.push_back(std::move(queue_[head_]));
  }
  if (2 * head_ >= queue_.size()) {
    queue_.erase(queue_.begin(), queue_.begin() + static_cast<std::ptrdiff_t>(head_));
    head_ = 0;
  }
}

void Socket::lose_in_flight(PortNumber port, Instant now) {
  const auto is_lost = [&](const Datagram& datagram) {
    return datagram.port == port && datagram.arrival > now;
  };
  queue_.erase(std::remove_if(queue_.begin() + static_cast<std::ptrdiff_t>(head_), queue_.end(), is_lost),
               queue_.end());
}

}  // namespace plantain::sim
