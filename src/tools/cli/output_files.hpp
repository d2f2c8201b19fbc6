// Keeps a command from writing over what it reads. Each throws InputError.
#pragma once

#include <filesystem>
#include <vector>

namespace plantain {

using Paths = std::vector<std::filesystem::path>;

// By whatever name or link `output` leads to the input.
void refuse_overwriting(const std::filesystem::path& output, const Paths& inputs);
// `output` must not be a file that `plantain check` reads from a saved run.
void refuse_overwriting_run(const std::filesystem::path& output);

}  // namespace plantain
