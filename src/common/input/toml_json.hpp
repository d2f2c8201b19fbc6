// TOML as JSON and back, for code that handles settings without knowing them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "common/input/toml.hpp"

namespace plantain {

// Throws InputError for a date or a time.
nlohmann::json json_of(const TomlValue& value);
// On one line.
std::string toml_value_of(const nlohmann::json& value);
std::string toml_document_of(const nlohmann::json& object);

}  // namespace plantain
