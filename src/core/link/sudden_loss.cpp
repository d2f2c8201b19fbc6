#include "core/link/sudden_loss.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr std::size_t kFewestPeriods = 3;
constexpr double kFewestMissed = 8;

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

void SuddenLoss::add(const ClassTallies& period) {
  if (const ClassTallies before = recent(); is_calm(before)) {
    // One that is young may not have lost enough yet to end the calm.
    if (spell_ && spell_->periods >= kFewestPeriods) spell_.reset();
    if (!spell_ && !is_calm(period)) spell_ = Spell{before};
  }
  recent_[next_++ % kCalmPeriods] = period;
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

}  // namespace plantain
