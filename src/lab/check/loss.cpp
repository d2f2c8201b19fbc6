#include "lab/check/loss.hpp"

#include "lab/check/wording.hpp"

namespace plantain {
namespace {

// Beyond its delay, by reordering and in queues.
constexpr Duration kLongestHold = 50ms;

// A packet that waited in a paused router was lost to the pause, whatever became of it later. One that
// a stopping router passed on was not held at all.
std::optional<Loss> held_up(const Timeline& timeline, const Packet& packet) {
  const Journey& journey = packet.journey;
  const Duration admitted = journey.joined == 0 ? packet.sent + kLongestTransit : journey.hops.front().time;
  if (const auto at = timeline.first_stop(packet.plan.source, packet.sent, admitted))
    return Loss{*at, "source_down"};
  for (std::size_t hop = 1; hop < journey.joined; ++hop) {
    const Hop& from = journey.hops[hop - 1];
    if (const auto at = timeline.first_pause(journey.hops[hop].router, from.time, journey.hops[hop].time)) {
      return Loss{*at, "held_by_paused_router"};
    }
  }
  return std::nullopt;
}

// A packet can wait in a queue, so a link that fails soon after taking it may be what lost it. The benefit
// of that doubt is small if the link is lossy anyway, or had changed more recently than it next fails.
Duration longest_wait(const Timeline& timeline, const Hop& last) {
  if (timeline.link_at(last.link, last.time).lossy) return kLongestHold;
  const std::optional<std::size_t> change = timeline.last_change_of(last.link, last.time);
  if (!change) return kLongestTransit;
  return std::clamp(last.time - timeline.changes()[*change].event.at, kLongestHold, kLongestTransit);
}

Loss lost_on_link(const Evidence& evidence, const Hop& last) {
  const Timeline& timeline = evidence.timeline;
  const LinkTruth& truth = timeline.link_at(last.link, last.time);
  const Duration delay = evidence.topology.links()[last.link].delay + truth.extra_delay;
  const Duration until = last.time + delay + longest_wait(timeline, last);
  if (const auto at = timeline.first_failure(last.link, last.time, until))
    return {*at, "failed_link", last.link};
  if (evidence.link_loads.was_full(last, last.time - kClockDoubt, last.time + kClockDoubt))
    return {last.time, "full_link", last.link};
  if (const auto at = timeline.first_trouble(last.link, last.time, until))
    return {*at, "impaired_link", last.link};
  return {last.time + delay, kLostOnHealthyLink, last.link};
}

}  // namespace

Loss explain_loss(const Evidence& evidence, const Packet& packet) {
  const Journey& journey = packet.journey;
  if (!packet.plan.traced) return {packet.sent + kUntracedFlight, "not_traced"};
  if (const auto loss = held_up(evidence.timeline, packet)) return *loss;
  if (journey.hops.empty()) return {packet.sent, "before_ingress"};

  const Hop& last = journey.hops.back();
  if (packet.outcome == Outcome::kLate) return {last.time, "late"};
  if (packet.outcome == Outcome::kMisdelivered) return {last.time, "misdelivered"};
  if (last.forwards()) return lost_on_link(evidence, last);
  if (!last.delivers()) return {last.time, drop_text(last.visit.drop)};
  const auto stopped = evidence.timeline.first_stop(last.router, last.time, last.time + kLongestTransit);
  return {stopped.value_or(last.time), "after_egress"};
}

}  // namespace plantain
