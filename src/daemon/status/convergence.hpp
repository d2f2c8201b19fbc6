// Times convergence in service, from this router's side. It belongs to the control thread.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "common/base/time.hpp"

namespace plantain {

struct Histogram {
  static constexpr std::array<Duration, 14> kBounds = {100us, 250us, 500us, 1ms,   2500us, 5ms, 10ms,
                                                       25ms,  100ms, 250ms, 500ms, 1s,     2s,  5s};

  void add(Duration value) {
    ++counts[std::lower_bound(kBounds.begin(), kBounds.end(), value) - kBounds.begin()];
    sum += value;
  }

  std::array<std::uint64_t, kBounds.size() + 1> counts{};  // The last is for anything longer.
  Duration sum{};
};

class Convergence {
 public:
  void heard_change(Instant now) {
    if (!unsettled_since_) unsettled_since_ = now;
    heard_in_this_turn_ = true;
  }

  // A turn of the control loop that began at `woke` has published new routes. Those that wait their turn
  // in an ordered update come in a later turn, and count towards settling only.
  void published_routes(Instant woke, Instant now) {
    if (heard_in_this_turn_) install_.add(now - woke);
  }

  bool is_unsettled() const { return unsettled_since_.has_value(); }

  void end_turn(bool idle, Instant now) {
    heard_in_this_turn_ = false;
    if (!idle || !unsettled_since_) return;
    settle_.add(now - *unsettled_since_);
    unsettled_since_.reset();
  }

  // From waking up with a change to forwarding on new routes.
  const Histogram& install() const { return install_; }
  // From the first change of a burst until every route and path is final.
  const Histogram& settle() const { return settle_; }

 private:
  std::optional<Instant> unsettled_since_;
  bool heard_in_this_turn_ = false;
  Histogram install_;
  Histogram settle_;
};

}  // namespace plantain
