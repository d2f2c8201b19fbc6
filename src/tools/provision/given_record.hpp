// Which settings of which ports came from an inventory, where the map or a key roll would otherwise decide
// them. A run that lacks that inventory can then leave them alone.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "daemon/config/router_config.hpp"
#include "tools/provision/given_settings.hpp"

namespace plantain {

class GivenRecord {
 public:
  // Throws InputError.
  explicit GivenRecord(const std::filesystem::path& folder);

  bool exists() const { return std::filesystem::exists(file_); }

  // Beyond the values that an inventory once gave in place of the very ones that the map still has.
  enum class Keeps : std::uint8_t { kNoMore, kLastInventory, kAll };

  // `config` has the map's values, and gets back some of `before`. Returns a warning for each edit of the map
  // that has no effect.
  std::vector<std::string> keep_given(const std::vector<PortSettings>& before,
                                      const std::map<Address, PortSettings>& in_map, RouterConfig& config,
                                      Keeps keeps);
  // For a link that returns on another port.
  void copy(Address from, PortNumber to);
  void note(RouterId router, const GivenSettings& given);

  bool has_keys_of(Address port) const { return entries_.contains({port, kKeyIds}); }
  void note_keys_of(Address port, bool are_given);

  void save() const;

  static constexpr const char* kKeyIds = "key_ids";

 private:
  std::filesystem::path file_;
  // A setting's name if the last inventory gave it, and NAME=VALUE for the map's value that one replaced.
  std::set<std::pair<Address, std::string>> entries_;
  std::map<std::pair<Address, std::string>, std::string> in_map_;  // As each would be entered.
};

}  // namespace plantain
