// Stories of faults and surges, drawn blindly. Only those are kept that end with room for their traffic, by a
// calculation that shares nothing with the routers.
#pragma once

#include "sim/load/load_story.hpp"

namespace plantain::sim {

LoadStory draw_story_with_room(std::uint64_t seed);
// Also with classes, drains, cuts, flaps and ways that share a link.
LoadStory draw_wide_story(std::uint64_t seed);
// Also with starved routers, and links that lose 15%.
LoadStory draw_harsh_story(std::uint64_t seed);

}  // namespace plantain::sim
