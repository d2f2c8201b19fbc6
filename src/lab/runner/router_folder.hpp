// Where a lab keeps its routers' files. The user may name a folder that holds files of their own.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "tools/topology/topology.hpp"

namespace plantain {

// The name of a router's files: its own, where that is safe.
std::string file_stem(const Topology& topology, RouterIndex router);

// Throws InputError if a lab of these routers would replace or delete a file that no lab made.
void refuse_foreign_files(const std::filesystem::path& folder, const Topology& topology,
                          std::span<const RouterIndex> routers);

}  // namespace plantain
