#include "daemon/process/watched_step.hpp"

#include <algorithm>
#include <array>

namespace plantain {
namespace {

constexpr Instant kFree{};
// More than a router has such threads.
std::array<std::atomic<Instant>, 16> beginnings;

}  // namespace

WatchedStep::WatchedStep(Instant now) {
  for (std::atomic<Instant>& place : beginnings) {
    if (Instant free = kFree; !place.compare_exchange_strong(free, now)) continue;
    began_ = &place;
    return;
  }
}

WatchedStep::~WatchedStep() {
  if (began_ != nullptr) *began_ = kFree;
}

Duration WatchedStep::longest(Instant now) {
  Duration longest{};
  for (const Instant began : beginnings) {
    if (began != kFree) longest = std::max(longest, now - began);
  }
  return longest;
}

}  // namespace plantain
