// Decides whether two upgraded routers have two link-disjoint paths that legacy routers will carry.
// A path is carriable if it repeats no router, uses only clean links, and each unbroken stretch of
// legacy routers in it is the default route from the stretch's first router to its last.
#pragma once

#include "lab/check/connectivity.hpp"

namespace plantain {

enum class Carriable : std::uint8_t { kFound, kImpossible, kUndecided };

// What two paths must not share.
enum class Apart : std::uint8_t { kLinks, kLinksAndRiskGroups };

// Any thread may search.
class CarriableSearch {
 public:
  explicit CarriableSearch(const Snapshot& network, Apart apart = Apart::kLinks);

  // `effort` bounds the steps taken; kUndecided means that they ran out.
  Carriable disjoint_pair(RouterPair pair, std::size_t effort = 200'000'000) const;

 private:
  class Attempt;
  using PlaceIndex = std::uint32_t;

  struct Move {
    LinkIndex link;
    PlaceIndex to;
  };
  // Where a packet can be: at an upgraded router, or at a legacy one within the stretch that began at a
  // given router. Place number r is router r itself, as the first of its stretch if it is legacy.
  struct Place {
    RouterIndex router;
    std::vector<Move> moves;
  };

  void add_stretches(const Snapshot& network, RouterIndex first);

  std::size_t routers_;
  std::size_t links_;
  std::vector<Place> places_;
  std::vector<std::vector<LinkIndex>> groups_;       // The links of each risk group that counts.
  std::vector<std::vector<std::size_t>> groups_of_;  // By link.
};

}  // namespace plantain
