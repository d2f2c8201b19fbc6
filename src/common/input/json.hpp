#pragma once

#include <iosfwd>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

namespace plantain {

// Throws InputError for bad syntax, for a key given twice in one object, and for endless nesting.
nlohmann::json parse_json(std::string_view text);
// Likewise, but more may follow it.
nlohmann::json parse_next_json(std::istream& stream);

}  // namespace plantain
