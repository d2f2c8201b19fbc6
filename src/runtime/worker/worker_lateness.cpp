#include "runtime/worker/worker_lateness.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kPeriod = 1s;
// Shorter ones are common on a busy host, and telling the neighbours of each would take more CPU than it has.
constexpr Duration kUsualOverrun = 150ms;

}  // namespace

bool WorkerLateness::note_round(Instant now, Duration late, Instant next_round) {
  Duration worst = recent();
  if (now >= period_began_ + kPeriod) {
    period_began_ = now;
    told_ = worst = std::exchange(worst_of_period_, {});
  }
  worst_of_period_ = std::max(worst_of_period_, late);
  recent_.store(std::max(worst, late), std::memory_order_relaxed);
  next_round_.store(next_round, std::memory_order_relaxed);
  if (late <= 2 * told_) return false;
  told_ = late;
  return true;
}

void WorkerLateness::expect_round(Instant now) {
  if (next_round_.load() > now) next_round_ = now;
}

Duration WorkerLateness::overdue(Instant now) const {
  const Instant due = next_round_.load(std::memory_order_relaxed);
  return due < now - kUsualOverrun ? now - due : Duration{};
}

}  // namespace plantain
