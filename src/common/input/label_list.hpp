// A link's tags or risk groups, as configurations and maps list them.
#pragma once

#include <string>
#include <vector>

namespace plantain {

// Throws InputError if it is no valid label, is there already, or would make more than `most`.
void add_label(std::vector<std::string>& names, std::string name, std::size_t most);

std::string labels_as_toml(std::vector<std::string> names);

}  // namespace plantain
