// What all of a link's workers have waiting for its pace. Only the whole tells whether the link has room, and
// whose turn it is (rule L7).
#pragma once

#include <vector>

#include "core/link/base/link_terms.hpp"
#include "core/link/base/shared_part.hpp"
#include "core/link/rate/class_turns.hpp"

namespace plantain {

// Longer than a stall, and short enough for a packet to be of use.
inline constexpr Duration kLongestQueue = 500ms;

class LinkBacklog {
 public:
  struct Waiting {
    std::size_t bytes = 0;
    Instant since = kNever;
  };
  using ByClass = std::array<Waiting, kTrafficClasses>;

  struct Total {
    std::array<std::size_t, kTrafficClasses> bytes{};
    // It is neither a burst nor draining, so the link has no room for it.
    bool is_standing = false;
    // What each class gets of the link while it stands, and otherwise infinite.
    std::array<double, kTrafficClasses> rates{kUnpaced, kUnpaced, kUnpaced, kUnpaced};
  };
  // `rate` is infinite while the link is not known to be full, or is silent.
  Total note_waiting(unsigned worker, const ByClass& waiting, double rate, Instant now);

  ClassTurns turns_for(unsigned worker) const;
  void note_served(unsigned worker, TrafficClass traffic_class, std::size_t bytes, double rate, Instant now);

 private:
  double part_of(std::size_t index) const;
  void spare_idle_time(Instant now);
  void judge(std::size_t bytes, bool is_empty, double rate, Instant now);

  std::vector<ByClass> by_worker_;
  ClassTurns turns_;
  std::array<double, kTrafficClasses> parts_{};  // Of what was sent lately.

  Instant judged_{};
  Instant busy_until_{};
  Instant long_since_ = kNever;
  Instant last_spared_{};
  Duration spared_{};  // The backlog that a burst or a stall explains.
  bool is_standing_ = false;
};

using SharedBacklog = SharedPart<LinkBacklog, &LinkSession::Shared::backlog>;

}  // namespace plantain
