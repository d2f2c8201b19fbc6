// The [[class]] tables, which a router's file and an inventory share.
#pragma once

#include "common/input/toml.hpp"
#include "common/input/toml_editor.hpp"
#include "core/forward/class_settings.hpp"

namespace plantain {

// Those under the key "class" of `parent`.
std::vector<ClassSettings> read_classes(const TomlTable& parent);
// Its keys, with their values as TOML.
TomlEditor::Settings class_as_toml(const ClassSettings& settings);

}  // namespace plantain
