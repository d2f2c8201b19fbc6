#include "core/link/health/sudden_loss.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr std::size_t kFewestPeriods = 3;
constexpr double kFewestMissed = 8;
// In time at the policer's rate. Allowing for more would excuse real loss for longer after traffic rises.
constexpr Duration kDeepestBucket = 400ms;
// Later the sender has slowed down, and what arrives is less than a policer's rate.
constexpr std::size_t kPeriodsAtFullRate = 1s / kReviewInterval;

void add_to(ClassTallies& sum, const ClassTallies& part) {
  for (std::size_t index = 0; index < kTrafficClasses; ++index) sum[index].add(part[index]);
}

ClassTally sum_of(const ClassTallies& classes) {
  ClassTally sum;
  for (const ClassTally& each : classes) sum.add(each);
  return sum;
}

bool is_calm(const ClassTallies& classes) {
  const ClassTally all = sum_of(classes);
  return all.missed <= all.sent * kHarmlessLoss / 4;
}

}  // namespace

void ClassTally::add(const ClassTally& other) {
  sent += other.sent;
  missed += other.missed;
  arrived += other.arrived;
  bytes += other.bytes;
}

ClassTallies SuddenLoss::recent() const {
  ClassTallies sum;
  for (const ClassTallies& period : recent_) add_to(sum, period);
  return sum;
}

void SuddenLoss::add(const ClassTallies& period, bool is_link_full) {
  if (const ClassTallies before = recent(); is_calm(before)) {
    // One that is young may not have lost enough yet to end the calm.
    if (spell_ && spell_->periods >= kFewestPeriods) spell_.reset();
    if (!spell_ && !is_calm(period)) spell_ = Spell{before, !is_link_full};
  }
  for (std::size_t index = 0; index < kTrafficClasses; ++index)
    arrived_bytes_[next_ % kRememberedPeriods][index] = static_cast<float>(period[index].bytes);
  recent_[next_++ % kCalmPeriods] = period;
  if (may_be_a_bucket() && ++spell_->age <= kPeriodsAtFullRate)
    spell_->may_be_a_bucket = !rules_out_a_bucket();
  if (!spell_ || spell_->share) return;
  add_to(spell_->since, period);
  ++spell_->periods;
  spell_->lossy_periods += is_calm(period) ? 0 : 1;
  if (spell_->lossy_periods >= kFewestPeriods && sum_of(spell_->since).missed >= kFewestMissed)
    spell_->share = judge(*spell_);
}

// The underlay may limit any class, or all together, so what each has gained counts.
double SuddenLoss::judge(const Spell& spell) {
  double gained = 0;
  double lost = 0;
  double share = 0;
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    const ClassTally& before = spell.before[index];
    const ClassTally& since = spell.since[index];
    const double usual = before.bytes_of(before.sent) * static_cast<double>(spell.periods) / kCalmPeriods;
    // A class of which nothing arrived may have begun only now.
    gained +=
        since.arrived > 0 ? std::max(since.bytes_of(since.sent) - usual, 0.0) : since.sent * kUsualDatagram;
    lost += since.bytes_of(since.missed);
    if (since.missed >= kFewestMissed / 2) share = std::max(share, since.missed / since.sent);
  }
  return gained < lost / 2 ? share : 0;
}

// While a policer drops, it passes exactly its rate. All that it has passed beyond that came from its bucket.
bool SuddenLoss::rules_out_a_bucket() const {
  if (next_ < kFewestPeriods) return false;
  ClassTallies lately;
  for (std::size_t age = 1; age <= kFewestPeriods; ++age) {
    const ClassTallies& period = recent_[(next_ - age) % kCalmPeriods];
    if (is_calm(period)) return false;
    add_to(lately, period);
  }
  const auto policed = [&](const auto& bytes_of) {
    double bytes = 0;
    for (std::size_t index = 0; index < kTrafficClasses; ++index)
      bytes += lately[index].missed > 0 ? bytes_of(index) : 0;
    return bytes;
  };
  const double per_period = policed([&](std::size_t index) { return lately[index].bytes; }) / kFewestPeriods;
  double taken = 0;
  for (std::size_t step = 0; step < kRememberedPeriods; ++step) {
    const auto& arrived = arrived_bytes_[(next_ + step) % kRememberedPeriods];
    taken = std::max(taken + policed([&](std::size_t index) { return arrived[index]; }) - per_period, 0.0);
    if (taken > per_period * (kDeepestBucket / 1.0s) / (kReviewInterval / 1.0s)) return true;
  }
  return false;
}

}  // namespace plantain
