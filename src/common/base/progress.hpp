#pragma once

#include <functional>
#include <string_view>

namespace plantain {

// Told what long work is at, whenever it has come a little further.
using Progress = std::function<void(std::string_view)>;

inline void ignore_progress(std::string_view /*text*/) {}

}  // namespace plantain
