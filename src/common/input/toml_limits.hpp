#pragma once

#include <filesystem>
#include <string_view>

namespace plantain {

// toml++ recurses once for each part of a dotted key, with no limit, and searches the tables that such keys
// and headers make one by one. This throws InputError if a text has enough of either to exhaust the stack or
// to take long. No file of ours needs more than a few.
// It also throws as require_memory() does, if the document would not fit.
void refuse_excessive_toml(std::string_view text, const std::filesystem::path& file);

}  // namespace plantain
