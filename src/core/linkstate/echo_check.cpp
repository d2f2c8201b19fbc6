#include "core/linkstate/echo_check.hpp"

#include <utility>

namespace plantain {
namespace {

constexpr Duration kBetweenRequests = 10ms;
// Two requests in a row may go unanswered.
constexpr Duration kEchoLasts = 3 * kBetweenRequests;

}  // namespace

void EchoCheck::follow(bool is_in_question, Instant now) {
  if (std::exchange(is_in_question_, is_in_question) == is_in_question) return;
  next_request_ = is_in_question ? now : kNever;
}

void EchoCheck::note_request(Instant now) { next_request_ = now + kBetweenRequests; }

void EchoCheck::hear_echo(bool are_workers_late, Instant now) {
  answered_ = now;
  if (are_workers_late) excused_until_ = now + kEchoLasts;
}

bool EchoCheck::is_answered(Instant now) const { return now < answered_ + kEchoLasts; }

}  // namespace plantain
