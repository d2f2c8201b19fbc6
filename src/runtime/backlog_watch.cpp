#include "runtime/backlog_watch.hpp"

#include <utility>

namespace plantain {
namespace {

constexpr Duration kLongWait = 100ms;
constexpr Duration kBetweenLooks = 100ms;
// A stall gives one rise, and a second stall in its wake another.
constexpr unsigned kRisesToBeBehind = 3;

}  // namespace

bool BacklogWatch::note_read(Duration waited, bool has_more, Instant now) {
  if (!has_more || waited < kLongWait) {
    *this = {};
  } else if (now >= last_look_ + kBetweenLooks) {
    const bool has_risen = std::exchange(last_wait_, waited) < waited;
    rises_ = std::exchange(has_overflowed_, false) || has_risen ? rises_ + 1 : 0;
    last_look_ = now;
  }
  return rises_ >= kRisesToBeBehind;
}

}  // namespace plantain
