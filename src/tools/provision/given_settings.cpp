#include "tools/provision/given_settings.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "common/input/toml_editor.hpp"
#include "common/input/toml_json.hpp"
#include "daemon/config/config_json.hpp"

namespace plantain {
namespace {

using nlohmann::json;
using Refusals = std::map<std::string_view, std::string_view>;

constexpr std::string_view kFromTheMap = "follows from the map and its numbering";

GivenValues read_values(const TomlValue& table, const std::vector<std::string_view>& handles,
                        const Refusals& refusals) {
  GivenValues values;
  for (const auto& [key, value] : table.members()) {
    if (std::ranges::count(handles, key) != 0) continue;
    if (refusals.contains(key)) value.fail(refusals.at(key));
    values.emplace(std::pair("", key), value);
  }
  return values;
}

json& port_in(json& config, PortNumber number) {
  json& ports = config["port"];
  const auto port = std::find_if(ports.begin(), ports.end(),
                                 [&](const json& each) { return each.at("number") == raw(number); });
  return port != ports.end() ? *port : ports.emplace_back(json{{"number", raw(number)}});
}

json& place_in(json& table, const GivenValues::key_type& name) {
  return (name.first.empty() ? table : table[name.first])[name.second];
}

// The loader has spoken of a text that nobody has seen. Its causes begin with the setting's name, or quote
// it.
[[noreturn]] void blame(const GivenSettings& given, std::string_view cause, const std::string& router) {
  std::vector<std::pair<GivenValues::key_type, TomlValue>> all(given.router.begin(), given.router.end());
  for (const auto& [number, values] : given.ports) {
    for (const auto& [name, value] : values) all.emplace_back(std::pair("port", name.second), value);
  }
  for (const auto& [name, value] : all) {
    const auto& [section, key] = name;
    const std::string lead = fmt::format("{}{}{}: ", section, section.empty() ? "" : ".", key);
    if (cause.starts_with(lead))
      value.fail(fmt::format("{} (for {})", cause.substr(lead.size()), in_quotes(router)));
    for (const std::string& word : {key, section}) {
      if (const std::size_t at = cause.find("unknown key " + in_quotes(word)); at != std::string_view::npos)
        value.fail(cause.substr(at));
    }
  }
  all.front().second.fail(
      fmt::format("with this and its other settings, {} would not start: {}", in_quotes(router), cause));
}

}  // namespace

GivenValues read_router_values(const TomlValue& table, const std::vector<std::string_view>& handles) {
  GivenValues values;
  for (const auto& [name, value] :
       read_values(table, handles, {{"id", kFromTheMap}, {"key", "secrets belong in the key file"}})) {
    if (!value.is_table()) {
      values.emplace(name, value);
      continue;
    }
    for (const auto& [key, member] : value.members()) values.emplace(std::pair(name.second, key), member);
  }
  return values;
}

GivenValues read_port_values(const TomlValue& table, const std::vector<std::string_view>& handles) {
  Refusals refusals{{"local_address", "give the link its `addresses`"},
                    {"interface", "give the link its `interfaces`"}};
  for (const char* key : {"number", "neighbor", "neighbor_id", "neighbor_port", "cost"})
    refusals[key] = kFromTheMap;
  return read_values(table, handles, refusals);
}

// One table at a time, so that a fault is found on the right one of several links.
void GivenSettings::apply(RouterConfig& config, const std::filesystem::path& file, const Parse& parse) const {
  if (router.empty() && ports.empty()) return;
  const RouterConfig before = config;
  config.router.prefixes = {};
  json document = config_json(config, Secrets::kWritten);
  const auto add = [&](json& table, const GivenValues& values, const GivenSettings& suspects) {
    for (const auto& [name, value] : values) {
      if (!name.first.empty() && !table.value(name.first, json::object()).is_object())
        value.fail("is no setting");
      place_in(table, name) = json_of(value);
    }
    try {
      config = parse(toml_document_of(document));
    } catch (const InputError& error) {
      const std::string_view message = error.what();
      const std::string name = printable(file.native());
      if (!message.starts_with(name)) throw;
      blame(suspects, message.substr(message.find(": ", name.size()) + 2), before.router.name);
    }
  };
  if (!router.empty()) add(document, router, {router});
  for (const auto& port : ports) add(port_in(document, port.first), port.second, {.ports = {port}});
  config.router.prefixes = before.router.prefixes;
  if (config.key_file == before.key_file) config.router.keys = before.router.keys;
}

void GivenSettings::write(ConfigUpdate& update, const std::filesystem::path& file, const RouterConfig& before,
                          const RouterConfig& wanted) const {
  if (router.empty() && ports.empty()) return;
  json was = config_json(before, Secrets::kLeftOut);
  json is = config_json(wanted, Secrets::kLeftOut);
  TomlEditor editor(std::move(update.text), file);
  std::map<std::string, TomlEditor::Settings> new_sections;
  const auto write_all = [&](const GivenValues& values, const TomlValue& parent, json& from, json& to,
                             const std::string& owner) {
    for (const auto& [name, given] : values) {
      const auto& [section, key] = name;
      if (key == "key_file") continue;  // The router may have been given a file of its own instead.
      const std::optional<TomlValue> table = section.empty() ? parent : parent.member(section);
      const std::optional<TomlValue> written = table ? table->member(key) : std::nullopt;
      const std::string old_value = written ? toml_value_of(json_of(*written)) : "default";
      const std::string value = toml_value_of(json_of(given));
      if (place_in(from, name) == place_in(to, name) || old_value == value) continue;
      table ? editor.set(*table, key, value) : void(new_sections[section].emplace_back(key, value));
      update.changes.push_back(
          fmt::format("{}{} {} -> {}", section.empty() ? owner : section + ": ", key, old_value, value));
    }
  };
  const TomlValue& top = editor.document();
  write_all(router, top, was, is, "");
  for (const TomlValue& table :
       ports.empty() ? std::vector<TomlValue>{} : top.member("port").value().array()) {
    const auto number = static_cast<PortNumber>(table.member("number").value().integer(1, kPortSlots - 1));
    if (ports.contains(number))
      write_all(ports.at(number), table, port_in(was, number), port_in(is, number),
                fmt::format("port {}: ", raw(number)));
  }
  for (const auto& [section, settings] : new_sections) editor.add_table(section, settings);
  update.text = editor.result();
}

}  // namespace plantain
