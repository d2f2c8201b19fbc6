#include "lab/check/shams.hpp"

namespace plantain {
namespace {

constexpr Duration kQuiet = 250ms;
// A golden section of the period, so that the links' turns lie evenly in it, however many they are.
constexpr Duration kTurnStep = 1236068us;

}  // namespace

std::optional<Sham> Shams::before(LinkIndex link, Duration time) const {
  const Duration first = kTurnStep * static_cast<std::int64_t>(link) % kRecoveryTime;
  if (time < first) return std::nullopt;
  const Duration at = time - (time - first) % kRecoveryTime;
  const EventList& events = timeline_.events();
  if (at < kQuiet || at + kQuiet > duration_ || events.count_by(at - kQuiet) != events.count_by(at + kQuiet))
    return std::nullopt;
  return Sham{link, at};
}

}  // namespace plantain
