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

  // `config` has the map's values. It gets back those of `before` that an inventory gave in place of those
  // very values; with `keeps_all`, every one.
  void keep_given(const RouterConfig& before, RouterConfig& config, bool keeps_all);
  void note(RouterId router, const GivenSettings& given);

  bool has_keys_of(Address port) const { return entries_.contains({port, kKeyIds}); }
  void note_keys_of(Address port, bool are_given);

  void save() const;

  static constexpr const char* kKeyIds = "key_ids";

 private:
  std::filesystem::path file_;
  std::set<std::pair<Address, std::string>> entries_;
  std::map<std::pair<Address, std::string>, std::string> in_map_;  // As each would be entered.
};

}  // namespace plantain
