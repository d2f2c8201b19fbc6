#include "lab/emulation/emulated_link.hpp"

#include <cmath>

namespace plantain {

LinkConditions EmulatedLink::conditions() const {
  return {.delay = delay_.load(kRelaxed),
          .impairment = {.loss = loss_.load(kRelaxed),
                         .duplicate = duplicate_.load(kRelaxed),
                         .reorder = reorder_.load(kRelaxed),
                         .max_datagram = max_datagram_.load(kRelaxed),
                         .burst = burst_beyond_first_.load(kRelaxed) + 1,
                         .rate_mbps = rate_mbps_.load(kRelaxed),
                         .data_only = data_only_.load(kRelaxed)},
          .cut = cut_.load(kRelaxed),
          .carrier = !dark_.load(kRelaxed),
          .data_delay = data_delay_.load(kRelaxed),
          .capacity_mbps = capacity_mbps_.load(kRelaxed),
          .queue = queue_.load(kRelaxed)};
}

void EmulatedLink::set(const LinkConditions& conditions) {
  const Impairment& impairment = conditions.impairment;
  const Impairment before = this->conditions().impairment;
  delay_ = conditions.delay;
  data_delay_ = conditions.data_delay;
  queue_ = conditions.queue;
  capacity_mbps_ = conditions.capacity_mbps;
  data_only_ = impairment.data_only;
  loss_ = impairment.loss;
  duplicate_ = impairment.duplicate;
  reorder_ = impairment.reorder;
  max_datagram_ = impairment.max_datagram;
  burst_beyond_first_ = impairment.burst - 1;
  rate_mbps_ = impairment.rate_mbps;
  cut_ = conditions.cut;
  dark_ = !conditions.carrier;
  if (impairment != before) losses_to_come_ = 0;
  // One datagram can fill a very slow link for seconds, which must not outlast its repair.
  if (before.rate_mbps > 0 && impairment.rate_mbps != before.rate_mbps) free_at_ = Instant{};
}

void EmulatedLink::stall(const Stall& stall, Instant now) {
  stall_loss_ = is_stalled(now) ? std::max(stall_loss_.load(), stall.loss) : stall.loss;
  if (stall.holds) held_until_ = std::max(held_until_.load(), stall.until);
  stalled_until_ = std::max(stalled_until_.load(), stall.until);
}

QueueTotals EmulatedLink::totals(Instant now) const {
  const Duration waiting = std::max(free_at_.load(kRelaxed), now) - now;
  return {bytes_.load(kRelaxed), Duration(accepted_time_.load(kRelaxed)) - waiting, dropped_.load(kRelaxed)};
}

Fate EmulatedLink::carry(Channel channel, std::size_t size, Instant now, Random& random) {
  return carry(conditions(), channel, size, now, random);
}

// The queue comes first, so what the link then loses has used it, and what a stall holds does not fill it.
Fate EmulatedLink::carry(const LinkConditions& link, Channel channel, std::size_t size, Instant now,
                         Random& random) {
  if (link.cut) return {};
  const Impairment& impairment = link.impairment;
  const bool is_hit = link.is_impaired() && (channel == Channel::kData || !impairment.data_only);
  if (is_hit && impairment.max_datagram != 0 && size > impairment.max_datagram) return {};

  Duration wait{};
  const double limit_mbps = is_hit ? impairment.rate_mbps : 0;
  if (const double mbps = impairment.rate_mbps > 0 ? limit_mbps : link.capacity_mbps; mbps > 0) {
    const std::optional<Duration> queued = enqueue(mbps, link.queue, size, now);
    if (!queued) return {};
    wait = *queued;
  }
  if (is_stalled(now)) {
    if (random.chance(stall_loss_.load(kRelaxed))) return {};
    wait = std::max(wait, held_until_.load(kRelaxed) - now);
  }
  const Duration delay = wait + link.delay + (is_hit ? link.data_delay : 0s);
  Fate fate{.copies = 1, .delays = {delay, delay}};
  if (!is_hit) return fate;

  if (loses(impairment, random)) return {};
  if (random.chance(impairment.duplicate)) fate.copies = 2;
  for (Duration& each : fate.delays) {
    if (random.chance(impairment.reorder)) each += random.between(kReorderHold / 10, kReorderHold);
  }
  return fate;
}

// Returns how long it takes until the datagram has left. One of any size fits while the backlog is within
// `limit`.
std::optional<Duration> EmulatedLink::enqueue(double mbps, Duration limit, std::size_t size, Instant now) {
  const std::size_t bytes = size + kUnderlayHeaders;
  const Duration sending(std::llround(static_cast<double>(bytes) * 8e3 / mbps));
  Instant free_at = free_at_.load(kRelaxed);
  Instant gone;
  do {
    if (free_at - now > limit) {
      dropped_.fetch_add(1, kRelaxed);
      return std::nullopt;
    }
    gone = std::max(free_at, now) + sending;
  } while (!free_at_.compare_exchange_weak(free_at, gone, kRelaxed));
  bytes_.fetch_add(bytes, kRelaxed);
  accepted_time_.fetch_add(sending.count(), kRelaxed);
  return gone - now;
}

bool EmulatedLink::loses(const Impairment& impairment, Random& random) {
  for (std::uint32_t left = losses_to_come_.load(kRelaxed); left > 0;) {
    if (losses_to_come_.compare_exchange_weak(left, left - 1, kRelaxed)) return true;
  }
  // The chance of beginning a burst that makes `loss` the share lost.
  const double loss = impairment.loss;
  if (!random.chance(loss / (impairment.burst - loss * (impairment.burst - 1)))) return false;
  losses_to_come_.fetch_add(impairment.burst - 1, kRelaxed);
  return true;
}

}  // namespace plantain
