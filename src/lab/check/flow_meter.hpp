// Follows the watched pairs' flows from path to path: how many move, and when they spread again.
#pragma once

#include "lab/check/spreading_judge.hpp"
#include "lab/check/watched_pair.hpp"

namespace plantain {

struct FlowMoves {
  std::uint64_t flows = 0;
  std::uint64_t moves = 0;            // At most one for a flow between two events.
  std::uint64_t untouched_moves = 0;  // Off a path that no recent event had touched.
};

class FlowMeter {
 public:
  FlowMeter(const Evidence& evidence, const SpreadingDuties& duties)
      : evidence_(evidence), duties_(duties), spreading_(duties.size()) {}

  void measure(const WatchedPair& watched);
  void add_to(Report& report, FlowMoves& moves) const;

 private:
  struct Spreading {
    std::optional<Duration> slowest;
    std::size_t never = 0;
  };

  void count_moves(const WatchedPair& watched);
  void time_spreading(const WatchedPair& watched);
  bool was_touched(const LinkPath& path, Duration from, Duration to) const;

  const Evidence& evidence_;
  const SpreadingDuties& duties_;
  FlowMoves moves_;
  std::vector<Spreading> spreading_;  // By window.
};

}  // namespace plantain
