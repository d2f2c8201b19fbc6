// A link on another wire takes over the ports of the one that it replaces. What those ports were is kept
// here, for the day that the first link returns beside its stand-in.
#pragma once

#include <array>

#include "daemon/config/router_config.hpp"
#include "tools/provision/inventory.hpp"

namespace plantain {

class ReplacedLinks {
 public:
  struct End {
    RouterConfig& config;  // Before it is wired, and with its removed ports.
    PortNumber port;
    bool is_in_service;
    InventoryLinkEnd given;
  };

  explicit ReplacedLinks(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Remembers the ports that this link takes from another. If it has been replaced itself, and is not in
  // service, `config` gets its old settings. Then the result is the number that each end's port had, and else
  // kNone. Throws InputError.
  std::array<PortNumber, 2> follow(const std::array<End, 2>& ends);
  void save() const;

 private:
  using Ports = std::array<RouterConfig, 2>;  // Each with one port, the lower id first.

  std::filesystem::path folder_;
  std::map<std::filesystem::path, std::vector<Ports>> changed_;
};

}  // namespace plantain
