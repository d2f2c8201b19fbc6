#include "common/input/input_error.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <numeric>
#include <vector>

namespace plantain {
namespace {

constexpr std::size_t kLongestQuotation = 200;
constexpr std::size_t kLongestListOfChoices = 16;

bool same_letter(unsigned char a, unsigned char b) { return std::tolower(a) == std::tolower(b); }

// Insertions, deletions and substitutions, whatever the case.
std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      const std::size_t substituted = diagonal + (same_letter(letter, to[i - 1]) ? 0 : 1);
      diagonal = row[i];
      row[i] = std::min({substituted, row[i] + 1, row[i - 1] + 1});
    }
  }
  return row.back();
}

// Empty if nothing is near enough to be a slip of the hand.
std::string_view nearest(std::string_view name, std::span<const std::string_view> known) {
  if (name.size() > kLongestQuotation) return {};
  std::string_view best;
  std::size_t to_beat = std::max<std::size_t>(2, name.size() / 3) + 1;
  for (const std::string_view candidate : known) {
    const bool lacks_only_a_unit =
        candidate.starts_with(name) && candidate.substr(name.size()).starts_with('_');
    const std::size_t distance = lacks_only_a_unit ? 1 : edit_distance(name, candidate);
    if (distance < to_beat) {
      to_beat = distance;
      best = candidate;
    }
  }
  return best;
}

}  // namespace

InputError::InputError(const std::string& cause) : std::runtime_error(cause) {}

InputError::InputError(const std::filesystem::path& file, std::string_view cause)
    : InputError(fmt::format("{}: {}", printable(file.native()), cause)) {}

InputError::InputError(const std::filesystem::path& file, std::size_t line, std::string_view cause)
    : InputError(fmt::format("{}:{}: {}", printable(file.native()), line, cause)) {}

std::string printable(std::string_view text) {
  // fmt's debug format also escapes quotes and backslashes, which are harmless here.
  const std::string escaped = fmt::format("{:?}", text);
  std::string result;
  for (std::size_t i = 1; i + 1 < escaped.size(); ++i) {
    if (escaped[i] == '\\' && (escaped[i + 1] == '\\' || escaped[i + 1] == '"')) ++i;
    result += escaped[i];
  }
  return result;
}

std::string in_quotes(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kLongestQuotation),
                     text.size() > kLongestQuotation ? "..." : "");
}

std::string unknown_name(std::string_view what, std::string_view name,
                         std::span<const std::string_view> known) {
  std::string message = fmt::format("unknown {} {}", what, in_quotes(name));
  if (const std::string_view suggestion = nearest(name, known); !suggestion.empty()) {
    message += fmt::format("; did you mean {}?", in_quotes(suggestion));
  } else if (!known.empty() && known.size() <= kLongestListOfChoices) {
    message += fmt::format("; expected one of {:?}", fmt::join(known, ", "));
  }
  return message;
}

}  // namespace plantain
