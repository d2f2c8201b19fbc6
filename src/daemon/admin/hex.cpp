#include "daemon/admin/hex.hpp"

#include <sodium.h>

#include "common/input/input_error.hpp"

namespace plantain {

Bytes bytes_from_hex(std::string_view text) {
  const std::string_view digits = text.starts_with("0x") ? text.substr(2) : text;
  Bytes bytes(digits.size() / 2 + 1);
  std::size_t size = 0;
  if (sodium_hex2bin(bytes.data(), bytes.size(), digits.data(), digits.size(), ": \r\n", &size, nullptr) !=
      0) {
    throw InputError(in_quotes(text) + " is not a string of hex bytes");
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace plantain
