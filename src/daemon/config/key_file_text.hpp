#pragma once

#include <string>
#include <vector>

#include "core/wire/hello.hpp"

namespace plantain {

// What save_keys() writes.
std::string key_file_text(const std::vector<SharedKey>& keys);

}  // namespace plantain
