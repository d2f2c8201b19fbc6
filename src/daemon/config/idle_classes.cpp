#include "daemon/config/idle_classes.hpp"

#include <fmt/core.h>

#include <set>

#include "common/input/input_error.hpp"

namespace plantain {

std::vector<std::string> find_idle_classes(std::span<const ConfigFile> files) {
  std::set<std::string> tags;
  for (const ConfigFile& file : files) {
    for (const PortSettings& port : file.config.router.ports) tags.insert(port.tags.begin(), port.tags.end());
  }
  std::vector<std::string> warnings;
  for (const ConfigFile& file : files) {
    const RouterSettings& router = file.config.router;
    const auto warn = [&](std::string_view cause) {
      warnings.push_back(fmt::format("{}: {}", printable(file.path.native()), cause));
    };
    if (router.mode == Mode::kLegacy && !router.classes.empty())
      warn("a legacy router stamps nothing, so its classes wait for its upgrade");
    for (const ClassSettings& settings : router.classes) {
      for (const std::string& tag : settings.avoid) {
        if (files.size() > 1 && !tags.contains(tag))
          warn(fmt::format("a class avoids {}, but no port in these files has that tag", in_quotes(tag)));
      }
    }
  }
  return warnings;
}

}  // namespace plantain
