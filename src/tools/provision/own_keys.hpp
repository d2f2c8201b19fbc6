// Gives links keys of their own, and rolls them. A router with such a link gets a key file of its own, which
// holds only what its ports need, so that its theft tells nothing of any other link. Each step can be
// repeated to no effect, so a run that was cut short cannot skip one.
#pragma once

#include <filesystem>

#include "daemon/config/router_config.hpp"
#include "tools/provision/inventory.hpp"
#include "tools/provision/numbering.hpp"

namespace plantain {

enum class RollStep : std::uint8_t { kNone, kAdd, kUse, kDrop };

struct KeyOrder {
  bool for_every_link = false;
  RollStep step = RollStep::kNone;
};

class OwnKeys {
 public:
  struct Holder {
    RouterConfig* config;
    const RouterConfig* deployed;  // Null for a router that is new, or was retired.
    std::filesystem::path file;    // Its own, whether or not it has one.

    bool has_file = false;
    std::vector<SharedKey> held;    // Oldest first.
    std::vector<SharedKey> shared;  // For its ports that name none.
    std::vector<SharedKey> named;
    std::vector<SharedKey> to_write;  // Empty if the file stays as it is.
  };

  // Until provide(), those with a file of their own have the network's keys, so that no newcomer inherits
  // such a file.
  OwnKeys(std::vector<Holder> holders, const std::filesystem::path& network_file);

  // Sets key_ids and key_file. `unsaved` is what the network's file is about to hold. Throws InputError.
  void provide(const Topology& topology, const NumberedTopology& numbered, const Inventory& inventory,
               KeyOrder order, const std::vector<SharedKey>& unsaved);
  const std::vector<Holder>& holders() const { return holders_; }

 private:
  std::vector<Holder> holders_;  // By router.
};

}  // namespace plantain
