// Keeps a command from writing over what it reads. Each throws InputError.
#pragma once

#include <filesystem>
#include <vector>

#include "tools/topology/topology.hpp"

namespace plantain {

using Paths = std::vector<std::filesystem::path>;

// By whatever name or link `output` leads to the input.
void refuse_overwriting(const std::filesystem::path& output, const Paths& inputs);
// `output` must not be a file that `plantain check` reads from a saved run.
void refuse_overwriting_run(const std::filesystem::path& output);
// A run that is saved in `folder` must not replace an input.
void refuse_run_over(const std::filesystem::path& folder, const Paths& inputs);
// Nor must the configurations that a lab writes in `folder`, which are named after their routers.
void refuse_configs_over(const std::filesystem::path& folder, const Topology& topology, const Paths& inputs);

}  // namespace plantain
