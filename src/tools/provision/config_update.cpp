#include "tools/provision/config_update.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "common/input/label_list.hpp"
#include "common/input/toml_editor.hpp"
#include "daemon/config/capture_config.hpp"
#include "daemon/config/class_config.hpp"
#include "daemon/config/value_readers.hpp"
#include "daemon/config/words.hpp"
#include "tools/provision/present_files.hpp"

namespace plantain {
namespace {

using Settings = TomlEditor::Settings;

constexpr const char* kUnset = "none";
constexpr const char* kOff = "false";

Settings top_settings(const RouterConfig& config) {
  return {{"name", toml_string(config.router.name)},
          {"mode", toml_string(kModeWords[raw(config.router.mode)])},
          {"listen", toml_string(to_string(config.listen))},
          {"metrics", toml_string(config.metrics ? to_string(*config.metrics) : "off")},
          {"key_file", toml_string(config.key_file.native())},
          {"state_dir", toml_string(config.state_dir.native())},
          {"control_socket", toml_string(config.control_socket.native())}};
}

// What the port lacks is given as kUnset.
Settings port_settings(const RouterConfig& config, const PortSettings& port) {
  const auto interface = config.interfaces.find(port.number);
  return {
      {"number", std::to_string(raw(port.number))},
      {"neighbor", toml_string(port.neighbor_text())},
      {"neighbor_id", port.neighbor_id != RouterId::kNone ? std::to_string(raw(port.neighbor_id)) : kUnset},
      {"neighbor_port", std::to_string(raw(port.neighbor_port))},
      {"standby", port.standby ? "true" : kOff},
      {"key_ids", key_ids_as_toml(port.key_ids)},
      {"cost", std::to_string(port.cost)},
      {"capacity_mbps", port.capacity_mbps > 0 ? fmt::to_string(port.capacity_mbps) : kUnset},
      {"tags", labels_as_toml(port.tags)},
      {"risk_groups", labels_as_toml(port.risk_groups)},
      {"local_address", port.outlet.address ? toml_string(to_string(*port.outlet.address)) : kUnset},
      {"interface", interface != config.interfaces.end() ? toml_string(interface->second) : kUnset},
      {"description", toml_string(port.description)},
      {"mtu_bytes", std::to_string(port.mtu)},
      {"drained", port.drained ? "true" : kOff},
      {"encrypt", port.encrypt ? "true" : kOff}};
}

Settings access_settings(const RouterConfig& config) {
  return {{"tun", config.access.tun.empty() ? kUnset : toml_string(config.access.tun)},
          {"mtu_bytes", std::to_string(config.router.largest_packet)},
          {"source_check", toml_string(kSourceCheckWords[raw(config.edge.source_check)])}};
}

Settings kernel_settings(const RouterConfig& config) {
  const std::optional<std::uint32_t> number = config.kernel.install_table;
  return {{"install_table", number ? std::to_string(*number) : kUnset}};
}

Settings igp_settings(const RouterConfig& config) {
  Settings settings;
  for (const auto& [key, value] : igp_as_toml(config.igp.value_or(IgpConfig{})))
    settings.emplace_back(key, config.igp ? value : kUnset);
  return settings;
}

class Updater {
 public:
  Updater(std::string text, const std::filesystem::path& file, const RouterConfig& before,
          const RouterConfig& wanted)
      : editor_(std::move(text), file), top_(editor_.document()), before_(before), wanted_(wanted) {}

  ConfigUpdate run() {
    update_settings(top_, "", top_settings(before_), top_settings(wanted_));
    if (before_.router.prefixes != wanted_.router.prefixes) update_prefixes();
    if (before_.key_file.empty() && before_.router.keys != wanted_.router.keys) update_inline_keys();
    update_ports();
    if (before_.router.classes != wanted_.router.classes) update_classes();
    update_section("access", access_settings(before_), access_settings(wanted_));
    if (before_.capture != wanted_.capture) update_capture();
    update_section("kernel", kernel_settings(before_), kernel_settings(wanted_));
    update_section("igp", igp_settings(before_), igp_settings(wanted_));
    return {editor_.result(), std::move(changes_)};
  }

 private:
  void update_settings(const TomlValue& table, std::string_view owner, const Settings& before,
                       const Settings& wanted) {
    for (std::size_t i = 0; i < wanted.size(); ++i) {
      if (before[i] == wanted[i]) continue;
      const auto& [key, value] = wanted[i];
      editor_.set(table, key, value == kUnset ? "0" : value);  // Only a capacity is ever taken away.
      changes_.push_back(fmt::format("{}{} {} -> {}", owner, key, before[i].second, value));
    }
  }

  void update_prefixes() {
    const std::vector<IpPrefix>& before = before_.router.prefixes.sorted();
    const std::vector<IpPrefix>& wanted = wanted_.router.prefixes.sorted();
    if (!top_.member("prefixes")) {
      const std::vector<std::string> added = added_prefixes(before, wanted);
      return editor_.set(top_, "prefixes", fmt::format("[\n  {},\n]", fmt::join(added, ",\n  ")));
    }
    const TomlValue list = top_.member("prefixes").value();
    std::vector<TomlValue> removed;
    for (const TomlValue& item : list.array()) {
      if (std::binary_search(wanted.begin(), wanted.end(), IpPrefix::parse(item.string()).value())) continue;
      removed.push_back(item);
      changes_.push_back(fmt::format("prefix {} removed", item.string()));
    }
    editor_.change_list(list, removed, added_prefixes(before, wanted));
  }

  std::vector<std::string> added_prefixes(const std::vector<IpPrefix>& before,
                                          const std::vector<IpPrefix>& wanted) {
    std::vector<std::string> added;
    for (const IpPrefix& prefix : wanted) {
      if (std::binary_search(before.begin(), before.end(), prefix)) continue;
      added.push_back(fmt::format("\"{}\"", to_string(prefix)));
      changes_.push_back(fmt::format("prefix {} added", to_string(prefix)));
    }
    return added;
  }

  void update_inline_keys() {
    std::vector<Settings> added;
    for (const SharedKey& key : wanted_.router.keys) {
      if (wanted_.key_file.empty())
        added.push_back({{"id", std::to_string(raw(key.id))}, {"secret", toml_string(secret_text(key))}});
    }
    editor_.change_tables("key", top_.member("key").value().array(), added);
    changes_.emplace_back("keys replaced by those in use");
  }

  void update_ports() {
    const std::optional<TomlValue> list = top_.member("port");
    const std::vector<TomlValue> tables = list ? list->array() : std::vector<TomlValue>{};
    std::vector<TomlValue> removed;
    for (std::size_t i = 0; i < tables.size(); ++i) {
      const PortSettings& port = before_.router.ports[i];
      if (const PortSettings* wanted = find_port(wanted_, port.number)) {
        update_settings(tables[i], fmt::format("port {}: ", raw(port.number)), port_settings(before_, port),
                        port_settings(wanted_, *wanted));
      } else {
        removed.push_back(tables[i]);
        note_port(port, "removed");
      }
    }
    std::vector<Settings> added;
    for (const PortSettings& port : wanted_.router.ports) {
      if (find_port(before_, port.number) != nullptr) continue;
      added.push_back(port_settings(wanted_, port));
      std::erase_if(added.back(), [](const auto& setting) {
        const auto& [key, value] = setting;
        return value == kUnset || value == "[]" || value == kOff || value == toml_string("") ||
               (key == "mtu_bytes" && value == std::to_string(PortSettings{}.mtu));
      });
      note_port(port, "added");
    }
    editor_.change_tables("port", removed, added);
  }

  void note_port(const PortSettings& port, std::string_view what) {
    changes_.push_back(fmt::format("port {} to {} {}", raw(port.number), port.neighbor_text(), what));
  }

  void update_classes() {
    const std::optional<TomlValue> list = top_.member("class");
    std::vector<Settings> added(wanted_.router.classes.size());
    std::ranges::transform(wanted_.router.classes, added.begin(), class_as_toml);
    editor_.change_tables("class", list ? list->array() : std::vector<TomlValue>{}, added);
    changes_.emplace_back("classes replaced by the inventory's");
  }

  void update_section(std::string_view name, const Settings& before, const Settings& wanted) {
    if (const std::optional<TomlValue> section = top_.member(name))
      return update_settings(*section, "", before, wanted);
    Settings added;
    for (std::size_t i = 0; i < wanted.size(); ++i) {
      if (before[i] == wanted[i]) continue;
      added.push_back(wanted[i]);
      changes_.push_back(fmt::format("{} {} added", wanted[i].first, wanted[i].second));
    }
    if (!added.empty()) editor_.add_table(name, added);
  }

  void update_capture() {
    const Settings wanted = capture_as_toml(wanted_.capture);
    if (const std::optional<TomlValue> capture = top_.member("capture"))
      return update_settings(*capture, "capture: ", capture_as_toml(before_.capture), wanted);
    editor_.add_table("capture", wanted);
    changes_.emplace_back("capture added");
  }

  TomlEditor editor_;
  TomlValue top_;
  const RouterConfig& before_;
  const RouterConfig& wanted_;
  std::vector<std::string> changes_;
};

}  // namespace

ConfigUpdate update_config(std::string text, const std::filesystem::path& file, const RouterConfig& before,
                           const RouterConfig& wanted) {
  ConfigUpdate update = Updater(std::move(text), file, before, wanted).run();
  if (!before.kernel.follow_table) return update;
  TomlEditor editor(std::move(update.text), file);
  editor.remove(editor.document().member("kernel").value(), "follow_table");
  update.text = editor.result();
  update.changes.emplace_back(
      "follow_table removed, so its host must be converted as docs/guide/bgp.md says");
  return update;
}

}  // namespace plantain
