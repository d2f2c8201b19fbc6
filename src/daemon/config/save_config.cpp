// toml++ sorts a table's keys, so it only quotes values here and the layout is ours: people read these files.
#include <fmt/format.h>
#include <sodium.h>

#include "common/base/spare_memory.hpp"
#include "common/input/label_list.hpp"
#include "common/input/text_file.hpp"
#include "common/input/toml.hpp"
#include "daemon/config/capture_config.hpp"
#include "daemon/config/class_config.hpp"
#include "daemon/config/config_pieces.hpp"
#include "daemon/config/kernel_config.hpp"
#include "daemon/config/key_file_text.hpp"
#include "daemon/config/router_config.hpp"
#include "daemon/config/value_readers.hpp"
#include "daemon/config/words.hpp"

namespace plantain {
namespace {

class TomlWriter {
 public:
  explicit TomlWriter(TextSink sink) : sink_(std::move(sink)) {}

  void section(std::string_view heading) { sink_(fmt::format("\n{}\n", heading)); }
  template <typename Value>
  void value(std::string_view key, const Value& value) {
    sink_(fmt::format("{} = {}\n", key, value));
  }
  void text(std::string_view key, std::string_view text) {
    if (!text.empty()) value(key, toml_string(text));
  }
  void endpoint(std::string_view key, const std::optional<Endpoint>& endpoint) {
    if (endpoint) text(key, to_string(*endpoint));
  }
  template <typename Item>
  void list(std::string_view key, const std::vector<Item>& items) {
    if (items.empty()) return;
    sink_(fmt::format("{} = [\n", key));
    for (const Item& item : items) sink_(fmt::format("  \"{}\",\n", to_string(item)));
    sink_("]\n");
  }
  void names(std::string_view key, const std::vector<std::string>& items) {
    if (!items.empty()) value(key, labels_as_toml(items));
  }

 private:
  TextSink sink_;
};

void write_keys(TomlWriter& out, const std::vector<SharedKey>& keys, Secrets secrets) {
  for (const SharedKey& key : keys) {
    out.section("[[key]]");
    out.value("id", raw(key.id));
    if (secrets == Secrets::kWritten) out.text("secret", secret_text(key));
  }
}

void write_top(TomlWriter& out, const RouterConfig& config) {
  out.value("id", raw(config.router.id));
  out.text("name", config.router.name);
  out.text("mode", kModeWords[raw(config.router.mode)]);
  if (config.router.drained) out.value("drained", true);
  if (config.router.fast_reroute || config.igp) out.value("fast_reroute", config.router.fast_reroute);
  out.endpoint("listen", config.listen);
  out.text("key_file", config.key_file.native());
  out.text("state_dir", config.state_dir.native());
  out.text("control_socket", config.control_socket.native());
  out.text("metrics", config.metrics ? to_string(*config.metrics) : "off");
  out.value("workers", config.workers);
  if (!config.udp_gro) out.value("udp_gro", false);
  if (!config.udp_gso) out.value("udp_gso", false);
  if (config.batching != Batching::kAdaptive) out.text("batching", kBatchingWords[raw(config.batching)]);
  out.list("prefixes", config.router.prefixes.sorted());
}

void write_ports(TomlWriter& out, const RouterConfig& config) {
  for (const PortSettings& port : config.router.ports) {
    out.section("[[port]]");
    out.value("number", raw(port.number));
    out.text("description", port.description);
    out.text("neighbor", port.neighbor_text());
    if (port.neighbor_id != RouterId::kNone) out.value("neighbor_id", raw(port.neighbor_id));
    out.value("neighbor_port", raw(port.neighbor_port));
    out.value("cost", port.cost);
    if (port.capacity_mbps > 0) out.value("capacity_mbps", port.capacity_mbps);
    if (port.mtu != PortSettings{}.mtu) out.value("mtu_bytes", port.mtu);
    if (port.drained) out.value("drained", true);
    if (port.standby) out.value("standby", true);
    if (port.encrypt) out.value("encrypt", true);
    if (!port.key_ids.empty()) out.value("key_ids", key_ids_as_toml(port.key_ids));
    out.names("tags", port.tags);
    out.names("risk_groups", port.risk_groups);
    if (port.outlet.address) out.text("local_address", to_string(*port.outlet.address));
    if (config.interfaces.contains(port.number)) out.text("interface", config.interfaces.at(port.number));
  }
}

void write_access(TomlWriter& out, const AccessConfig& access, const EdgePolicy::Settings& edge,
                  bool has_igp) {
  out.section("[access]");
  out.endpoint("listen", access.listen);
  out.endpoint("peer", access.peer);
  if (access.bundle) out.value("bundle", true);
  if (access.allow_remote) out.value("allow_remote", true);
  out.text("tun", access.tun);
  out.list("tun_prefixes", access.tun_prefixes);
  if (edge.source_check != SourceCheck::kFeasible || has_igp)
    out.text("source_check", kSourceCheckWords[raw(edge.source_check)]);
  out.list("extra_sources", edge.extra_sources);
  out.list("icmp_sources", edge.icmp_sources);
}

void write_kernel(TomlWriter& out, const RouterConfig& config) {
  out.section("[kernel]");
  if (config.advertise_table) out.value("advertise_table", *config.advertise_table);
  for (const auto& [name, table] : kKernelKeys) {
    if (const auto number = config.kernel.*table) out.value(name, *number);
  }
}

void write_timers(TomlWriter& out, const Timers& timers) {
  out.section("[timers]");
  out.value("beat_ms", timers.beat / 1.0ms);
  out.value("suspect_ms", timers.suspect / 1.0ms);
  out.value("dead_ms", timers.dead / 1.0ms);
  out.value("ordering_ms", timers.ordering / 1.0ms);
  if (timers.rekey != Timers{}.rekey) out.value("rekey_s", timers.rekey / 1s);
}

void write_paths(TomlWriter& out, const PathSettings& paths) {
  out.section("[paths]");
  out.value("max_paths", paths.max_paths);
  out.value("max_stretch", paths.max_stretch);
  out.value("max_detour", paths.max_detour);
}

void write_lab(TomlWriter& out, const LabConfig& lab) {
  out.section("[lab]");
  out.text("conditions_file", lab.conditions_file.native());
  out.text("trace_dir", lab.trace_dir.native());
  out.text("trace_adverts", kTracingWords[raw(lab.trace_adverts)]);
  out.value("trail_rule", lab.trail_rule);
  out.value("clock_offset_s", lab.clock_offset.count());
}

}  // namespace

void write_config(const RouterConfig& config, Secrets secrets, const TextSink& sink) {
  TomlWriter out(sink);
  write_top(out, config);
  if (config.key_file.empty() || secrets == Secrets::kLeftOut) write_keys(out, config.router.keys, secrets);
  write_ports(out, config);
  for (const ClassSettings& settings : config.router.classes) {
    out.section("[[class]]");
    for (const auto& [key, value] : class_as_toml(settings)) out.value(key, value);
  }
  const bool states_mtu = config.router.largest_packet != kCustomerMtu || config.igp;
  if (config.access != AccessConfig{} || config.edge != EdgePolicy::Settings{} || states_mtu)
    write_access(out, config.access, config.edge, config.igp.has_value());
  if (states_mtu) out.value("mtu_bytes", config.router.largest_packet);
  if (config.capture != CaptureSettings{}) {
    out.section("[capture]");
    for (const auto& [key, value] : capture_as_toml(config.capture)) out.value(key, value);
  }
  if (config.advertise_table || config.kernel != KernelSettings{}) write_kernel(out, config);
  if (config.igp) {
    out.section("[igp]");
    for (const auto& [key, value] : igp_as_toml(*config.igp)) out.value(key, value);
  }
  if (config.sflow) {
    out.section("[sflow]");
    out.text("collector", to_string(config.sflow->collector));
    out.value("one_in", config.sflow->one_in);
  }
  if (config.router.timers != Timers{}) write_timers(out, config.router.timers);
  if (config.paths != PathSettings{}) write_paths(out, config.paths);
  if (config.lab != LabConfig{}) write_lab(out, config.lab);
}

std::string config_text(const RouterConfig& config, Secrets secrets) {
  std::string text;
  write_config(config, secrets, [&](std::string_view piece) {
    // Twice as much for the text, and as much again for its caller's copy.
    if (text.size() + piece.size() > text.capacity())
      require_memory(4 * text.capacity(), "write out the configuration");
    text += piece;
  });
  return text;
}

void save_config(const RouterConfig& config, const std::filesystem::path& file, Outlasts outlasts) {
  write_text_file(file, config_text(config, Secrets::kWritten), Readers::kOwnerOnly, outlasts);
}

std::string key_file_text(const std::vector<SharedKey>& keys) {
  std::string text;
  TomlWriter out([&](std::string_view piece) { text += piece; });
  write_keys(out, keys, Secrets::kWritten);
  return "# The first key signs. All are accepted.\n" + text;
}

void save_keys(const std::vector<SharedKey>& keys, const std::filesystem::path& file) {
  write_text_file(file, key_file_text(keys), Readers::kOwnerOnly, Outlasts::kPowerCut);
}

std::string secret_text(const SharedKey& key) { return fmt::format("{:02x}", fmt::join(key.secret, "")); }

SharedKey random_key(KeyId id) {
  SharedKey key{.id = id};
  randombytes_buf(key.secret.data(), key.secret.size());
  return key;
}

}  // namespace plantain
