// The [capture] section, which a router's file and an inventory's entry share.
#pragma once

#include "common/input/toml.hpp"
#include "common/input/toml_editor.hpp"
#include "runtime/base/capture_settings.hpp"

namespace plantain {

// `tun` is the router's device, if known.
CaptureSettings read_capture(const TomlValue& value, std::string_view tun);
// Every key, with its value as TOML.
TomlEditor::Settings capture_as_toml(const CaptureSettings& capture);

}  // namespace plantain
