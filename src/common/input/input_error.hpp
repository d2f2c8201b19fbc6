// The one error for anything that a user wrote: a file, a name or an option.
#pragma once

#include <cstddef>
#include <filesystem>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

namespace plantain {

class InputError : public std::runtime_error {
 public:
  explicit InputError(const std::string& cause);
  // "file: cause"
  InputError(const std::filesystem::path& file, std::string_view cause);
  // "file:line: cause"
  InputError(const std::filesystem::path& file, std::size_t line, std::string_view cause);
};

// `text` with control characters and invalid UTF-8 escaped, so that it cannot drive a terminal.
std::string printable(std::string_view text);

// A user's text for a message: printable, in double quotes, and cut short if it is very long.
std::string in_quotes(std::string_view text);

// `unknown key "cots"; did you mean "cost"?`, where `what` is "key".
std::string unknown_name(std::string_view what, std::string_view name,
                         std::span<const std::string_view> known);

}  // namespace plantain
