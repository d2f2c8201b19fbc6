#include "core/link/health/class_loss_detector.hpp"

#include <algorithm>

#include "common/base/ids.hpp"

namespace plantain {
namespace {

// Together, how far an underlay may hold one class behind another.
constexpr std::size_t kStrikes = 6;
constexpr Duration kStrikeSpacing = 100ms;
// Enough for the longest round trip besides.
constexpr std::size_t kMostWitnesses = 32;

}  // namespace

void ClassLossDetector::note_sent(TrafficClass traffic_class, Instant now) {
  ++classes_[raw(traffic_class)].sends_since_strike;
  std::vector<Instant>& witnesses = classes_[raw(traffic_class)].witnesses;
  if (witnesses.empty() || (now >= witnesses.back() + kStrikeSpacing && witnesses.size() < kMostWitnesses))
    witnesses.push_back(now);
}

void ClassLossDetector::note_answer(TrafficClass traffic_class, Instant sent, bool is_overloaded) {
  Class& own = classes_[raw(traffic_class)];
  std::erase_if(own.witnesses, [&](Instant witness) { return witness <= sent; });
  own.strikes = 0;
  for (Class& other : classes_) {
    // A flood may crowd out all of a few, but hardly all of many.
    const bool may_be_chance = is_overloaded && other.sends_since_strike < kStrikes;
    const Duration spacing = may_be_chance ? kStrikeSpacing * 5 / 2 : kStrikeSpacing;
    const bool is_overtaken = other.strikes < other.witnesses.size() && other.witnesses[other.strikes] < sent;
    if (!is_overtaken || sent < other.last_strike + spacing) continue;
    other.last_strike = sent;
    other.sends_since_strike = 0;
    ++other.strikes;
  }
}

bool ClassLossDetector::is_any_shut_out() const {
  return std::ranges::any_of(classes_, [](const Class& each) { return each.strikes >= kStrikes; });
}

}  // namespace plantain
