#include "core/link/queue/grant.hpp"

#include <cmath>
#include <utility>

namespace plantain {
namespace {

constexpr double kMemorySeconds = 0.5;
// A queue stands if nothing waited less, and is then to drain within the second time.
constexpr double kAllowedWaitSeconds = 0.05;
constexpr double kDrainingSeconds = 1;
constexpr double kLeastShare = 0.5;
constexpr double kShareAfterOverflow = 0.9;
// The share grows by this much for each second without an excess.
constexpr double kGrowth = 1;
constexpr double kUsedShare = 0.5;
// Every lane gets this much more, so light links are spared, and heavy ones come to equal shares.
constexpr double kHarmlessRate = kSlowestLink;
// Soon after this, a worker that is behind drops what it reads.
constexpr double kLongestWaitSeconds = 0.5;

// Both are in seconds of the grant.
constexpr double kGrantedBurstSeconds = 0.1;
constexpr double kDebtForEachHop = 0.05;
constexpr double kMostHopsCounted = 6;

}  // namespace

void Grantor::review(const Worker& worker, Instant now) {
  const bool has_overflowed = worker.socket_dropped > last_review_;
  const double seconds = std::min(now - std::exchange(last_review_, now), kSheddingLasts) / 1.0s;
  const auto read = static_cast<double>(std::exchange(bytes_read_, 0));
  const Duration least_wait = std::exchange(least_wait_, Duration::max());
  const double wait = least_wait == Duration::max() ? 0 : least_wait / 1.0s;
  const bool stands = wait > kAllowedWaitSeconds;
  const bool still_stands = std::exchange(had_standing_queue_, stands) && stands;

  // What it read while it had time to spare is no measure of what it can.
  const double kept = grant_ > 0 || still_stands ? std::exp(-seconds / kMemorySeconds) : 0.5;
  recent_bytes_ = recent_bytes_ * kept + read;
  recent_seconds_ = recent_seconds_ * kept + seconds;

  if (worker.is_behind && now >= std::exchange(last_behind_, now) + kSheddingLasts) behind_since_ = now;
  const bool is_no_hiccup =
      worker.is_behind && (wait > kLongestWaitSeconds || now >= behind_since_ + kLongestHiccup);
  if (is_no_hiccup || (grant_ > 0 && (still_stands || has_overflowed))) last_excess_ = now;
  // A limit that is lifted while the sender presses on it would bring the whole overload back at once.
  const bool is_used = grant_ > 0 && read > kUsedShare * seconds * static_cast<double>(grant_);
  grant_ = 0;
  if (now >= last_excess_ + kSheddingLasts && !is_used) return;
  const double share =
      1 + (kAllowedWaitSeconds - wait) / kDrainingSeconds + kGrowth * ((now - last_excess_) / 1.0s);
  grant_ = std::llround(std::max(has_overflowed ? std::min(share, kShareAfterOverflow) : share, kLeastShare) *
                            recent_bytes_ / recent_seconds_ +
                        kHarmlessRate);
}

void Grantee::hear(std::uint64_t grant, Instant now) {
  if (!is_limited(now)) {
    balance_ = kUsualDatagram;
    credited_ = now;
  }
  rate_ = static_cast<double>(grant);
  ends_ = grant > 0 ? now + kSheddingLasts : now;
}

bool Grantee::admits(ProtectedTraffic::Kind kind, unsigned hops, std::size_t bytes, Instant now) {
  // The neighbour pays for each message, so it must get runs of packets and not an even trickle.
  constexpr Duration kInstalment = 20ms;
  if (now >= credited_) {
    // A worker that seldom gets a core may use all that was granted since its last round.
    const Duration missed = std::min(now - std::exchange(credited_, now + kInstalment), kOverloadLasts);
    const double credit = rate_ * ((missed + kInstalment) / 1.0s);
    balance_ = std::min(balance_ + credit, std::max(rate_ * kGrantedBurstSeconds, credit));
  }
  const double most_debt = rate_ * kDebtForEachHop * std::min<double>(hops, kMostHopsCounted);
  if (balance_ <= -most_debt && !protected_traffic_.include(kind)) return false;
  balance_ -= static_cast<double>(bytes);
  protected_traffic_.note_passed(kind, bytes);
  return true;
}

}  // namespace plantain
