#include "tools/provision/stray_keys.hpp"

#include <fmt/core.h>

#include <fstream>

#include "common/input/input_error.hpp"
#include "tools/provision/own_keys.hpp"
#include "tools/provision/present_files.hpp"

namespace plantain {
namespace {

using Secret = decltype(SharedKey::secret);

std::set<Secret> secrets_of_the_network(std::span<const ConfigFile> files) {
  std::vector<SharedKey> keys;
  std::set<std::filesystem::path> generated;
  for (const auto& [path, config] : files) {
    if (is_own_key_file(config.key_file)) {
      generated.insert(config.key_file.parent_path() / kNetworkKeyFile);
    } else if (names_no_keys(&config)) {
      std::ranges::copy(config.router.keys, std::back_inserter(keys));
    }
  }
  for (const std::filesystem::path& file : generated) {
    if (std::ifstream(file)) std::ranges::copy(load_keys(file), std::back_inserter(keys));
  }
  std::set<Secret> secrets;
  for (const SharedKey& key : keys) secrets.insert(key.secret);
  for (const auto& [path, config] : files) {
    if (keys.empty() && has_port_without_keys(config)) secrets.insert(config.router.keys.front().secret);
  }
  return secrets;
}

}  // namespace

StrayKeys find_stray_keys(std::span<const ConfigFile> files) {
  std::map<Secret, std::vector<const ConfigFile*>> users;
  for (const ConfigFile& file : files) {
    for (const SharedKey& key : file.config.router.keys) {
      if (names_key(file.config.router, key.id)) users[key.secret].push_back(&file);
    }
  }
  const std::set<Secret> of_network = secrets_of_the_network(files);
  StrayKeys found;
  for (const ConfigFile& file : files) {
    const RouterSettings& router = file.config.router;
    const bool uses_all = has_port_without_keys(file.config);
    for (const SharedKey& key : router.keys) {
      const std::string subject = fmt::format("{}: key {}", printable(file.path.native()), raw(key.id));
      const std::vector<const ConfigFile*>& named_by = users[key.secret];
      if (names_key(router, key.id)) {
        if (named_by.size() > 2 &&
            std::ranges::count(router.ports, std::vector{key.id}, &PortSettings::key_ids) > 0)
          found.warnings.push_back(fmt::format("{} is a link's only key, and {} routers use it; roll it",
                                               subject, named_by.size()));
      } else if (!named_by.empty() && !(uses_all && of_network.contains(key.secret))) {
        (is_own_key_file(file.config.key_file) ? found.errors : found.warnings)
            .push_back(fmt::format(
                "{} belongs to a link of {}, and to none of this router; remove it here, and roll it",
                subject, printable(named_by.front()->path.native())));
      } else if (!uses_all && !router.ports.empty()) {
        found.warnings.push_back(subject + " is in no port's key_ids; remove it");
      }
    }
  }
  return found;
}

}  // namespace plantain
