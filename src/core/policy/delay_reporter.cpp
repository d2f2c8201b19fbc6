#include "core/policy/delay_reporter.hpp"

#include <utility>

#include "core/balance/link_reading.hpp"

namespace plantain {
namespace {

constexpr int kLeastReadings = 8;
constexpr Duration kLeastChange = 500us;
constexpr int kLeastChangeDivisor = 10;

}  // namespace

DelayUnits DelayReporter::Readings::judge(DelayUnits told) const {
  if (count < kLeastReadings) return told;
  const Duration before = told * kDelayUnit;
  // The more the readings scatter, the less it means that all of them missed.
  const Duration margin = kLeastChange + before / kLeastChangeDivisor + (most - least) / 2;
  if (told != kNoDelayTold && least <= before + margin && most >= before - margin) return told;
  return std::clamp<Duration::rep>(least / kDelayUnit, 1, kLongestDelay);
}

bool DelayReporter::advance(const RouterSettings& router, bool is_wanted, RoundTrips read, Instant now) {
  const bool asks = router.mode == Mode::kMultipath &&
                    std::ranges::count(router.classes, PathChoice::kFastest, &ClassSettings::paths) != 0;
  if (!asks && !is_wanted) {
    window_.clear();
    window_end_ = kNever;
    return std::exchange(report_, {}) != DelayReport{};
  }
  const bool has_new_wish = std::exchange(report_.asks, asks) != asks;
  if (now < next_reading_) return has_new_wish;
  next_reading_ = now + kShortestReadingInterval;
  window_end_ = std::min(window_end_, now + kWindow);
  for (const PortSettings& port : router.ports) {
    const Duration round_trip = read(port.number);
    if (round_trip <= 0s) continue;
    Readings& seen = window_[port.number];
    seen = {std::min(seen.least, round_trip), std::max(seen.most, round_trip), seen.count + 1};
  }
  // Slow beats make for a longer window.
  return (++rounds_ >= kLeastReadings && now >= window_end_ && end_window(router)) || has_new_wish;
}

// A link that is down keeps its delay, which is then known at its return.
bool DelayReporter::end_window(const RouterSettings& router) {
  std::vector<LinkDelay> links;
  for (const PortSettings& port : router.ports) {
    const auto told = std::ranges::find(report_.links, port.number, &LinkDelay::port);
    const DelayUnits units =
        window_[port.number].judge(told != report_.links.end() ? told->units : kNoDelayTold);
    if (units != kNoDelayTold) links.push_back({port.number, units});
  }
  window_.clear();
  rounds_ = 0;
  window_end_ = kNever;
  return std::exchange(report_.links, links) != links;
}

}  // namespace plantain
