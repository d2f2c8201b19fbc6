#include "daemon/config/network_check.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

std::string name_of(const ConfigFile& file) { return printable(file.path.native()); }

// Empty if the link can come up.
std::string link_fault(const RouterConfig& near, const PortSettings& port, const ConfigFile& far) {
  const RouterSettings& neighbor = far.config.router;
  const auto end = std::find_if(neighbor.ports.begin(), neighbor.ports.end(), [&](const PortSettings& other) {
    return other.number == port.neighbor_port;
  });
  if (end == neighbor.ports.end())
    return fmt::format("{} has no port {}", name_of(far), raw(port.neighbor_port));
  if (end->neighbor_port != port.number ||
      (!is_wildcard(near.listen.address) && end->neighbor_address != near.listen)) {
    return fmt::format("port {} of {} does not lead back here, but to port {} of {}", raw(end->number),
                       name_of(far), raw(end->neighbor_port), to_string(end->neighbor_address));
  }
  const SharedKey& signing = near.router.keys.front();
  if (std::find(neighbor.keys.begin(), neighbor.keys.end(), signing) == neighbor.keys.end()) {
    return fmt::format("{} lacks this router's first key (id {}), or has another secret for it", name_of(far),
                       raw(signing.id));
  }
  return {};
}

}  // namespace

std::vector<std::string> find_disagreements(std::span<const ConfigFile> files) {
  std::vector<std::string> problems;
  std::map<RouterId, const ConfigFile*> by_id;
  std::map<std::string, const ConfigFile*> by_name;
  std::map<Endpoint, const ConfigFile*> by_address;
  for (const ConfigFile& file : files) {
    const auto [same_id, is_new_id] = by_id.emplace(file.config.router.id, &file);
    if (!is_new_id) {
      problems.push_back(fmt::format("{}: id {} is also that of {}", name_of(file), raw(same_id->first),
                                     name_of(*same_id->second)));
    }
    const auto [same_name, is_new_name] = by_name.emplace(file.config.router.name, &file);
    if (!is_new_name) {
      problems.push_back(fmt::format("{}: name {} is also that of {}", name_of(file),
                                     in_quotes(same_name->first), name_of(*same_name->second)));
    }
    by_address.emplace(file.config.listen, &file);
  }
  for (const ConfigFile& file : files) {
    for (const PortSettings& port : file.config.router.ports) {
      const auto far = by_address.find(port.neighbor_address);
      const std::string fault = far == by_address.end() ? "" : link_fault(file.config, port, *far->second);
      if (!fault.empty())
        problems.push_back(fmt::format("{}: port {}: {}", name_of(file), raw(port.number), fault));
    }
  }
  return problems;
}

std::vector<std::string> find_hidden_ids(std::span<const ConfigFile> files) {
  std::map<std::string, const ConfigFile*> by_id;
  std::size_t named_by_number = 0;
  for (const ConfigFile& file : files) {
    by_id.emplace(std::to_string(raw(file.config.router.id)), &file);
    if (file.config.router.name.find_first_not_of("0123456789") == std::string::npos) ++named_by_number;
  }
  if (2 * named_by_number > files.size()) return {};
  std::vector<std::string> problems;
  for (const ConfigFile& file : files) {
    const auto hidden = by_id.find(file.config.router.name);
    if (hidden == by_id.end() || hidden->second == &file) continue;
    problems.push_back(fmt::format("{}: name {} is the id of {}, so a command could act on the wrong router",
                                   name_of(file), in_quotes(hidden->first), name_of(*hidden->second)));
  }
  return problems;
}

std::optional<std::string> exposed_keys(const std::filesystem::path& file, const RouterConfig& config) {
  namespace fs = std::filesystem;
  const fs::path& holder = config.key_file.empty() ? file : config.key_file;
  if ((fs::status(holder).permissions() & fs::perms::others_read) == fs::perms::none) return std::nullopt;
  return fmt::format("{} holds keys and every user can read it; run chmod o-r on it",
                     printable(holder.native()));
}

}  // namespace plantain
