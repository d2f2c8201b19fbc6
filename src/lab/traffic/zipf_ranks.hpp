#pragma once

#include <cstdint>

namespace plantain {

// The ranks first, first + step, ... (`count` of them) of a Zipf distribution, without a table. The
// first has its exact weight, rank^-skew; the others the integral around them, which is within 4% at skew 1.
class ZipfRanks {
 public:
  ZipfRanks(double skew, double first, double step, std::uint64_t count);

  double total_weight() const { return first_weight_ + rest_weight_; }
  // Which of them, from 0, holds the point `fraction` of the total weight.
  std::uint64_t pick(double fraction) const;

 private:
  double integral(double rank) const;
  double inverse_integral(double area) const;

  double exponent_;  // 1 - skew
  double first_;
  double step_;
  std::uint64_t count_;
  double first_weight_;
  double rest_start_;
  double rest_weight_;
};

}  // namespace plantain
