#pragma once

#include "tools/topology/topology.hpp"

namespace plantain {

// By router. Two routers have the same label when two link-disjoint paths join them.
std::vector<RouterIndex> label_meshes(const Topology& topology);

}  // namespace plantain
