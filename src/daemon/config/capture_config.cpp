#include "daemon/config/capture_config.hpp"

#include <fmt/format.h>

#include "daemon/config/value_readers.hpp"

namespace plantain {
namespace {

std::string as_text(const std::string& text) { return toml_string(text); }

template <typename Item>
std::string as_text(const Item& item) {
  return toml_string(to_string(item));
}

template <typename Item>
std::string list_of(const std::vector<Item>& items) {
  std::vector<std::string> texts;
  texts.reserve(items.size());
  for (const Item& item : items) texts.push_back(as_text(item));
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

}  // namespace

CaptureSettings read_capture(const TomlValue& value, std::string_view tun) {
  const TomlTable table = value.table({"circuits", "host_addresses", "device_addresses", "destinations"});
  CaptureSettings capture;
  for (const TomlValue& item : table.array_or_empty("circuits")) {
    const std::string& name = capture.circuits.emplace_back(read_interface(item));
    if (name == tun) item.fail("is the TUN device, and what leaves that must not enter it again");
    if (name.find_first_of("*:") != std::string::npos || name.ends_with('+'))
      item.fail("must name one interface; a rule cannot match a pattern, or an address's label");
    if (name == "lo") item.fail("would capture the links too; list the host's own sources in host_addresses");
  }
  for (const TomlValue& item : table.array_or_empty("host_addresses")) {
    if (!is_routable(capture.host_addresses.emplace_back(read_host_address(item))))
      item.fail("must be an address that routers forward");
  }
  capture.device_addresses = table.boolean_or("device_addresses", false);
  capture.destinations = read_prefixes(table, "destinations");
  return capture;
}

TomlEditor::Settings capture_as_toml(const CaptureSettings& capture) {
  return {{"circuits", list_of(capture.circuits)},
          {"host_addresses", list_of(capture.host_addresses)},
          {"device_addresses", fmt::to_string(capture.device_addresses)},
          {"destinations", list_of(capture.destinations)}};
}

}  // namespace plantain
