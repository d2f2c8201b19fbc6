#include "runtime/emulated_links.hpp"

#include "core/forward/forwarder.hpp"

namespace plantain {
namespace {

// Beyond this the emulated links lose what is sent, as full ones would.
constexpr std::size_t kMaxBytesInFlight = 64 << 20;

}  // namespace

void EmulatedLinks::send(const Burst& burst) {
  const LinkConditions link = conditions_.get(burst.port);
  if (link.cut) return;
  if (!link.is_impaired()) return send_after(link.delay, burst);
  for_each_segment(burst.datagrams, burst.segment_size, [&](ByteView datagram) {
    const Fate fate = draw_fate(link, datagram.size(), random_);
    for (std::size_t copy = 0; copy < fate.copies; ++copy) {
      send_after(fate.delays[copy], {burst.port, burst.to, datagram, burst.segment_size});
    }
  });
}

void EmulatedLinks::send_after(Duration delay, const Burst& burst) {
  if (delay < kShortestTimedDelay) return sender_.send(burst);
  if (bytes_in_flight_ > kMaxBytesInFlight) return;
  bytes_in_flight_ += burst.datagrams.size();
  Held held{burst};
  held.burst.datagrams = store_.keep(burst.datagrams);
  if (held.burst.datagrams.empty()) {
    held.own_copy.assign(burst.datagrams.begin(), burst.datagrams.end());
    held.burst.datagrams = held.own_copy;
  }
  in_flight_.push(Instant::clock::now() + delay, std::move(held));
}

void EmulatedLinks::release_due(Duration within) {
  if (in_flight_.size() == 0) return;
  in_flight_.release(Instant::clock::now() + within, [&](const Held& held) {
    bytes_in_flight_ -= held.burst.datagrams.size();
    if (!conditions_.get(held.burst.port).cut) sender_.send(held.burst);
    if (held.own_copy.empty()) store_.drop(held.burst.datagrams);
  });
}

void EmulatedLinks::release_scratch() {
  store_.release_scratch();
  in_flight_.release_scratch();
}

}  // namespace plantain
