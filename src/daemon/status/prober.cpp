#include "daemon/status/prober.hpp"

#include <sodium.h>

namespace plantain {

// A random start, so that an answer to this router's last life matches nothing.
Prober::Prober(DataPlane& data) : data_(data), next_token_(randombytes_random()) {}

std::future<ProbeResult> Prober::send(Probe probe) {
  const Instant now = std::chrono::steady_clock::now();
  std::erase_if(waiting_, [&](const auto& entry) { return now - entry.second.sent > 2 * kLongestProbeWait; });
  probe.token = next_token_++;
  Waiting& waiting = waiting_[probe.token] = {.sent = now};
  data_.send_probe(std::move(probe));
  return waiting.result.get_future();
}

void Prober::take_answers() {
  const Instant now = std::chrono::steady_clock::now();
  for (ProbeAnswer& answer : data_.take_probe_answers()) {
    auto entry = waiting_.extract(answer.token);
    if (entry) entry.mapped().result.set_value({std::move(answer), now - entry.mapped().sent});
  }
}

}  // namespace plantain
