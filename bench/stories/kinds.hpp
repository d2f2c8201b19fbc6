// Kinds of story that only compare designs, beside those of tests/sim/load/drawn_stories.hpp.
#pragma once

#include "sim/load/load_story.hpp"

namespace plantain::sim {

inline constexpr std::size_t kMeshDemands = 8;

// A ring with chords, whose first demands share links. Default routes fill none past 70% at first. Nothing
// says that there is room after the faults.
LoadStory draw_mesh(std::uint64_t seed);

// A spur at the owner, which the first demand never crosses, is overloaded in bursts until the end. A large
// network always has such a link somewhere.
void add_noise(LoadStory& story, Duration until);

// The first demand becomes the last transfer, from behind an access link that has just its rate, which is
// returned. That must have one owner.
double turn_into_transfer(LoadStory& story, Duration until);

}  // namespace plantain::sim
