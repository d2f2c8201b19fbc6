#pragma once

#include <cstdint>

#include "core/routing/paged_array.hpp"

namespace plantain {

using Cost = std::uint64_t;
// The cost of every edge of a graph.
using EdgeCosts = PagedArray<Cost, 128>;
using EdgeIndex = EdgeCosts::Index;

}  // namespace plantain
