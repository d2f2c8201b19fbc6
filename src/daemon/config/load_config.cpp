#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "common/base/labels.hpp"
#include "common/base/mapped_address.hpp"
#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "common/input/toml.hpp"
#include "daemon/config/capture_config.hpp"
#include "daemon/config/class_config.hpp"
#include "daemon/config/kernel_config.hpp"
#include "daemon/config/places.hpp"
#include "daemon/config/router_config.hpp"
#include "daemon/config/value_readers.hpp"
#include "daemon/config/words.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kMaxClockOffsetSeconds = 1'000'000'000'000;

// Messages quote the file, and a slip can put a secret anywhere in it. A secret is 64 hex digits; no
// address, prefix or limit has a run of more than a few.
std::string without_secrets(std::string_view text) {
  constexpr std::size_t kSuspiciousRun = 14;
  std::string result;
  while (!text.empty()) {
    const std::size_t run = std::min(text.find_first_not_of("0123456789abcdefABCDEF"), text.size());
    const std::size_t step = std::max<std::size_t>(run, 1);
    result += run >= kSuspiciousRun ? "<hidden>" : text.substr(0, step);
    text.remove_prefix(step);
  }
  return result;
}

// Messages begin with the file's path, and `trusted` is the start of it that cannot be a misplaced secret.
template <typename Read>
auto hiding_secrets(const fs::path& trusted, Read read) {
  try {
    return read();
  } catch (const InputError& error) {
    const std::string_view message = error.what();
    const std::size_t named = printable(trusted.native()).size();
    throw InputError(std::string(message.substr(0, named)) + without_secrets(message.substr(named)));
  }
}

template <typename Enum, std::size_t Count>
void read_word(const TomlTable& table, std::string_view key, const Words<Count>& words, Enum& setting) {
  if (table.has(key))
    setting = static_cast<Enum>(table.required(key).position_in({words.begin(), words.end()}));
}

fs::path read_path(const TomlTable& table, std::string_view key, const fs::path& file) {
  return table.has(key) ? file.parent_path() / read_text(table.required(key)) : fs::path{};
}

SharedKey read_key(const TomlTable& table) {
  SharedKey key{.id = static_cast<KeyId>(table.required("id").integer(0, 255))};
  const std::string hex = table.required("secret").string();
  if (hex.size() != 2 * key.secret.size() || sodium_hex2bin(key.secret.data(), key.secret.size(), hex.data(),
                                                            hex.size(), nullptr, nullptr, nullptr) != 0) {
    fail(table, "secret", "must be 64 hex digits; `openssl rand -hex 32` makes one");
  }
  if (std::count(key.secret.begin(), key.secret.end(), key.secret[0]) == std::ssize(key.secret)) {
    fail(table, "secret",
         "is a placeholder that anyone could guess; `openssl rand -hex 32` makes a real one");
  }
  return key;
}

// Without `ports`, any key may be a link's own.
std::vector<SharedKey> read_keys(const TomlTable& parent, const std::vector<PortSettings>* ports) {
  std::map<KeyId, PortNumber> missing;
  for (const PortSettings& port : ports != nullptr ? *ports : std::vector<PortSettings>{}) {
    for (const KeyId id : port.key_ids) missing.emplace(id, port.number);
  }
  std::size_t unnamed = 0;
  std::vector<SharedKey> keys;
  std::set<KeyId> ids;
  for (const TomlValue& value : parent.array_or_empty("key")) {
    const TomlTable table = value.table({"id", "secret"});
    keys.push_back(read_key(table));
    if (!ids.insert(keys.back().id).second) fail(table, "id", "is already used by another key");
    if (missing.erase(keys.back().id) == 0 && ports != nullptr && ++unnamed > kMaxKeys)
      table.fail(fmt::format("there can be at most {} keys beside those in ports' key_ids", kMaxKeys));
  }
  if (keys.empty())
    parent.fail("no key: every link is authenticated, so give a [[key]] or a key_file with one");
  if (!missing.empty()) {
    const auto [id, port] = *missing.begin();
    parent.fail(fmt::format("no key has the id {}, which is in the key_ids of port {}", raw(id), raw(port)));
  }
  return keys;
}

std::vector<SharedKey> read_key_file(const fs::path& file, const std::vector<PortSettings>* ports) {
  return hiding_secrets(file.parent_path(),
                        [&] { return read_keys(read_toml_file(file).table({"key"}), ports); });
}

constexpr const char* kWrongVersion = "must be of the same IP version as listen, unless that is on [::]";

IpAddress read_local_address(const TomlValue& value, const Endpoint& listen) {
  const IpAddress address = read_host_address(value);
  if (!serves(listen.address, address.family)) value.fail(kWrongVersion);
  if (!is_wildcard(listen.address) && address != listen.address) {
    value.fail(fmt::format(R"(nothing sent to it would be heard; set listen = "{}")",
                           to_string(Endpoint{address.masked(0), listen.port})));
  }
  return address;
}

PortSettings read_port(const TomlTable& table, const Endpoint& listen) {
  PortSettings port;
  port.number = static_cast<PortNumber>(table.required("number").integer(1, kPortSlots - 1));
  port.roams = table.required("neighbor").string() == kAnyAddress;
  if (!port.roams) port.neighbor_address = read_router_address(table.required("neighbor"));
  port.neighbor_id = static_cast<RouterId>(table.integer_or("neighbor_id", 0, 1, 65535));
  port.neighbor_port = static_cast<PortNumber>(table.required("neighbor_port").integer(1, kPortSlots - 1));
  port.cost = table.integer_or("cost", port.cost, 1, kMaxLinkCost);
  port.mtu = table.integer_or("mtu_bytes", port.mtu, kMinMtu, 65535);
  port.capacity_mbps = table.number_or("capacity_mbps", 0, 0, 1e12);
  port.drained = table.boolean_or("drained", false);
  port.standby = table.boolean_or("standby", false);
  port.encrypt = table.boolean_or("encrypt", false);
  port.key_ids = read_key_ids(table);
  if (const auto text = table.optional("description")) port.description = read_text(*text);
  port.tags = read_labels(table, "tags", kMaxTagsPerPort);
  port.risk_groups = read_labels(table, "risk_groups", kMaxRiskGroupsPerPort);
  if (const auto local = table.optional("local_address"))
    port.outlet.address = read_local_address(*local, listen);
  const IpAddress own = port.outlet.address.value_or(listen.address);
  if (needs_interface(own) && !table.has("interface"))
    fail(table, "local_address", "is link-local, so the port needs an interface");
  if (port.roams && port.neighbor_id == RouterId::kNone)
    fail(table, "neighbor", "is any address, so the port needs a neighbor_id");
  if (port.roams) return port;
  const IpAddress& host = port.neighbor_address.address;
  if (port.neighbor_address == Endpoint{own, listen.port})
    fail(table, "neighbor", "is this router's own listen address");
  if (is_wildcard(host)) fail(table, "neighbor", "must be one host's address");
  if (!serves(listen.address, host.family)) fail(table, "neighbor", kWrongVersion);
  if (port.outlet.address && own.family != host.family)
    fail(table, "local_address", "must be of the same IP version as neighbor");
  return port;
}

void read_ports(const TomlTable& top, RouterConfig& config) {
  std::set<PortNumber> numbers;
  std::set<std::tuple<Endpoint, std::string, RouterId, PortNumber>> far_ends;
  for (const TomlValue& value : top.array_or_empty("port")) {
    const TomlTable table =
        value.table({"number", "neighbor", "neighbor_id", "neighbor_port", "cost", "capacity_mbps",
                     "mtu_bytes", "drained", "interface", "local_address", "description", "tags",
                     "risk_groups", "standby", "encrypt", "key_ids"});
    const PortSettings port = read_port(table, config.listen);
    if (port.neighbor_id == config.router.id) fail(table, "neighbor_id", "is this router's own id");
    if (!numbers.insert(port.number).second) fail(table, "number", "is already used by another port");
    const std::string zone =
        needs_interface(port.neighbor_address.address) ? table.string_or("interface", "") : "";
    if (!far_ends
             .emplace(port.neighbor_address, zone, port.roams ? port.neighbor_id : RouterId::kNone,
                      port.neighbor_port)
             .second) {
      fail(table, "neighbor_port", "is already the far end of another port");
    }
    if (const auto name = table.optional("interface")) config.interfaces[port.number] = read_interface(*name);
    config.router.ports.push_back(port);
  }
}

PathSettings read_paths(const TomlValue& value) {
  const TomlTable table = value.table({"max_paths", "max_stretch", "max_detour"});
  PathSettings paths;
  paths.max_paths = table.integer_or("max_paths", paths.max_paths, 2, 8);
  paths.max_stretch = table.number_or("max_stretch", paths.max_stretch, 1, 100);
  paths.max_detour = table.number_or("max_detour", paths.max_detour, 0, 100);
  return paths;
}

EdgePolicy::Settings read_edge(const TomlTable& table) {
  EdgePolicy::Settings edge{.extra_sources = read_prefixes(table, "extra_sources")};
  read_word(table, "source_check", kSourceCheckWords, edge.source_check);
  std::set<IpFamily> families;
  for (const TomlValue& value : table.array_or_empty("icmp_sources")) {
    const IpAddress address = edge.icmp_sources.emplace_back(read_host_address(value));
    if (!is_routable(address)) value.fail("must be an address that routers forward");
    if (!families.insert(address.family).second) value.fail("there can be only one of each IP version");
  }
  return edge;
}

void read_access(const TomlValue& value, RouterConfig& config) {
  const TomlTable table = value.table({"listen", "peer", "bundle", "allow_remote", "tun", "tun_prefixes",
                                       "extra_sources", "icmp_sources", "mtu_bytes", "source_check"});
  config.edge = read_edge(table);
  config.router.largest_packet = table.integer_or("mtu_bytes", kCustomerMtu, kCustomerMtu, kLargestJumbo);
  AccessConfig& access = config.access;
  if (const auto listen = table.optional("listen")) access.listen = read_endpoint(*listen);
  if (const auto peer = table.optional("peer")) access.peer = read_endpoint(*peer);
  if (const auto tun = table.optional("tun")) access.tun = read_interface(*tun);
  access.tun_prefixes = read_prefixes(table, "tun_prefixes");
  access.bundle = table.boolean_or("bundle", false);
  access.allow_remote = table.boolean_or("allow_remote", false);
  if (access.listen && !access.allow_remote && !is_loopback(access.listen->address)) {
    fail(table, "listen",
         "the access port has no authentication, so it must be on loopback unless allow_remote = true");
  }
  if (!access.tun_prefixes.empty() && access.tun.empty()) fail(table, "tun_prefixes", "needs a tun");
  if (access.peer && (!access.listen || !serves(access.listen->address, access.peer->address.family))) {
    fail(table, "peer", "needs an access.listen of the same IP version");
  }
}

void read_kernel(const TomlValue& value, RouterConfig& config) {
  const TomlTable table = value.table({"advertise_table", "install_table", "follow_table"});
  if (const auto number = table.optional("advertise_table"))
    config.advertise_table = number->integer(1, UINT32_MAX);
  config.kernel = read_kernel_tables(table, !config.access.tun.empty(), config.advertise_table);
  config.router.is_border = config.kernel.is_border();
  for (const char* key : {"advertise_table", "follow_table"}) {
    if (table.has(key) && !config.access.tun_prefixes.empty())
      fail(table, key, "cannot be used together with access.tun_prefixes");
  }
}

SflowConfig read_sflow(const TomlValue& value) {
  const TomlTable table = value.table({"collector", "one_in"});
  SflowConfig sflow{read_endpoint(table.required("collector"))};
  if (is_wildcard(sflow.collector.address) || needs_interface(sflow.collector.address))
    fail(table, "collector", "must be neither a wildcard nor link-local");
  sflow.one_in = table.integer_or("one_in", sflow.one_in, 1, 1'000'000);
  return sflow;
}

std::optional<Endpoint> read_metrics(const TomlTable& top, const Endpoint& listen) {
  if (top.string_or("metrics", "") == "off") return std::nullopt;
  if (top.has("metrics")) return read_endpoint(top.required("metrics"));
  return default_metrics(listen);
}

LabConfig read_lab(const TomlValue& value, Mode mode, const fs::path& file) {
  const TomlTable table =
      value.table({"conditions_file", "trace_dir", "trace_adverts", "trail_rule", "clock_offset_s"});
  LabConfig lab;
  lab.conditions_file = read_path(table, "conditions_file", file);
  lab.trace_dir = read_path(table, "trace_dir", file);
  read_word(table, "trace_adverts", kTracingWords, lab.trace_adverts);
  lab.trail_rule = table.boolean_or("trail_rule", lab.trail_rule);
  lab.clock_offset =
      1s * table.integer_or("clock_offset_s", 0, -kMaxClockOffsetSeconds, kMaxClockOffsetSeconds);
  if (!lab.trail_rule && mode != Mode::kLegacy)
    fail(table, "trail_rule", "can be off only in a legacy router");
  return lab;
}

void read_identity(const TomlTable& top, RouterSettings& router) {
  router.id = static_cast<RouterId>(top.required("id").integer(1, 65535));
  router.name = top.has("name") ? read_text(top.required("name")) : fmt::format("r{}", raw(router.id));
  if (router.name.size() > kMaxNameBytes) fail(top, "name", fmt::format("is over {} bytes", kMaxNameBytes));
  read_word(top, "mode", kModeWords, router.mode);
  router.drained = top.boolean_or("drained", false);
}

void read_places(const TomlTable& top, const fs::path& file, RouterConfig& config) {
  config.key_file = read_path(top, "key_file", file);
  config.state_dir = read_path(top, "state_dir", file);
  config.control_socket = read_path(top, "control_socket", file);
  if (config.state_dir.empty()) config.state_dir = fs::path(file).replace_extension(".state");
  if (config.control_socket.empty()) config.control_socket = fs::path(file).replace_extension(".sock");
}

RouterConfig read_config(const TomlValue& document, const fs::path& file) {
  const TomlTable top = document.table(
      {"id",           "name",           "mode",    "drained", "listen",  "prefixes", "key_file",
       "state_dir",    "control_socket", "workers", "udp_gro", "udp_gso", "batching", "metrics",
       "key",          "port",           "access",  "kernel",  "timers",  "paths",    "lab",
       "fast_reroute", "capture",        "class",   "igp",     "sflow"});
  RouterConfig config;
  read_identity(top, config.router);
  read_places(top, file, config);
  config.router.fast_reroute = top.boolean_or("fast_reroute", false);
  config.listen = read_router_address(top.required("listen"));
  if (needs_interface(config.listen.address))
    fail(top, "listen",
         "is link-local; listen on [::], and give this address to a port as its local_address");
  config.router.prefixes = PrefixSet(read_prefixes(top, "prefixes"));
  config.workers = top.integer_or("workers", config.workers, 1, kMaxWorkers);
  config.udp_gro = top.boolean_or("udp_gro", config.udp_gro);
  config.udp_gso = top.boolean_or("udp_gso", config.udp_gso);
  read_word(top, "batching", kBatchingWords, config.batching);
  config.metrics = read_metrics(top, config.listen);
  read_ports(top, config);
  config.router.classes = read_classes(top);
  if (const auto value = top.optional("timers")) config.router.timers = read_timers(*value);
  if (const auto value = top.optional("paths")) config.paths = read_paths(*value);
  if (const auto value = top.optional("access")) read_access(*value, config);
  if (const auto value = top.optional("capture")) config.capture = read_capture(*value, config.access.tun);
  if (config.access.tun.empty()) config.capture.device_addresses = false;  // No device, so no addresses.
  if (config.capture.is_on() && config.access.tun.empty()) fail(top, "capture", "needs an access.tun");
  if (const auto value = top.optional("kernel")) read_kernel(*value, config);
  if (const auto value = top.optional("igp")) {
    IgpConfig& igp = config.igp.emplace(read_igp(*value));
    igp.frr_sockets = file.parent_path() / igp.frr_sockets;
    fit_to_igp(top, igp, config);
  }
  if (const auto value = top.optional("sflow")) config.sflow = read_sflow(*value);
  if (const auto value = top.optional("lab")) config.lab = read_lab(*value, config.router.mode, file);
  if (config.key_file.empty()) {
    config.router.keys = read_keys(top, &config.router.ports);
  } else if (top.has("key")) {
    fail(top, "key_file", "cannot be used together with [[key]]");
  }
  return config;
}

}  // namespace

std::vector<SharedKey> load_keys(const fs::path& file) { return read_key_file(file, nullptr); }

RouterConfig load_config(const fs::path& file) {
  return parse_config(read_text_file(file, kMaxTomlBytes), file);
}

RouterConfig places_in(const fs::path& file) {
  RouterConfig places;
  const std::map<std::string, fs::path*> keys{{"key_file", &places.key_file},
                                              {"state_dir", &places.state_dir},
                                              {"control_socket", &places.control_socket}};
  std::istringstream lines;
  try {
    lines.str(read_text_file(file, kMaxTomlBytes));
  } catch (const InputError&) {
    return places;
  }
  for (std::string line; std::getline(lines >> std::ws, line);) {
    const auto key = keys.find(line.substr(0, line.find_first_of(" \t=")));
    if (key == keys.end()) continue;
    try {
      *key->second =
          read_path(parse_toml(line + '\n', file).table({key->first}), key->first, fs::absolute(file));
    } catch (const InputError&) {
      continue;
    }
  }
  return places;
}

RouterConfig parse_config_alone(std::string_view text, const fs::path& file) {
  return hiding_secrets(file, [&] { return read_config(parse_toml(text, file), fs::absolute(file)); });
}

RouterConfig parse_config(std::string_view text, const fs::path& file) {
  RouterConfig config = parse_config_alone(text, file);
  if (const std::string fault = border_fault(config); !fault.empty()) throw InputError(file, fault);
  if (!config.key_file.empty()) config.router.keys = read_key_file(config.key_file, &config.router.ports);
  return config;
}

}  // namespace plantain
