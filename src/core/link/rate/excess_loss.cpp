#include "core/link/rate/excess_loss.hpp"

#include <cmath>

namespace plantain {
namespace {

// A dip would take too long to tell whether it ends less than this.
constexpr double kStrayLoss = 0.04;
constexpr double kMostOwnLoss = 0.6;

}  // namespace

void ExcessLoss::add(const Round& round, bool is_probing) {
  const Losses& losses = round.losses;
  const double allowed = (tolerated() + (is_probing ? 0 : kStrayLoss)) * losses.count;
  // As many as were overtaken may only seem lost in the next round.
  excess_ = std::max(excess_ + losses.missing - allowed, -round.overtaken);
  if (losses.missing <= 0 && !round.is_behind)
    excess_ = std::min(excess_ - losses.count * kStrayLoss, kConvincing);
  shortfall_ = std::max(shortfall_ + own() / 2 * losses.count - std::max(losses.missing, 0.0), 0.0);
  calm_ = shortfall_ > 0 ? calm_ + losses : Losses{};
  if (shortfall_ < kConvincing) return;
  in_dips_ = std::exchange(calm_, {});
  shortfall_ = 0;
}

bool ExcessLoss::is_convincing(double count, bool is_probing) const {
  return excess_ > kConvincing / (is_probing ? 2 : 1) * (1 + std::sqrt(count * own()) / 2);
}

double ExcessLoss::own() const { return std::min(in_dips_.share(), kMostOwnLoss); }

}  // namespace plantain
