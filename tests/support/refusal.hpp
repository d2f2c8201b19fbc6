#pragma once

#include <string>

#include "common/input/input_error.hpp"

namespace plantain {

// The message of the InputError that `read` throws.
template <typename Read>
std::string refusal_of(const Read& read) {
  try {
    read();
  } catch (const InputError& error) {
    return error.what();
  }
  return "(accepted)";
}

}  // namespace plantain
