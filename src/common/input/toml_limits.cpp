#include "common/input/toml_limits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMaxTables = 500;

// The length of the string that `text` starts with. If it is malformed, the parser stops there anyway.
std::size_t string_length(std::string_view text) {
  const char quote = text.front();
  const bool multi_line = text.starts_with(std::string(3, quote));
  const std::string_view delimiter = text.substr(0, multi_line ? 3 : 1);
  for (std::size_t at = delimiter.size(); at < text.size(); ++at) {
    if (text[at] == '\\' && quote == '"') {
      ++at;
    } else if (text.substr(at).starts_with(delimiter)) {
      // The text of a multi-line string may end in quotes.
      return multi_line ? std::min(text.find_first_not_of(quote, at), text.size()) : at + 1;
    }
  }
  return text.size();
}

// Counts each dot in a key, and each header that differs from the earlier ones.
class TableCount {
 public:
  // Takes the string, comment or character that `rest` starts with, and returns its length.
  std::size_t take(std::string_view rest) {
    const char letter = rest.front();
    if (letter == '"' || letter == '\'') return string_length(rest);
    if (letter == '#') return std::min(rest.find('\n'), rest.size());
    if (letter == '.') ++(header_ != nullptr ? key_dots_ : pending_dots_);
    if (letter == '=') key_dots_ += pending_dots_;
    if (letter == '=' || letter == ',' || letter == '\n') pending_dots_ = 0;
    if (open_brackets_ == 0 && (letter == '=' || letter == '\n')) in_value_ = letter == '=';
    if (letter == '[' && open_brackets_++ == 0 && !in_value_) header_ = rest.data();
    if (letter == ']' && --open_brackets_ == 0 && header_ != nullptr)
      headers_.emplace(std::exchange(header_, nullptr), rest.data());
    return 1;
  }

  std::size_t total() const { return key_dots_ + headers_.size(); }

 private:
  std::size_t key_dots_ = 0;
  std::size_t pending_dots_ = 0;  // Of a key if "=" follows, else of a number.
  std::set<std::string_view> headers_;
  const char* header_ = nullptr;  // Where the open one starts.
  int open_brackets_ = 0;
  bool in_value_ = false;
};

}  // namespace

void refuse_endless_tables(std::string_view text, const std::filesystem::path& file) {
  TableCount count;
  for (std::size_t at = 0; at < text.size();) {
    at += count.take(text.substr(at));
    if (count.total() <= kMaxTables) continue;
    throw InputError(file, 1 + std::count(text.begin(), text.begin() + at, '\n'),
                     fmt::format("more than {} different tables and dots in keys", kMaxTables));
  }
}

}  // namespace plantain
