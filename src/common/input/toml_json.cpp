#include "common/input/toml_json.hpp"

#include <fmt/format.h>

#include <cfloat>
#include <cmath>
#include <nlohmann/json.hpp>

namespace plantain {
namespace {

using nlohmann::json;

std::vector<std::string> parts_of(const json& whole) {
  std::vector<std::string> parts;
  for (const auto& item : whole.items())
    parts.push_back((whole.is_object() ? toml_string(item.key()) + " = " : "") + toml_value_of(item.value()));
  return parts;
}

}  // namespace

json json_of(const TomlValue& value) {
  if (value.is_string()) return value.string();
  if (value.is_number()) {
    const double number = value.number(-DBL_MAX, DBL_MAX);
    return number == std::trunc(number) && std::abs(number) < 0x1p53 ? json(std::llround(number))
                                                                     : json(number);
  }
  if (value.is_array()) {
    json items = json::array();
    for (const TomlValue& item : value.array()) items.push_back(json_of(item));
    return items;
  }
  if (!value.is_table()) return value.boolean();
  json members = json::object();
  for (const auto& [key, member] : value.members()) members[key] = json_of(member);
  return members;
}

std::string toml_value_of(const json& value) {
  if (value.is_array()) return fmt::format("[{}]", fmt::join(parts_of(value), ", "));
  if (value.is_object()) return fmt::format("{{ {} }}", fmt::join(parts_of(value), ", "));
  return value.is_string() ? toml_string(value.get<std::string>()) : value.dump();
}

std::string toml_document_of(const json& object) {
  return fmt::format("{}\n", fmt::join(parts_of(object), "\n"));
}

}  // namespace plantain
