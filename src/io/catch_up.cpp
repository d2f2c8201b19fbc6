#include "io/catch_up.hpp"

#include "base/thread_priority.hpp"

namespace plantain {
namespace {

constexpr Duration kRaisedTime = 1s;

// A value that an operator has given the thread since stands.
void change_nice(int from, int to) {
  if (thread_nice() == from) set_thread_nice(to);
}

}  // namespace

CatchUp::CatchUp(int raised_nice) : usual_nice_(thread_nice()), raised_nice_(raised_nice) {}

void CatchUp::note_round(Instant now, bool is_starved) {
  if (is_starved) {
    if (!raised_until_) change_nice(usual_nice_, raised_nice_);
    raised_until_ = now + kRaisedTime;
  } else if (raised_until_ && now >= *raised_until_) {
    change_nice(raised_nice_, usual_nice_);
    raised_until_.reset();
  }
}

}  // namespace plantain
