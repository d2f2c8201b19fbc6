// Tells beats that a full link holds up from beats that have stopped (rule F7). Beats share the underlay's
// queue with data, so a flood can delay or drop them all while the workers go on hearing the neighbour.
#pragma once

#include "core/link/health/silence_detector.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

// Answers that pass a calm link prove that beats would too: the neighbour's control thread then hangs, or its
// ports are blocked. Even a full link is excused only so long, since no news crosses it meanwhile.
inline bool may_be_crowded_out(Instant last_beat, const LinkSession::Shared& workers, const Timers& timers,
                               Instant now) {
  const Duration lately = timers.dead / 2;
  if (now >= workers.heard.load() + lately) return false;
  if (workers.answered.load() < last_beat + lately) return now < last_beat + kDeepestQueue * timers.dead;
  return workers.strained.load() > last_beat && now < last_beat + 4 * timers.dead;
}

}  // namespace plantain
