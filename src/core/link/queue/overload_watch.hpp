// Whether a link's neighbour is short of CPU, and what is then shed if it makes no grants (rule L9).
#pragma once

#include "core/link/base/link_constants.hpp"

namespace plantain {

class OverloadWatch {
 public:
  // The neighbour says that it is falling ever further behind.
  void note_behind(Instant now);
  void note_round_trip(Duration round_trip, Instant now);

  // One overflow, as after a stall, is repaired. But now repairs and long queues would only add to the
  // excess.
  bool is_swamped(Instant now) const { return is_lasting_ && now < behind_ + kOverloadLasts / 2; }
  bool may_shed(Instant now) const { return now < sheds_until_; }
  // Whether to refuse any packets. The neighbour has yet to answer for `bytes`, of which the first were
  // queued at `oldest`.
  bool sheds(Instant oldest, std::size_t bytes, Instant now);
  // Those on which least has been spent go first.
  bool refuses(unsigned hops) const { return hops < hops_refused_; }

 private:
  unsigned hops_refused_ = 0;
  Instant behind_ = Instant::min();
  Instant began_{};
  bool is_lasting_ = false;
  Instant sheds_until_{};
  Instant last_look_{};
  bool was_shedding_ = false;
  double shedding_share_ = 0;  // Of the time, lately.
  Duration calm_round_trip_ = Duration::max();
  Duration recent_round_trip_ = Duration::max();
  Instant recent_since_{};
};

}  // namespace plantain
