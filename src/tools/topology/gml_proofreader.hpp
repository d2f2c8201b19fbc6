// igraph passes over whatever it does not expect in a GML file, knows each key in one case only, lets the
// last of two values win, and frees nested lists by recursion.
#pragma once

#include "tools/topology/formats.hpp"

namespace plantain {

// Returns the text with each key that matters in its usual case. Throws InputError, with the line, for what
// igraph would lose or choke on.
std::string proofread_gml(std::string_view text, Notices& notices);

}  // namespace plantain
