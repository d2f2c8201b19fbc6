#pragma once

#include <string>

namespace plantain {

inline constexpr const char* kTimeForms =
    "10m or 2h ago, the last 02:47, or 2027-01-08T02:47:30; UTC unless it ends as +01:00";

// In seconds since 1970. A bare number is that already or, if it is small, so many seconds ago. A time of
// day that ends a span may lie up to an hour ahead. Throws InputError.
double parse_time_argument(const std::string& text, bool is_end);

}  // namespace plantain
