// Writes a folder of router configurations from a topology, or brings one up to date. The topology
// decides ids, names, ports and costs. Everything else in an existing file, comments and layout
// too, is the operator's and is kept.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "tools/provision/inventory.hpp"
#include "tools/provision/own_keys.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

struct GenerateOptions {
  std::filesystem::path folder;
  Inventory inventory;
  std::uint16_t loopback_port = 7000;  // For new routers that the inventory gives no address.
  bool for_service = false;            // Use the state folder and socket that the systemd unit provides.
  KeyOrder keys;
  bool is_dry_run = false;  // List the files and warn as the real run would, and write nothing.
};

enum class FileOutcome { kCreated, kChanged, kUnchanged, kRetired };

struct GeneratedFile {
  std::string router;
  std::filesystem::path file;
  FileOutcome outcome;
  std::vector<std::string> changes;  // What was edited, with each value that was replaced.
};

using ListFiles = std::function<void(const std::vector<GeneratedFile>&)>;

// Writes nothing if it throws InputError. Until `list` has returned, later runs too give the files that this
// one wrote as changed. The file of a router that has left the topology is set aside until it comes back.
// Returns a warning for each pair of parallel links that would share a wire, and for keys that need care.
std::vector<std::string> generate_configs(const Topology& topology, const GenerateOptions& options,
                                          const ListFiles& list);

}  // namespace plantain
