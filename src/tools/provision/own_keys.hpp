// Gives links keys of their own, and rolls them. A router with such a link gets a key file of its own, which
// holds only what its ports need, so that its theft tells nothing of any other link. Each step can be
// repeated to no effect, so a run that was cut short cannot skip one.
#pragma once

#include <filesystem>

#include "daemon/config/router_config.hpp"
#include "tools/provision/given_record.hpp"
#include "tools/provision/inventory.hpp"
#include "tools/provision/numbering.hpp"

namespace plantain {

// Like the numbering's, this name does not end in .toml, so no router's can collide with it.
inline constexpr const char* kNetworkKeyFile = "network.keys";

enum class RollStep : std::uint8_t { kNone, kAdd, kUse, kDrop };

struct KeyOrder {
  bool for_every_link = false;
  RollStep step = RollStep::kNone;
};

// Whether it has the name of a key file that is generated for one router.
inline bool is_own_key_file(const std::filesystem::path& file) {
  return file.native().ends_with(".toml.keys");
}

class OwnKeys {
 public:
  struct Holder {
    RouterConfig* config;
    const RouterConfig* deployed;  // Null for a router that is new, or was retired.
    std::filesystem::path file;    // Its own, whether or not it has one.
    const GivenSettings* given;
    std::map<PortNumber, std::vector<KeyId>> former_key_ids;  // Of ports whose links may return.

    bool has_file = false;
    std::filesystem::path earlier_file;  // Its own under the name that it had, if it has been renamed.
    std::set<KeyId> ids_in_use;          // At either end of any of its links.
    std::vector<SharedKey> held;         // Oldest first.
    std::vector<SharedKey> shared;       // For its ports that name none.
    std::vector<SharedKey> named;
    std::vector<SharedKey> to_write;  // Empty if the file stays as it is.
    std::filesystem::path source;     // The key file that `shared` is from, if that is known.
    bool is_source_in_doubt = false;

    void save(const std::vector<SharedKey>& keys, const std::filesystem::path& to) const;
  };

  // Until provide(), those with a file of their own have the network's keys, so that no newcomer inherits
  // such a file.
  OwnKeys(std::vector<Holder> holders, const std::filesystem::path& network_file);

  // Sets key_ids and key_file. `unsaved` is what the network's file is about to hold. Returns warnings, and
  // throws InputError.
  std::vector<std::string> provide(const Topology& topology, const NumberedTopology& numbered,
                                   const Inventory& inventory, KeyOrder order,
                                   const std::vector<SharedKey>& unsaved, GivenRecord& record);
  const std::vector<Holder>& holders() const { return holders_; }

 private:
  std::vector<Holder> holders_;  // By router.
};

}  // namespace plantain
