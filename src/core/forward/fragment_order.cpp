#include "core/forward/fragment_order.hpp"

namespace plantain {
namespace {

// Deadlines that fall by little are not passed forward, so that each record's is lowered only a few times.
constexpr Duration kDeadlineSlack = 20ms;

// The links so far are at least half as long as the waits for their repairs, so those may take two thirds of
// the time. The earlier links are also taken to be as long as this one.
Duration longest_wait(Duration waited_before, Duration round_trip) {
  constexpr Duration kInTime = 1s - 2 * kDeadlineSlack;
  const Duration on_any_links = FragmentOrder::kLongestWait - 2 * waited_before;
  if (round_trip == 0ns) return on_any_links;
  const Duration in_fibre = (std::max(waited_before, round_trip) + round_trip) / 2;
  return std::max(on_any_links, kInTime - std::max(in_fibre, kInTime / 3) - waited_before);
}

}  // namespace

void FragmentOrder::hold(ByteView record, const Crossing& crossing, bool may_grow, Instant now, Pass pass,
                         Duration waited_before, Duration round_trip) {
  Held held{{record.begin(), record.end()}, crossing, now};
  const Instant deadline = held.deadline = held.but_for_repair() + longest_wait(waited_before, round_trip);
  bytes_ += held.size();
  Stream& stream = streams_[crossing.progress.stream];
  auto ahead = stream.waiting.emplace(std::pair(crossing.begins_in, crossing.is_joined), std::move(held));
  while (ahead != stream.waiting.begin() && (--ahead)->second.deadline > deadline + kDeadlineSlack)
    ahead->second.deadline = deadline;
  while (!stream.waiting.empty() && (bytes_ > kMostBytes || !may_grow)) release_first(stream, now, pass);
}

void FragmentOrder::release(StreamProgress progress, Instant now, Pass pass) {
  const auto stream = streams_.find(progress.stream);
  if (stream == streams_.end()) return;
  stream->second.settled = progress.settled;
  if (release_due(stream->second, now, pass) == kNever) streams_.erase(stream);
}

Instant FragmentOrder::age(Instant now, Pass pass) {
  Instant next = kNever;
  for (auto& [name, stream] : streams_) next = std::min(next, release_due(stream, now, pass));
  absl::erase_if(streams_, [](const auto& entry) { return entry.second.waiting.empty(); });
  return next;
}

// They leave twice as fast as they came. A round trip's worth at once would overflow their receiver's socket.
Instant FragmentOrder::release_due(Stream& stream, Instant now, Pass pass) {
  for (; !stream.waiting.empty(); release_first(stream, now, pass)) {
    const auto& [place, held] = *stream.waiting.begin();
    Instant due = held.deadline;
    if (place.first > stream.settled) {
      stream.resumed = kNever;
    } else {
      if (stream.resumed == kNever) {
        stream.resumed = now;
        stream.resumed_from = held.but_for_repair();
      }
      due = std::min(due, stream.resumed + (held.but_for_repair() - stream.resumed_from) / 2);
    }
    if (now < due) return due;
  }
  return kNever;
}

void FragmentOrder::release_first(Stream& stream, Instant now, Pass pass) {
  Held held = std::move(stream.waiting.extract(stream.waiting.begin()).mapped());
  bytes_ -= held.size();
  held.crossing.repair_delay += now - held.since;
  pass(held.record, held.crossing);
}

}  // namespace plantain
