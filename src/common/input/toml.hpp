// Strict reading of TOML. Every failure is an InputError with the file, the line and the cause.
//
//   const TomlTable root = read_toml_file(path).table({"seed", "traffic"});
//   const auto seed = root.integer_or("seed", 1, 0, 1000);
//   const TomlTable traffic = root.required("traffic").table({"flows", "pps"});
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/input/text_file.hpp"

namespace plantain {

inline constexpr std::size_t kMaxTomlBytes = 64 * kMebibyte;

// Both count from 1, and a column is a character.
struct TextPosition {
  std::size_t line = 0;
  std::size_t column = 0;
};

class TomlTable;

// A value of any type. It keeps its document alive.
class TomlValue {
 public:
  bool is_string() const;
  bool is_number() const;
  bool is_array() const;
  bool is_table() const;

  std::string string() const;
  bool boolean() const;
  std::int64_t integer(std::int64_t min, std::int64_t max) const;
  // Takes an integer too.
  double number(double min, double max) const;
  std::vector<TomlValue> array() const;
  // For a list that may be very long.
  void for_each_item(const std::function<void(const TomlValue&)>& visit) const;
  std::optional<TomlValue> first_item() const;
  // Of a table. A reader uses table() instead, which notices misspelt keys.
  std::optional<TomlValue> member(std::string_view key) const;
  std::vector<std::pair<std::string, TomlValue>> members() const;
  // Refuses any other key, and suggests the nearest known one.
  TomlTable table(const std::vector<std::string_view>& known_keys) const;

  // value.choice<Mode>({{"legacy", Mode::kLegacy}, {"multipath", Mode::kMultipath}})
  template <typename T>
  T choice(const std::vector<std::pair<std::string_view, T>>& options) const {
    std::vector<std::string_view> words;
    words.reserve(options.size());
    for (const auto& option : options) words.push_back(option.first);
    return options[position_in(words)].second;
  }
  std::size_t position_in(const std::vector<std::string_view>& words) const;

  // Such as "traffic.pps"; empty for the whole document.
  const std::string& path() const;
  TextPosition begin() const;
  TextPosition end() const;
  std::size_t line() const { return begin().line; }
  // Throws "file:line: key: cause".
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  friend TomlValue parse_toml(std::string_view text, const std::filesystem::path& file);
  struct Place;

  explicit TomlValue(Place place);

  std::shared_ptr<const Place> place_;
};

class TomlTable {
 public:
  bool has(std::string_view key) const { return optional(key).has_value(); }
  std::optional<TomlValue> optional(std::string_view key) const { return value_.member(key); }
  TomlValue required(std::string_view key) const;

  std::string string_or(std::string_view key, std::string_view fallback) const;
  bool boolean_or(std::string_view key, bool fallback) const;
  std::int64_t integer_or(std::string_view key, std::int64_t fallback, std::int64_t min,
                          std::int64_t max) const;
  double number_or(std::string_view key, double fallback, double min, double max) const;
  // Empty if the key is absent.
  std::vector<TomlValue> array_or_empty(std::string_view key) const;

  [[noreturn]] void fail(std::string_view cause) const { value_.fail(cause); }

 private:
  friend class TomlValue;
  explicit TomlTable(TomlValue value) : value_(std::move(value)) {}

  TomlValue value_;
};

// `file` is only for messages.
TomlValue parse_toml(std::string_view text, const std::filesystem::path& file);
TomlValue read_toml_file(const std::filesystem::path& file);

// `text` as a TOML string, with its quotes.
std::string toml_string(std::string_view text);

}  // namespace plantain
