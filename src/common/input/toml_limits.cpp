#include "common/input/toml_limits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/base/spare_memory.hpp"
#include "common/input/input_error.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMaxTables = 500;
constexpr std::size_t kMostDotsInASetting = 2;

// For the node that may follow, with its place in a list or a table.
std::size_t memory_after(char letter) {
  if (letter == '=' || letter == '.') return 240;
  return letter == ',' || letter == '{' || letter == '[' ? 136 : 0;
}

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

// Counts the dots of each key and header that differs from the earlier ones, and each such header. A deep one
// counts every time, since inline tables can nest it in itself.
class TableCount {
 public:
  // Takes the string, comment or character that `rest` starts with, and returns its length.
  std::size_t take(std::string_view rest) {
    const char letter = rest.front();
    if (letter == '#') return std::min(rest.find('\n'), rest.size());
    if (name_ == nullptr && letter != ' ' && letter != '\t') name_ = rest.begin();
    if (letter == '"' || letter == '\'') return string_length(rest);
    if (letter == '.') ++dots_;
    if (letter == '=' && dots_ > 0) count({name_, rest.begin()}, dots_);
    if (open_brackets_ == 0 && (letter == '=' || letter == '\n')) in_value_ = letter == '=';
    if (letter == '[' || letter == '{') ++open_brackets_;
    if ((letter == ']' || letter == '}') && --open_brackets_ == 0 && !in_value_)
      count({name_, rest.begin()}, dots_ + 1);
    if (letter == '=' || letter == ',' || letter == '{' || letter == '\n') {
      name_ = nullptr;
      dots_ = 0;
    }
    return 1;
  }

  std::size_t total() const { return total_; }

 private:
  void count(std::string_view name, std::size_t tables) {
    if (names_.insert(name.substr(0, name.find_last_not_of(" \t") + 1)).second || dots_ > kMostDotsInASetting)
      total_ += tables;
  }

  std::size_t total_ = 0;
  std::set<std::string_view> names_;
  const char* name_ = nullptr;  // Where the present key, header or value starts,
  std::size_t dots_ = 0;        // and its dots so far.
  int open_brackets_ = 0;
  bool in_value_ = false;
};

}  // namespace

void refuse_excessive_toml(std::string_view text, const std::filesystem::path& file) {
  TableCount count;
  std::size_t nodes = 0;
  std::size_t longest = 0;
  for (std::size_t at = 0; at < text.size();) {
    const std::size_t length = count.take(text.substr(at));
    nodes += memory_after(text[at]);
    longest = std::max(longest, length);
    at += length;
    if (count.total() <= kMaxTables) continue;
    throw InputError(file, 1 + std::count(text.begin(), text.begin() + at, '\n'),
                     fmt::format("more than {} different tables and dots in keys", kMaxTables));
  }
  // The parser builds each string in a buffer that doubles.
  require_memory(nodes + text.size() + 3 * longest, "read " + printable(file.native()));
}

}  // namespace plantain
