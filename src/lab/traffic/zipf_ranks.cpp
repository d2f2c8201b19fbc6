#include "lab/traffic/zipf_ranks.hpp"

#include <algorithm>
#include <cmath>

namespace plantain {
namespace {

// Closer to 1 than this, the power form of the integral loses its precision and the logarithm is right.
constexpr double kNearlyZero = 1e-6;

}  // namespace

ZipfRanks::ZipfRanks(double skew, double first, double step, std::uint64_t count)
    : exponent_(1 - skew),
      first_(first),
      step_(step),
      count_(count),
      first_weight_(std::pow(first, -skew)),
      rest_start_(integral(first + step / 2)),
      rest_weight_((integral(first + step * (static_cast<double>(count) - 0.5)) - rest_start_) / step) {}

std::uint64_t ZipfRanks::pick(double fraction) const {
  const double beyond_first = fraction * total_weight() - first_weight_;
  if (beyond_first < 0 || count_ == 1) return 0;
  const double rank = inverse_integral(rest_start_ + beyond_first * step_);
  const auto last = static_cast<double>(count_ - 1);
  return static_cast<std::uint64_t>(std::fmin(std::round((rank - first_) / step_), last));
}

double ZipfRanks::integral(double rank) const {
  return std::abs(exponent_) < kNearlyZero ? std::log(rank) : std::pow(rank, exponent_) / exponent_;
}

double ZipfRanks::inverse_integral(double area) const {
  return std::abs(exponent_) < kNearlyZero ? std::exp(area) : std::pow(area * exponent_, 1 / exponent_);
}

}  // namespace plantain
