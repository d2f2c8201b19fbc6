// What drains and standby add to a link's own penalty, in one router's view (rule T2).
#pragma once

#include "core/routing/graph.hpp"

namespace plantain {

struct EdgePenalty {
  Cost of_link = 0;
  // A drained router counts its drain on the links that lead to it, and so tells its own ways apart as ever.
  bool leaves_other_drained_router = false;
  bool enters_drained_self = false;
  bool is_standby = false;
  bool adds_drains = true;

  constexpr Cost total() const {
    const bool takes_more = of_link == 0 || (of_link == kDrainedPenalty && adds_drains);
    return of_link + (leaves_other_drained_router && takes_more ? kDrainedPenalty : 0) +
           (enters_drained_self ? kDrainedPenalty : 0) + (is_standby ? kStandbyPenalty : 0);
  }
};

}  // namespace plantain
