// The [igp] section. See docs/guide/stock-routers.md.
#pragma once

#include <filesystem>
#include <vector>

#include "common/base/ids.hpp"
#include "common/base/ip.hpp"

namespace plantain {

class TomlTable;
class TomlValue;
struct RouterConfig;

enum class IgpProtocol : std::uint8_t { kOspf, kIsis };

struct IgpConfig {
  IgpProtocol protocol{};
  IpPrefix markers;
  std::filesystem::path frr_sockets = "/run/frr";
  std::uint16_t mtu = 1500;
  bool encrypt = false;

  bool operator==(const IgpConfig&) const = default;
};

IgpConfig read_igp(const TomlValue& value);
bool has_marker(RouterId router, const IgpConfig& igp);
// Refuses the settings of `top` that cannot go with [igp], and sets the defaults that differ beside it.
void fit_to_igp(const TomlTable& top, const IgpConfig& igp, RouterConfig& config);
// Every key, with its value as TOML.
std::vector<std::pair<const char*, std::string>> igp_as_toml(const IgpConfig& igp);

}  // namespace plantain
