#include "common/input/toml.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "common/base/spare_memory.hpp"
#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "common/input/toml_library.hpp"
#include "common/input/toml_limits.hpp"

namespace plantain {
namespace {

constexpr std::size_t kBytesPerHandle = 176;

struct Document {
  std::filesystem::path file;
  toml::table root;
};

TextPosition position_of(toml::source_position position) { return {position.line, position.column}; }

}  // namespace

struct TomlValue::Place {
  std::shared_ptr<const Document> document;
  const toml::node* node = nullptr;
  std::string key;
};

TomlValue::TomlValue(Place place) : place_(std::make_shared<const Place>(std::move(place))) {}

bool TomlValue::is_string() const { return place_->node->is_string(); }
bool TomlValue::is_number() const { return place_->node->is_number(); }
bool TomlValue::is_array() const { return place_->node->is_array(); }
bool TomlValue::is_table() const { return place_->node->is_table(); }
const std::string& TomlValue::path() const { return place_->key; }
TextPosition TomlValue::begin() const { return position_of(place_->node->source().begin); }
TextPosition TomlValue::end() const { return position_of(place_->node->source().end); }

void TomlValue::fail(std::string_view cause) const {
  if (place_->key.empty()) throw InputError(place_->document->file, cause);
  throw InputError(place_->document->file, line(), fmt::format("{}: {}", place_->key, cause));
}

std::string TomlValue::string() const {
  if (!is_string()) fail("must be a string, in quotes");
  return place_->node->as_string()->get();
}

bool TomlValue::boolean() const {
  if (!place_->node->is_boolean()) fail("must be true or false");
  return place_->node->as_boolean()->get();
}

std::int64_t TomlValue::integer(std::int64_t min, std::int64_t max) const {
  const auto* value = place_->node->as_integer();
  if (value == nullptr || value->get() < min || value->get() > max) {
    fail(fmt::format("must be a whole number from {} to {}{}", min, max,
                     is_string() ? ", without quotes" : ""));
  }
  return value->get();
}

double TomlValue::number(double min, double max) const {
  const std::optional<double> value = place_->node->value<double>();
  if (!value || !(*value >= min && *value <= max))
    fail(fmt::format("must be a number from {} to {}{}", min, max, is_string() ? ", without quotes" : ""));
  return *value;
}

std::vector<TomlValue> TomlValue::array() const {
  if (!is_array()) fail("must be a list");
  require_memory(place_->node->as_array()->size() * kBytesPerHandle,
                 "read " + printable(place_->document->file.native()));
  std::vector<TomlValue> items;
  for_each_item([&](const TomlValue& item) { items.push_back(item); });
  return items;
}

void TomlValue::for_each_item(const std::function<void(const TomlValue&)>& visit) const {
  if (!is_array()) fail("must be a list");
  for (const toml::node& item : *place_->node->as_array())
    visit(TomlValue({place_->document, &item, place_->key}));
}

std::optional<TomlValue> TomlValue::first_item() const {
  if (!is_array() || place_->node->as_array()->empty()) return std::nullopt;
  return TomlValue({place_->document, &place_->node->as_array()->front(), place_->key});
}

std::optional<TomlValue> TomlValue::member(std::string_view key) const {
  if (!is_table()) fail("must be a table");
  const toml::node* node = place_->node->as_table()->get(key);
  if (node == nullptr) return std::nullopt;
  return TomlValue({place_->document, node, fmt::format("{}{}{}", path(), path().empty() ? "" : ".", key)});
}

std::vector<std::pair<std::string, TomlValue>> TomlValue::members() const {
  if (!is_table()) fail("must be a table");
  std::vector<std::pair<std::string, TomlValue>> all;
  for (const auto& [key, value] : *place_->node->as_table()) all.emplace_back(key.str(), member(key).value());
  return all;
}

TomlTable TomlValue::table(const std::vector<std::string_view>& known_keys) const {
  if (!is_table()) fail("must be a table");
  for (const auto& [key, value] : *place_->node->as_table()) {
    if (std::find(known_keys.begin(), known_keys.end(), key.str()) != known_keys.end()) continue;
    throw InputError(place_->document->file, key.source().begin.line,
                     (place_->key.empty() ? "" : place_->key + ": ") + unknown_name("key", key, known_keys));
  }
  return TomlTable(*this);
}

std::size_t TomlValue::position_in(const std::vector<std::string_view>& words) const {
  const std::string word = string();
  const auto found = std::find(words.begin(), words.end(), word);
  if (found == words.end()) fail(unknown_name("value", word, words));
  return found - words.begin();
}

TomlValue TomlTable::required(std::string_view key) const {
  std::optional<TomlValue> value = optional(key);
  if (!value) fail(fmt::format("{} is missing", in_quotes(key)));
  return *std::move(value);
}

std::string TomlTable::string_or(std::string_view key, std::string_view fallback) const {
  return has(key) ? required(key).string() : std::string(fallback);
}

bool TomlTable::boolean_or(std::string_view key, bool fallback) const {
  return has(key) ? required(key).boolean() : fallback;
}

std::int64_t TomlTable::integer_or(std::string_view key, std::int64_t fallback, std::int64_t min,
                                   std::int64_t max) const {
  return has(key) ? required(key).integer(min, max) : fallback;
}

double TomlTable::number_or(std::string_view key, double fallback, double min, double max) const {
  return has(key) ? required(key).number(min, max) : fallback;
}

std::vector<TomlValue> TomlTable::array_or_empty(std::string_view key) const {
  return has(key) ? required(key).array() : std::vector<TomlValue>{};
}

TomlValue parse_toml(std::string_view text, const std::filesystem::path& file) {
  refuse_excessive_toml(text, file);
  try {
    const auto document = std::make_shared<const Document>(Document{file, toml::parse(text)});
    return TomlValue({document, &document->root, ""});
  } catch (const toml::parse_error& error) {
    throw InputError(file, error.source().begin.line, printable(error.description()));
  }
}

TomlValue read_toml_file(const std::filesystem::path& file) {
  return parse_toml(read_text_file(file, kMaxTomlBytes), file);
}

std::string toml_string(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace plantain
