// Values that a router's configuration and other files spell the same way.
#pragma once

#include "common/base/ip.hpp"
#include "common/input/toml.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

// Blames the key's line or, when a default is at fault, the table's.
[[noreturn]] void fail(const TomlTable& table, std::string_view key, std::string_view cause);

// Not empty, and without control characters.
std::string read_text(const TomlValue& value);
Endpoint read_endpoint(const TomlValue& value);
Endpoint read_router_address(const TomlValue& value);
// May end in a prefix length, as `ip address` shows it.
IpAddress read_host_address(const TomlValue& value);
std::string read_interface(const TomlValue& value);
std::vector<IpPrefix> read_prefixes(const TomlTable& table, std::string_view key);
// Tags or risk groups.
std::vector<std::string> read_labels(const TomlTable& table, std::string_view key, std::size_t most);
// That one port accepts, and that a router has beside those which its ports name.
inline constexpr std::size_t kMaxKeys = 8;
std::vector<KeyId> read_key_ids(const TomlTable& table);
std::string key_ids_as_toml(const std::vector<KeyId>& ids);
Timers read_timers(const TomlValue& value);

// Where a router serves its metrics when its file does not say.
Endpoint default_metrics(const Endpoint& listen);

}  // namespace plantain
