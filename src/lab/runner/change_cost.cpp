#include "lab/runner/change_cost.hpp"

#include <cmath>
#include <vector>

namespace plantain {
namespace {

double control_cores(const Usage& span) { return span.control_seconds / seconds_of(span); }

double standard_error(const std::vector<double>& samples, double mean) {
  double squares = 0;
  for (const double sample : samples) squares += (sample - mean) * (sample - mean);
  const auto count = static_cast<double>(samples.size());
  return std::sqrt(squares / (count - 1) / count);
}

}  // namespace

ChangeCost change_cost(std::span<const UsageSlice> slices) {
  ChangeCost cost;
  std::vector<double> quiet_cores;
  for (const UsageSlice& slice : slices) {
    (slice.is_quiet() ? cost.quiet : cost.changing) += slice.used;
    if (slice.is_quiet()) quiet_cores.push_back(control_cores(slice.used));
  }
  if (quiet_cores.size() < 2) return cost;
  const double steady = control_cores(cost.quiet);
  const double seconds = seconds_of(cost.changing);
  cost.cpu = {.above_quiet = from_seconds(cost.changing.control_seconds - steady * seconds),
              .doubt = from_seconds(2 * standard_error(quiet_cores, steady) * seconds)};
  return cost;
}

}  // namespace plantain
