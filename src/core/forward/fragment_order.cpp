#include "core/forward/fragment_order.hpp"

#include <vector>

namespace plantain {

void FragmentOrder::hold(ByteView record, const Crossing& crossing, bool may_grow, Instant now, Pass pass) {
  Held held{{record.begin(), record.end()}, crossing, now};
  bytes_ += held.size();
  streams_[crossing.progress.stream].emplace(std::pair(crossing.begins_in, crossing.is_joined),
                                             std::move(held));
  if (bytes_ > kMostBytes || !may_grow) release({crossing.progress.stream, UINT64_MAX}, now, pass);
}

void FragmentOrder::release(StreamProgress progress, Instant now, Pass pass) {
  const auto stream = streams_.find(progress.stream);
  if (stream == streams_.end()) return;
  auto& waiting = stream->second;
  while (!waiting.empty() && waiting.begin()->first.first <= progress.settled) {
    Held held = std::move(waiting.extract(waiting.begin()).mapped());
    bytes_ -= held.size();
    held.crossing.repair_delay += now - held.since;
    held.crossing.progress = progress;
    pass(held.record, held.crossing);
  }
  if (waiting.empty()) streams_.erase(stream);
}

// A record's gap opened when the first record behind it came, so the foremost has been delayed longest.
Instant FragmentOrder::age(Instant now, Pass pass) {
  Instant next = kNever;
  std::vector<StreamProgress> overdue;
  for (const auto& [stream, waiting] : streams_) {
    for (const auto& [place, held] : waiting) {
      const Instant deadline = held.since - held.crossing.repair_delay + kLongestWait;
      if (now < deadline) {
        next = std::min(next, deadline);
        break;
      }
      overdue.push_back({stream, place.first});
    }
  }
  for (const StreamProgress& progress : overdue) release(progress, now, pass);
  return next;
}

}  // namespace plantain
