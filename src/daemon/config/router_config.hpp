// Everything that one plantaind is told by its configuration file. See docs/reference/configuration.md.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/input/text_file.hpp"
#include "core/forward/edge_policy.hpp"
#include "core/linkstate/settings.hpp"
#include "core/paths/path_keeper.hpp"
#include "daemon/config/igp_config.hpp"
#include "daemon/config/lab_config.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/base/kernel_settings.hpp"
#include "runtime/base/settings.hpp"

namespace plantain {

inline constexpr unsigned kMaxWorkers = 16;

// Where customers' packets enter and leave. A router with neither way in only carries transit.
struct AccessConfig {
  std::optional<Endpoint> listen;  // The UDP access port,
  std::optional<Endpoint> peer;    // and where it sends the packets that are for this router's prefixes.
  std::string tun;                 // The name of a TUN device, or empty.
  // See AccessSettings and TunSettings.
  bool bundle = false;
  bool allow_remote = false;
  std::vector<IpPrefix> tun_prefixes;

  bool operator==(const AccessConfig&) const = default;
};

struct SflowConfig {
  Endpoint collector;
  std::uint32_t one_in = 1000;

  bool operator==(const SflowConfig&) const = default;
};

struct RouterConfig {
  RouterSettings router;
  PathSettings paths;
  Endpoint listen;                 // The first of three consecutive UDP ports.
  std::filesystem::path key_file;  // Where router.keys come from; empty when they are inline.
  // Loading sets these two, when the file does not, to its own path ending in .state and .sock.
  std::filesystem::path state_dir;
  std::filesystem::path control_socket;
  AccessConfig access;
  EdgePolicy::Settings edge;  // The part of [access] that reloads.
  CaptureSettings capture;
  std::optional<std::uint32_t> advertise_table;
  KernelSettings kernel;  // The part of [kernel] that reloads.
  unsigned workers = 1;
  bool udp_gro = true;
  bool udp_gso = true;
  Batching batching = Batching::kAdaptive;
  std::optional<Endpoint> metrics;               // Off when empty. A file that is silent gets loopback.
  std::map<PortNumber, std::string> interfaces;  // A port listed here follows that interface's carrier.
  std::optional<IgpConfig> igp;
  // It shows who fills a link, in transit too. It is off because it exports customers' headers. Turn it on
  // where the way to a collector may be trusted with those (journal/sflow.md).
  std::optional<SflowConfig> sflow;
  LabConfig lab;

  bool operator==(const RouterConfig&) const = default;
};

// Also reads the key file. Relative paths are taken from the file's folder and returned absolute.
// All throw InputError, whose message never holds a secret.
RouterConfig load_config(const std::filesystem::path& file);
RouterConfig parse_config(std::string_view text, const std::filesystem::path& file);
// Leaves the keys empty unless they are inline.
RouterConfig parse_config_alone(std::string_view text, const std::filesystem::path& file);
std::vector<SharedKey> load_keys(const std::filesystem::path& file);

enum class Secrets : bool { kLeftOut, kWritten };
// As a file holds it. Without secrets it lists the keys' ids, even those of a key file, and cannot be loaded.
std::string config_text(const RouterConfig& config, Secrets secrets);

// Both replace the file in one step and leave it readable by its owner only. save_config() writes the
// keys inline when key_file is empty; otherwise write them with save_keys().
void save_config(const RouterConfig& config, const std::filesystem::path& file,
                 Outlasts outlasts = Outlasts::kCrash);
void save_keys(const std::vector<SharedKey>& keys, const std::filesystem::path& file);

SharedKey random_key(KeyId id);
std::string secret_text(const SharedKey& key);

}  // namespace plantain
