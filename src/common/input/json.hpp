#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

namespace plantain {

// Throws InputError for bad syntax, for a key given twice in one object, and for endless nesting.
nlohmann::json parse_json(std::string_view text);

}  // namespace plantain
