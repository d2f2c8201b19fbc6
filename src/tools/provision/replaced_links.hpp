// A link on another wire takes over the ports of the one that it replaces. What those ports were is kept
// here, for the day that the first link returns.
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

  // Remembers the ports that this link takes from another. If it has been replaced itself, `config` gets its
  // old settings, but for those that were edited while its stand-in served. Then the result is the number
  // that each end's port had, and else kNone. Throws InputError.
  std::array<PortNumber, 2> follow(const std::array<End, 2>& ends);
  // The configurations that were followed must be finished by then.
  void save();

 private:
  using Ports = std::array<RouterConfig, 2>;  // Each with one port, the lower id first.

  struct Link {
    Ports ports;
    std::optional<Ports> heir;  // The link that replaced it, as that began.
  };
  struct Replacement {
    std::filesystem::path file;
    Ports replaced;
    std::array<End, 2> heir;
  };

  static std::vector<Link> load(const std::filesystem::path& file);

  std::filesystem::path folder_;
  std::map<std::filesystem::path, std::vector<Link>> changed_;
  std::vector<Replacement> replacements_;
};

}  // namespace plantain
