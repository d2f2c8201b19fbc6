// One direction's meter and trial, in a network in which no other link loses.
#pragma once

#include "core/balance/link_trial.hpp"

namespace plantain {

struct LoneLink {
  void note(const LinkReading& reading, Instant now) {
    meter.note(reading, 0, now);
    trial.note({{{}, {}, 1, graph, owner_sets}, meter, board}, now);
  }
  Remedy remedy() const { return trial.advice().remedy; }
  const ProbeOrder& probe() const { return meter.shrink.probe(); }
  void note_probe_passed() { meter.shrink.note_probe_passed(); }

  LinkMeter meter;
  LinkTrial trial;
  LossBoard board;
  Graph graph{std::make_shared<GraphShape>(std::vector{RouterId{1}}, std::span<const Link>{})};
  OwnerSets owner_sets;
};

}  // namespace plantain
