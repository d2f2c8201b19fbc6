#include "runtime/worker/intake_gate.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr std::uint64_t kForwardedPerRefused = 16;
constexpr Duration kRationingLasts = 1s;

}  // namespace

void IntakeGate::begin_round(bool is_short_of_cpu, std::uint64_t packets) {
  const std::uint64_t handled = packets - std::exchange(packets_, packets);
  const std::uint64_t forwarded = handled - std::min(handled, std::exchange(refused_, 0));
  was_left_unread_ = std::exchange(has_more_, false);
  allowed_ = is_short_of_cpu ? forwarded / kForwardedPerRefused : UINT64_MAX;
}

void IntakeGate::note_read(std::uint64_t refused, Instant now) {
  refused_ += refused;
  if (is_closed()) rations_until_ = now + kRationingLasts;
}

void IntakeGate::note_wait(Duration waited, bool has_more, Instant now) {
  backlog_.note_read(waited, has_more, now);
  has_more_ = has_more;
  const bool goes_on = is_rationing(now) && was_left_unread_;
  if (backlog_.is_hopeless(waited) || goes_on) rations_until_ = now + kRationingLasts;
}

}  // namespace plantain
