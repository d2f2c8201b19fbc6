#include "core/linkstate/echo_check.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kBetweenRequests = 10ms;
// Two requests in a row may go unanswered.
constexpr Duration kEchoLasts = 3 * kBetweenRequests;
// For a control thread to get a core.
constexpr Duration kEchoGrace = 5ms;
// A host that has held up its control thread once will do so again.
constexpr Duration kSlowEchoMemory = 10s;

}  // namespace

void EchoCheck::follow(bool is_in_question, Instant now) {
  if (std::exchange(is_in_question_, is_in_question) == is_in_question) return;
  next_request_ = is_in_question ? now : kNever;
  if (is_in_question) due_ = kNever;
}

void EchoCheck::note_request(Duration round_trip, Instant now) {
  next_request_ = now + kBetweenRequests;
  if (!is_answered(now)) due_ = std::min(due_, now + round_trip + kEchoGrace);
}

void EchoCheck::hear_echo(bool are_workers_late, Instant now) {
  if (now > std::exchange(due_, kNever)) distrusted_until_ = now + kSlowEchoMemory;
  answered_ = now;
  if (are_workers_late) excused_until_ = now + kEchoLasts;
}

bool EchoCheck::is_answered(Instant now) const { return now < answered_ + kEchoLasts; }

}  // namespace plantain
