#include "core/linkstate/loss_meter.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr std::uint64_t kLossWeight = 700;
// One burst, however long, is one incident, and it takes three to condemn a link.
constexpr std::uint64_t kIncidentWeight = 700;
constexpr std::uint64_t kLossyScore = 1401;
// So many must arrive before a lossy link is trusted again: all but impossible at 1% loss.
constexpr std::uint64_t kMaxScore = 1800;
// A link that has just lost again needs no probes to tell that it is still bad.
constexpr Duration kProbePause = 400ms;
// Any longer, and probing and installing would no longer fit into the time for recovery.
constexpr Duration kLongestWaitForProbes = 700ms;

}  // namespace

std::uint64_t LossMeter::sample(const ReplayWindow& beats, const DataArrivals& data) {
  const auto [arrived, lost] = counter_.sample(beats, data);
  if (lost * kLossWeight > arrived) return lost;
  score_ -= std::min(score_, arrived - lost * kLossWeight);
  if (score_ == 0) lossy_ = false;
  return 0;
}

void LossMeter::charge_loss(std::uint64_t datagrams, Instant now) {
  score_ += std::min(datagrams * kLossWeight, kIncidentWeight);
  if (score_ >= kLossyScore) {
    score_ = kMaxScore;
    lossy_ = true;
  }
  last_loss_ = now;
}

void LossMeter::charge_flap(Instant now) { charge_loss(kIncidentWeight, now); }

void LossMeter::go_without_probes(Instant now) {
  if (now - last_loss_ >= kLongestWaitForProbes) lossy_ = false;
}

bool LossMeter::wants_probes(Instant now) const {
  return score_ > 0 && (!lossy_ || now - last_loss_ >= kProbePause);
}

}  // namespace plantain
