#include "tools/provision/generate.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <cctype>
#include <fstream>
#include <set>

#include "common/base/file_descriptor.hpp"
#include "common/input/input_error.hpp"
#include "common/input/toml.hpp"
#include "common/input/toml_editor.hpp"
#include "daemon/config/kernel_config.hpp"
#include "daemon/config/nested_prefixes.hpp"
#include "daemon/config/router_config.hpp"
#include "daemon/config/value_readers.hpp"
#include "tools/provision/config_update.hpp"
#include "tools/provision/key_sharing.hpp"
#include "tools/provision/numbering.hpp"
#include "tools/provision/parallel_links.hpp"
#include "tools/provision/port_wiring.hpp"
#include "tools/provision/removed_ports.hpp"
#include "tools/provision/replaced_links.hpp"
#include "tools/provision/unlisted_files.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPreviousEnding = ".previous";
constexpr const char* kRetiredEnding = ".retired";
constexpr const char* kOwnKeysEnding = ".keys";
constexpr int kUdpPortsPerRouter = 3;

struct Draft {
  fs::path file;
  std::string text;  // Like `before`, only if the file exists.
  std::optional<RouterConfig> before;
  RouterConfig config;
  std::vector<PortSettings> unwired_ports;                  // Before the map has had its say.
  std::map<PortNumber, std::vector<KeyId>> former_key_ids;  // Of removed ports that had some.
  GivenSettings given;
  ConfigUpdate update;
  bool was_retired = false;
};

fs::path retired(const fs::path& file) { return file.native() + kRetiredEnding; }

fs::path source_of(const Draft& draft) { return draft.was_retired ? retired(draft.file) : draft.file; }

// No router's file has such a name.
fs::path interim_key_file(const Draft& draft) {
  return draft.file.parent_path() /
         fmt::format("{}.renamed.toml{}", raw(draft.config.router.id), kOwnKeysEnding);
}

// A name that is not safe in a shell is changed, and then the id keeps it unique.
std::string file_name(const std::string& router, RouterId id) {
  std::string safe = router;
  std::replace_if(
      safe.begin(), safe.end(), [](unsigned char c) { return std::isalnum(c) == 0 && c != '-'; }, '_');
  if (safe.starts_with('-')) safe[0] = '_';
  return safe == router ? safe + ".toml" : fmt::format("{}.{}.toml", safe, raw(id));
}

// Undoes the loader's work on paths, so that the file still works when it is copied to its router.
RouterConfig parse_portable(std::string_view text, const fs::path& file) {
  RouterConfig config = parse_config_alone(text, file);
  // Only the router may have the key file.
  if (std::ifstream(config.key_file)) config.router.keys = load_keys(config.key_file);
  for (const fs::path& name :
       {file, file.extension() == kRetiredEnding ? fs::path(file).replace_extension() : file}) {
    if (config.state_dir == fs::path(name).replace_extension(".state")) config.state_dir.clear();
    if (config.control_socket == fs::path(name).replace_extension(".sock")) config.control_socket.clear();
  }
  const std::string folder = file.parent_path() / "";
  for (fs::path* path : {&config.key_file, &config.state_dir, &config.control_socket,
                         &config.lab.conditions_file, &config.lab.trace_dir}) {
    if (path->native().starts_with(folder)) *path = path->native().substr(folder.size());
  }
  return config;
}

RouterConfig new_config(RouterId id, std::uint16_t loopback_port) {
  const IpAddress loopback{
      IpFamily::kV4, {127, 1, static_cast<std::uint8_t>(raw(id) >> 8), static_cast<std::uint8_t>(raw(id))}};
  RouterConfig config{.listen = {loopback, loopback_port}, .key_file = kNetworkKeyFile};
  config.router.id = id;
  config.metrics = default_metrics(config.listen);
  return config;
}

void apply(const InventoryEntry& entry, RouterConfig& config) {
  if (entry.listen && config.metrics == default_metrics(config.listen))
    config.metrics = default_metrics(*entry.listen);
  config.listen = entry.listen.value_or(config.listen);
  config.router.mode = entry.mode.value_or(config.router.mode);
  if (entry.prefixes) config.router.prefixes = PrefixSet(*entry.prefixes);
  // A host that already has its device may lead traffic into it in some other way.
  if (entry.tun && config.access.tun.empty()) config.capture.device_addresses = true;
  if (entry.capture && config.capture == CaptureSettings{}) config.capture.device_addresses = true;
  config.edge.source_check = entry.source_check.value_or(config.edge.source_check);
  if (entry.kernel.install_table) config.kernel.install_table = entry.kernel.install_table;
  if (entry.kernel.follow_table) config.kernel.follow_table = entry.kernel.follow_table;
  config.router.classes = entry.classes.value_or(config.router.classes);
  config.router.largest_packet = entry.largest_packet.value_or(config.router.largest_packet);
  config.access.tun = entry.tun.value_or(config.access.tun);
}

void apply(IgpConfig igp, const std::set<std::string>& stated, RouterConfig& config) {
  if (config.igp) {
    if (!stated.contains("frr_sockets")) igp.frr_sockets = config.igp->frr_sockets;
    if (!stated.contains("mtu_bytes")) igp.mtu = config.igp->mtu;
    if (!stated.contains("encrypt")) igp.encrypt = config.igp->encrypt;
  }
  if (!has_marker(config.router.id, igp))
    throw InputError("the markers of [igp] have no room for so many routers");
  if (std::exchange(config.igp, igp)) return;
  apply(InventoryEntry{.listen = Endpoint{.port = config.listen.port},
                       .largest_packet = kLargestJumbo,
                       .source_check = SourceCheck::kOff},
        config);
  config.router.fast_reroute = true;
}

// Stock routers get no file, and the upgraded ones no ports.
std::pair<Topology, GenerateOptions> upgraded_alone(const Topology& topology, GenerateOptions options) {
  Topology upgraded;
  for (const auto& [router, entry] : std::exchange(options.inventory.routers, {}))
    options.inventory.routers[upgraded.add_router(topology.routers()[router])] = entry;
  return {std::move(upgraded), std::move(options)};
}

void require_generated(const fs::path& file, const RouterConfig& config, const std::string& router,
                       const Numbering& earlier) {
  const auto known = earlier.routers().find(router);
  if (known == earlier.routers().end() || known->second != config.router.id) {
    throw InputError(
        file, fmt::format("{} does not give this router the id {}; restore that file, or move this one away",
                          kNumberingFile, raw(config.router.id)));
  }
}

bool forgoes_device_addresses(const Draft& draft) {
  const TomlEditor editor(draft.text, draft.file);
  const std::optional<TomlValue> capture = editor.document().member("capture");
  const std::optional<TomlValue> stated = capture ? capture->member("device_addresses") : std::nullopt;
  return stated && !stated->boolean();
}

Draft start_draft(const Topology& topology, RouterIndex router, RouterId id, const Numbering& earlier,
                  const GenerateOptions& options) {
  const std::string& name = topology.routers()[router].name;
  Draft draft{.file = fs::absolute(options.folder) / file_name(name, id)};
  draft.was_retired = !fs::exists(draft.file) && fs::exists(retired(draft.file));
  if (const fs::path source = source_of(draft); fs::exists(source)) {
    draft.text = read_text_file(source, kMaxTomlBytes);
    draft.before = parse_portable(draft.text, source);
    require_generated(source, *draft.before, name, earlier);
  }
  draft.config = draft.before.value_or(new_config(id, options.loopback_port));
  draft.config.router.name = name;
  if (options.inventory.igp) apply(*options.inventory.igp, options.inventory.igp_keys, draft.config);
  apply(options.inventory.defaults, draft.config);
  if (options.inventory.routers.contains(router)) apply(options.inventory.routers.at(router), draft.config);
  if (draft.before && draft.config.capture != draft.before->capture)
    draft.config.capture.device_addresses &= !forgoes_device_addresses(draft);
  if (options.for_service) {
    draft.config.state_dir = "/var/lib/plantain";
    draft.config.control_socket = "/run/plantain/plantaind.sock";
  }
  return draft;
}

std::optional<RouterConfig> config_in(const fs::path& file) {
  try {
    return parse_config_alone(read_text_file(file, kMaxTomlBytes), file);
  } catch (const InputError&) {
    return std::nullopt;  // An inventory, perhaps.
  }
}

// A router that was renamed in the numbering would start afresh, without the settings in its old file. And
// a numbering that is older than the files would give one's id to a new router.
void require_no_file_left_behind(const fs::path& folder, const std::vector<Draft>& drafts,
                                 const Numbering& earlier) {
  std::map<RouterId, const Draft*> missing;
  std::set<fs::path> in_use;
  for (const Draft& draft : drafts) {
    in_use.insert(draft.file);
    if (!draft.before) missing[draft.config.router.id] = &draft;
  }
  if (missing.empty() || earlier.routers().empty()) return;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if ((file.extension() != ".toml" && file.extension() != kRetiredEnding) || in_use.contains(file))
      continue;
    const std::optional<RouterConfig> config = config_in(file);
    if (!config || !missing.contains(config->router.id)) continue;
    const Draft& heir = *missing.at(config->router.id);
    if (earlier.routers().contains(heir.config.router.name))
      throw InputError(file,
                       "this router has a new name; rename its file to " + heir.file.filename().native());
    throw InputError(file,
                     fmt::format("{} would give this router's id {} to {}; restore that file's newest "
                                 "version, or move this one away",
                                 kNumberingFile, raw(config->router.id), in_quotes(heir.config.router.name)));
  }
}

// Of the routers that the topology no longer has.
std::vector<RouterConfig> configs_of_departed(const fs::path& folder, const Topology& topology,
                                              const Numbering& earlier) {
  std::vector<RouterConfig> configs;
  for (const auto& [name, id] : earlier.routers()) {
    if (topology.find_router(name)) continue;
    const fs::path file = folder / file_name(name, id);
    if (auto config = config_in(fs::exists(file) ? file : retired(file)))
      configs.push_back(std::move(*config));
  }
  return configs;
}

PresentFiles present_files(const std::vector<Draft>& drafts, const std::vector<RouterConfig>& departed) {
  PresentFiles files;
  for (const Draft& draft : drafts) {
    if (draft.before) files.emplace(draft.before->router.id, &*draft.before);
  }
  for (const RouterConfig& config : departed) files.emplace(config.router.id, &config);
  return files;
}

std::vector<RouterConfig> with_removed_ports(const fs::path& folder, const PresentFiles& files) {
  std::vector<RouterConfig> configs;
  for (const auto& [id, config] : files) {
    RouterConfig& copy = configs.emplace_back(*config);
    copy.listen.address = copy.listen.address.masked(0);  // So that every port can keep its address.
    recall_removed_ports(folder, copy);
  }
  return configs;
}

// A number whose line has been taken out of the numbering is free for another link.
void recall_ports(const fs::path& folder, const Numbering& earlier, Draft& draft) {
  RouterConfig& config = draft.config;
  recall_removed_ports(folder, config);
  std::erase_if(config.router.ports, [&](const PortSettings& port) {
    const bool is_free =
        find_port(*draft.before, port.number) == nullptr && !earlier.far_end({config.router.id, port.number});
    if (is_free) config.interfaces.erase(port.number);
    return is_free;
  });
}

bool is_in_service(const Draft& draft, PortNumber port) {
  return draft.before && find_port(*draft.before, port) != nullptr;
}

// Returns a warning for each link that gets its old settings back.
std::vector<std::string> follow_replacements(const Topology& topology, const NumberedTopology& numbered,
                                             const Inventory& inventory, std::vector<Draft>& drafts,
                                             ReplacedLinks& replaced, GivenRecord& record) {
  std::vector<std::string> warnings;
  for (LinkIndex index = 0; index < topology.links().size(); ++index) {
    const auto end = [&](RouterIndex router, PortNumber port) {
      const auto given = inventory.link_ends.find({index, router});
      return ReplacedLinks::End{drafts[router].config, port, is_in_service(drafts[router], port),
                                given != inventory.link_ends.end() ? given->second : InventoryLinkEnd{}};
    };
    const std::array ends{end(topology.links()[index].a, numbered.links[index].a.port),
                          end(topology.links()[index].b, numbered.links[index].b.port)};
    const std::array<PortNumber, 2> former = replaced.follow(ends);
    for (const unsigned side : {0U, 1U}) {
      if (former[side] == PortNumber::kNone) continue;
      const RouterSettings& router = ends[side].config.router;
      record.copy({router.id, former[side]}, ends[side].port);
      warnings.push_back(
          fmt::format("port {} of {} gets the settings that its link had before it was replaced",
                      raw(ends[side].port), in_quotes(router.name)));
    }
  }
  return warnings;
}

// The keys of a link that returns are gone.
void note_unwired_ports(Draft& draft) {
  for (PortSettings& port : draft.config.router.ports) {
    if (!is_in_service(draft, port.number) && !port.key_ids.empty())
      draft.former_key_ids[port.number] = std::exchange(port.key_ids, {});
  }
  draft.unwired_ports = draft.config.router.ports;
}

// What the map alone says of each port.
std::map<Address, PortSettings> ports_in_map(const Topology& topology, const NumberedTopology& numbered) {
  std::map<Address, PortSettings> ports;
  for (LinkIndex index = 0; index < topology.links().size(); ++index) {
    const TopologyLink& link = topology.links()[index];
    for (const Address end : {numbered.links[index].a, numbered.links[index].b}) {
      PortSettings& port = ports[end];
      port.capacity_mbps = link.capacity_mbps.value_or(0);
      port.tags = link.tags;
      port.risk_groups = link.risk_groups;
    }
  }
  return ports;
}

std::set<Endpoint> addresses_of(const RouterConfig& config) {
  std::set<Endpoint> addresses{config.listen};
  for (const PortSettings& port : config.router.ports) addresses.insert(own_endpoint(config, port));
  std::erase_if(addresses,
                [](const Endpoint& own) { return is_wildcard(own.address) || needs_interface(own.address); });
  return addresses;
}

// Whether `port` is one end of the link that the numbering gave its number to. The number of a link that is
// gone looks free in the file, so an operator may have taken it.
bool is_generated(const Draft& draft, const PortSettings& port, const Numbering& earlier,
                  const PresentFiles& files, const UnlistedFiles& unlisted) {
  const std::optional<Address> far = earlier.far_end({draft.config.router.id, port.number});
  if (!far) return false;
  const PortSettings* mirror = find_port(files, *far);
  const PortSettings* wanted = find_port(draft.config, port.number);
  if (wanted != nullptr && (mirror != nullptr || wanted->neighbor_address == port.neighbor_address))
    return true;
  if (port.neighbor_port != far->port) return false;
  // In these cases the neighbour's file no longer says which address the link had.
  if (draft.was_retired || !files.contains(far->router) || unlisted.left_by_earlier_run(draft.file))
    return true;
  const RouterConfig& neighbor = *files.at(far->router);
  const Endpoint there = mirror != nullptr ? own_endpoint(neighbor, *mirror) : neighbor.listen;
  return (port.roams && port.neighbor_id == far->router) || there == port.neighbor_address ||
         (mirror != nullptr && is_wildcard(there.address));
}

void require_no_port_added_by_hand(const std::vector<Draft>& drafts, const Numbering& earlier,
                                   const PresentFiles& files, const UnlistedFiles& unlisted) {
  for (const Draft& draft : drafts) {
    if (!draft.before) continue;
    for (const PortSettings& port : draft.before->router.ports) {
      if (is_generated(draft, port, earlier, files, unlisted)) continue;
      throw InputError(
          source_of(draft),
          fmt::format("port {} was added by hand, or leads elsewhere than {} says; remove it here "
                      "and have its link in the topology",
                      raw(port.number), kNumberingFile));
    }
  }
}

// A router with no `prefixes` in the inventory keeps those in its file, so it may keep one that was meant to
// move. Two owners may be meant too.
void require_no_prefix_left_behind(const std::vector<Draft>& drafts, const Inventory& inventory) {
  const auto is_listed = [&](RouterIndex router) {
    return inventory.routers.contains(router) && inventory.routers.at(router).prefixes.has_value();
  };
  std::multimap<IpPrefix, const Draft*> given;
  for (RouterIndex router = 0; router < drafts.size(); ++router) {
    if (!is_listed(router)) continue;
    for (const IpPrefix& prefix : drafts[router].config.router.prefixes.sorted())
      given.emplace(prefix, &drafts[router]);
  }
  const auto advertises = [](const Draft& draft, const IpPrefix& prefix) {
    return draft.before && !draft.was_retired &&
           std::ranges::binary_search(draft.before->router.prefixes.sorted(), prefix);
  };
  for (RouterIndex router = 0; router < drafts.size(); ++router) {
    if (is_listed(router)) continue;
    const Draft& keeper = drafts[router];
    for (const IpPrefix& prefix : keeper.config.router.prefixes.sorted()) {
      for (auto [other, end] = given.equal_range(prefix); other != end; ++other) {
        if (advertises(keeper, prefix) && advertises(*other->second, prefix)) continue;
        throw InputError(source_of(keeper),
                         fmt::format("it has {}, which the inventory now gives to {}; list this router's "
                                     "`prefixes` there too, without that one if it has moved",
                                     to_string(prefix), in_quotes(other->second->config.router.name)));
      }
    }
  }
}

void require_distinct_addresses(const std::vector<Draft>& drafts) {
  std::map<Endpoint, const std::string*> owners;
  for (const Draft& draft : drafts) {
    for (Endpoint address : addresses_of(draft.config)) {
      for (int i = 0; i < kUdpPortsPerRouter; ++i, ++address.port) {
        const auto [owner, is_first] = owners.emplace(address, &draft.config.router.name);
        if (is_first) continue;
        throw InputError(fmt::format("{} and {} would both use {}; a router takes {} consecutive UDP ports",
                                     in_quotes(*owner->second), in_quotes(draft.config.router.name),
                                     to_string(address), kUdpPortsPerRouter));
      }
    }
  }
}

void wire(const Topology& topology, const NumberedTopology& numbered, const Inventory& inventory,
          std::vector<Draft>& drafts) {
  std::vector<RouterConfig*> configs;
  std::vector<bool> has_default_metrics;
  for (Draft& draft : drafts) {
    configs.push_back(&draft.config);
    has_default_metrics.push_back(draft.config.metrics == default_metrics(draft.config.listen));
  }
  wire_ports(topology, numbered, inventory, configs);
  for (std::size_t i = 0; i < configs.size(); ++i) {
    if (has_default_metrics[i]) configs[i]->metrics = default_metrics(configs[i]->listen);
  }
}

void apply_other_settings(const Topology& topology, const NumberedTopology& numbered,
                          const Inventory& inventory, std::vector<Draft>& drafts) {
  for (RouterIndex router = 0; router < drafts.size(); ++router) {
    std::map<LinkIndex, PortNumber> ports;
    for (const LinkIndex link : topology.links_of(router))
      ports[link] =
          (router == topology.links()[link].a ? numbered.links[link].a : numbered.links[link].b).port;
    Draft& draft = drafts[router];
    draft.given = inventory.others_for(router, ports);
    draft.given.apply(draft.config, draft.file,
                      [&](std::string_view text) { return parse_portable(text, draft.file); });
    if (draft.config.kernel == KernelSettings{}) continue;
    convert_border(draft.config);
    for (const KernelKey& key : kKernelKeys) draft.given.router.erase({"kernel", key.name});
    draft.given.router.erase({"capture", "destinations"});
    if (const std::string fault = border_fault(draft.config); !fault.empty())
      throw InputError(draft.file, fault);
  }
}

// A new link may be one that returns, though nothing shows it. So it is encrypted if one beside it is, unless
// the inventory decides that for either.
void encrypt_new_twins(Draft& draft, std::vector<std::string>& warnings) {
  const auto is_given = [&](const PortSettings& port) {
    const auto values = draft.given.ports.find(port.number);
    return values != draft.given.ports.end() && values->second.contains({"", "encrypt"});
  };
  std::vector<PortSettings>& ports = draft.config.router.ports;
  std::set<RouterId> hidden_towards;
  for (const PortSettings& port : ports) {
    if (port.encrypt && !is_given(port)) hidden_towards.insert(port.neighbor_id);
  }
  for (PortSettings& port : ports) {
    if (!hidden_towards.contains(port.neighbor_id) || is_given(port) ||
        std::ranges::count(draft.unwired_ports, port.number, &PortSettings::number) > 0)
      continue;
    port.encrypt = true;
    warnings.push_back(
        fmt::format("the new port {} of {} gets `encrypt`, as another to that neighbour has it",
                    raw(port.number), in_quotes(draft.config.router.name)));
  }
}

std::vector<std::string> warnings_for(const std::vector<Draft>& drafts) {
  std::vector<ConfigFile> files;
  files.reserve(drafts.size());
  for (const Draft& draft : drafts) files.push_back({draft.file.filename(), draft.config});
  std::vector<std::string> warnings = find_shared_wires(files);
  std::ranges::move(find_nested_prefixes(files), std::back_inserter(warnings));
  return warnings;
}

// Returns the keys for kNetworkKeyFile, if that has to be written.
std::vector<SharedKey> provide_keys(const fs::path& folder, std::vector<Draft>& drafts) {
  std::vector<const RouterConfig*> deployed;
  for (const Draft& draft : drafts) {
    if (draft.before && !draft.was_retired) deployed.push_back(&draft.config);
  }
  // The first one's keys may be handed on.
  std::stable_partition(deployed.begin(), deployed.end(), names_no_keys);
  for (Draft& draft : drafts) {
    if (!draft.was_retired) continue;
    // Keys that only the router has may have been rolled there.
    if (!draft.config.router.keys.empty()) share_keys(deployed, draft.config, folder / draft.config.key_file);
    deployed.push_back(&draft.config);
  }
  const auto is_new = [](const Draft& draft) { return !draft.before; };
  if (std::ranges::none_of(drafts, is_new)) return {};
  RouterConfig newcomer{.key_file = kNetworkKeyFile};
  const auto names_it = [](const RouterConfig* config) { return config->key_file == kNetworkKeyFile; };
  if (fs::exists(folder / kNetworkKeyFile)) {
    newcomer.router.keys = load_keys(folder / kNetworkKeyFile);
  } else if (deployed.empty()) {
    return {random_key(KeyId{1})};
  } else if (!deployed.front()->router.keys.empty() && std::ranges::none_of(deployed, names_it)) {
    return deployed.front()->router.keys;
  }
  share_keys(deployed, newcomer, folder / kNetworkKeyFile);
  for (Draft& draft : drafts) {
    if (is_new(draft)) draft.config.key_file = newcomer.key_file;
  }
  return {};
}

std::vector<OwnKeys::Holder> key_holders(std::vector<Draft>& drafts) {
  std::vector<OwnKeys::Holder> holders;
  holders.reserve(drafts.size());
  for (Draft& draft : drafts) {
    holders.push_back({&draft.config, draft.before && !draft.was_retired ? &*draft.before : nullptr,
                       draft.file.native() + kOwnKeysEnding, &draft.given, draft.former_key_ids});
  }
  return holders;
}

// A router whose keys change needs a reload, even if its configuration stays.
void note_new_keys(const OwnKeys::Holder& holder, Draft& draft) {
  if (holder.to_write.empty() || holder.to_write == draft.config.router.keys) return;
  if (draft.update.changes.empty()) draft.update.text = draft.text;
  draft.update.changes.push_back("keys written to " + holder.file.filename().native());
}

// Another router may have taken a renamed one's name, and so be about to write over its keys. They are moved
// out of the way first, or a run that is cut short would leave it with the other's.
void vacate_key_files(const std::vector<OwnKeys::Holder>& holders, const std::vector<Draft>& drafts) {
  std::set<fs::path> wanted;
  for (const OwnKeys::Holder& holder : holders) wanted.insert(holder.file);
  for (std::size_t router = 0; router < drafts.size(); ++router) {
    const OwnKeys::Holder& holder = holders[router];
    if (holder.held.empty() || !wanted.contains(holder.earlier_file)) continue;
    holder.save(holder.held, interim_key_file(drafts[router]));
    TomlEditor editor(drafts[router].text, drafts[router].file);
    editor.set(editor.document(), "key_file",
               toml_string(interim_key_file(drafts[router]).filename().native()));
    write_text_file(source_of(drafts[router]), editor.result(), Readers::kAsBefore, Outlasts::kPowerCut);
  }
}

// Those that no router needs once the run is complete.
std::vector<fs::path> spent_key_files(const std::vector<OwnKeys::Holder>& holders,
                                      const std::vector<Draft>& drafts) {
  std::vector<fs::path> files;
  for (std::size_t router = 0; router < drafts.size(); ++router) {
    if (!holders[router].earlier_file.empty())
      files.insert(files.end(), {holders[router].earlier_file, interim_key_file(drafts[router])});
  }
  return files;
}

// No roll would reach the keys in these files, nor those in the drafts of a run that was killed.
void remove_spent_keys(const fs::path& folder, const std::vector<Draft>& drafts, bool follows_cut_run) {
  const UnlistedFiles noted(folder);
  std::set<fs::path> in_use;
  for (const Draft& draft : drafts) in_use.insert(draft.config.key_file.filename());
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if ((is_own_key_file(file) && noted.left_by_earlier_run(file) && !in_use.contains(file.filename())) ||
        (follows_cut_run && file.filename().native().starts_with(kDraftPrefix)))
      fs::remove(file);
  }
}

// The edited text is read back, so that a slip in editing cannot reach a router.
bool reads_back(const Draft& draft) try {
  RouterConfig edited = parse_portable(draft.update.text, draft.file);
  sort_ports(edited);
  return edited == draft.config;
} catch (const InputError&) {
  return false;  // Its message would be about a text that nobody has seen.
}

void prepare_update(Draft& draft) {
  if (!draft.before || draft.before == draft.config) return;
  draft.update = update_config(draft.text, draft.file, *draft.before, draft.config);
  draft.given.write(draft.update, draft.file, *draft.before, draft.config);
  if (reads_back(draft)) return;
  throw InputError(draft.file, fmt::format("cannot be edited in place; make these changes by hand: {}",
                                           fmt::join(draft.update.changes, "; ")));
}

GeneratedFile outcome_of(const Draft& draft, const UnlistedFiles& unlisted) {
  GeneratedFile file{draft.config.router.name, draft.file, FileOutcome::kCreated, draft.update.changes};
  if (!draft.before) return file;
  if (file.changes.empty() && (draft.was_retired || unlisted.left_by_earlier_run(draft.file)))
    file.changes = {draft.was_retired ? "no longer retired" : "by an earlier run that was cut short"};
  file.outcome = file.changes.empty() ? FileOutcome::kUnchanged : FileOutcome::kChanged;
  return file;
}

std::vector<GeneratedFile> outcomes(const fs::path& folder, const Topology& topology,
                                    const Numbering& earlier, const std::vector<Draft>& drafts,
                                    const UnlistedFiles& unlisted) {
  std::vector<GeneratedFile> files;
  files.reserve(drafts.size());
  for (const Draft& draft : drafts) files.push_back(outcome_of(draft, unlisted));
  for (const auto& [name, id] : earlier.routers()) {
    if (topology.find_router(name)) continue;
    if (const fs::path file = folder / file_name(name, id); fs::exists(file) || fs::exists(retired(file)))
      files.push_back({name, retired(file), FileOutcome::kRetired});
  }
  return files;
}

void save(const Draft& draft) {
  if (draft.was_retired) fs::rename(retired(draft.file), draft.file);
  if (!draft.before) {
    save_config(draft.config, draft.file, Outlasts::kPowerCut);
  } else if (!draft.update.changes.empty()) {
    write_text_file(draft.file.native() + kPreviousEnding, draft.text, Readers::kOwnerOnly,
                    Outlasts::kPowerCut);
    write_text_file(draft.file, draft.update.text, Readers::kAsBefore, Outlasts::kPowerCut);
  }
}

void require_writable(const fs::path& folder) {
  fs::path nearest = folder;
  while (!fs::exists(nearest)) nearest = nearest.parent_path();
  if (::access((nearest / ".").c_str(), W_OK) != 0)
    throw InputError(folder, std::generic_category().message(errno));
}

std::vector<fs::path> files_to_write(const std::vector<Draft>& drafts) {
  std::vector<fs::path> files;
  for (const Draft& draft : drafts) {
    if (!draft.before || draft.was_retired || !draft.update.changes.empty()) files.push_back(draft.file);
  }
  return files;
}

// Waits for any other run, or each could write one end of a link. Empty if there is no such folder.
FileDescriptor lock(const fs::path& folder) {
  FileDescriptor descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor) checked(::flock(descriptor.get(), LOCK_EX), "cannot lock " + printable(folder.native()));
  return descriptor;
}

}  // namespace

std::vector<std::string> generate_configs(const Topology& topology, const GenerateOptions& options,
                                          const ListFiles& list) {
  if (topology.live())
    throw InputError(
        "a map from `show links` has the drains, costs and failures of one moment, which would "
        "then last; generate from the network's own map");
  if (options.inventory.igp &&
      (!topology.links().empty() || topology.routers().size() > options.inventory.routers.size())) {
    const auto [upgraded, its_options] = upgraded_alone(topology, options);
    return generate_configs(upgraded, its_options, list);
  }
  const fs::path folder = fs::absolute(options.folder);
  FileDescriptor turn = lock(folder);
  const Numbering earlier =
      fs::exists(folder / kNumberingFile) ? Numbering::load(folder / kNumberingFile) : Numbering{};
  Numbering numbering = earlier;
  const std::vector<RouterId> ids = numbering.assign_ids(topology);

  std::vector<Draft> drafts;
  drafts.reserve(ids.size());
  for (RouterIndex router = 0; router < ids.size(); ++router) {
    drafts.push_back(start_draft(topology, router, ids[router], earlier, options));
  }
  require_no_file_left_behind(folder, drafts, earlier);
  require_no_prefix_left_behind(drafts, options.inventory);
  const std::vector<RouterConfig> departed = configs_of_departed(folder, topology, earlier);
  const PresentFiles present = present_files(drafts, departed);
  const std::vector<RouterConfig> remembered = with_removed_ports(folder, present);
  const NumberedTopology numbered = numbering.assign(
      topology,
      recognise_links(topology, options.inventory, ids, earlier, present, present_files({}, remembered)));
  for (Draft& draft : drafts) {
    if (draft.before) recall_ports(folder, earlier, draft);
  }
  GivenRecord record(folder);
  ReplacedLinks replaced(folder);
  std::vector<std::string> warnings =
      follow_replacements(topology, numbered, options.inventory, drafts, replaced, record);
  for (Draft& draft : drafts) note_unwired_ports(draft);
  wire(topology, numbered, options.inventory, drafts);
  const UnlistedFiles unlisted(folder);
  require_no_port_added_by_hand(drafts, earlier, present, unlisted);
  require_distinct_addresses(drafts);
  OwnKeys own_keys(key_holders(drafts), folder / kNetworkKeyFile);
  const std::vector<SharedKey> new_keys = provide_keys(folder, drafts);
  // Nothing then says what came from an inventory, so a run for keys changes none of it.
  const bool is_blind = !record.exists() && !options.inventory.is_from_file && !earlier.routers().empty();
  const bool is_for_keys = options.keys.for_every_link || options.keys.step != RollStep::kNone;
  using enum GivenRecord::Keeps;
  const auto keeps = options.inventory.is_from_file ? kNoMore
                     : is_blind && is_for_keys      ? kAll
                                                    : kLastInventory;
  const std::map<Address, PortSettings> in_map = ports_in_map(topology, numbered);
  for (Draft& draft : drafts)
    std::ranges::move(record.keep_given(draft.unwired_ports, in_map, draft.config, keeps),
                      std::back_inserter(warnings));
  apply_other_settings(topology, numbered, options.inventory, drafts);
  for (Draft& draft : drafts) encrypt_new_twins(draft, warnings);
  for (const Draft& draft : drafts) record.note(draft.config.router.id, draft.given);
  std::ranges::move(own_keys.provide(topology, numbered, options.inventory, options.keys, new_keys, record),
                    std::back_inserter(warnings));
  for (Draft& draft : drafts) prepare_update(draft);
  for (RouterIndex router = 0; router < drafts.size(); ++router)
    note_new_keys(own_keys.holders()[router], drafts[router]);

  const std::vector<GeneratedFile> files = outcomes(folder, topology, earlier, drafts, unlisted);
  std::ranges::move(warnings_for(drafts), std::back_inserter(warnings));
  require_writable(folder);
  if (options.is_dry_run) {
    list(files);
    return warnings;
  }

  // The records go first: a run that is cut short can then be repeated.
  if (fs::create_directories(folder)) sync_folder(folder / "..");
  if (!turn) {
    turn = lock(folder);
    if (turn && fs::exists(folder / kNumberingFile)) {  // Another run has made the folder meanwhile.
      turn = {};
      return generate_configs(topology, options, list);
    }
  }
  if (!is_blind) record.save();
  numbering.save(folder / kNumberingFile);
  replaced.save();
  if (!new_keys.empty()) save_keys(new_keys, folder / kNetworkKeyFile);
  std::vector<fs::path> touched = files_to_write(drafts);
  std::ranges::move(spent_key_files(own_keys.holders(), drafts), std::back_inserter(touched));
  unlisted.note(touched);
  for (const Draft& draft : drafts) {
    if (draft.before) keep_removed_ports(folder, *draft.before, draft.config);
  }
  vacate_key_files(own_keys.holders(), drafts);
  for (const OwnKeys::Holder& holder : own_keys.holders()) {
    if (!holder.to_write.empty()) holder.save(holder.to_write, holder.file);
  }
  for (const Draft& draft : drafts) save(draft);
  for (const GeneratedFile& each : files) {
    const fs::path file = fs::path(each.file).replace_extension();
    if (each.outcome == FileOutcome::kRetired && fs::exists(file)) fs::rename(file, each.file);
  }
  remove_spent_keys(folder, drafts, unlisted.follows_cut_run());
  sync_folder(folder);
  list(files);
  unlisted.forget_all();
  return warnings;
}

}  // namespace plantain
