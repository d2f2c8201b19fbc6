#pragma once

#include <string_view>

#include "common/base/bytes.hpp"

namespace plantain {

// Also takes the forms that packet analysers print: "0x0a1b", "0a:1b" and "0a 1b". Throws InputError.
Bytes bytes_from_hex(std::string_view text);

}  // namespace plantain
