#include "daemon/config/config_json.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/spare_memory.hpp"
#include "common/input/toml_json.hpp"

namespace plantain {
namespace {

using nlohmann::json;

// In the answer, its copy and its text.
constexpr std::size_t kBytesToListOne = 200;

// There may be a million, too many to parse again.
json all_but_prefixes(RouterConfig config, Secrets secrets) {
  config.router.prefixes = {};
  return json_of(parse_toml(config_text(config, secrets), "the configuration"));
}

json texts_of(const std::vector<IpPrefix>& prefixes) {
  require_memory(prefixes.size() * kBytesToListOne, "list so many prefixes");
  json texts = json::array();
  for (const IpPrefix& prefix : prefixes) texts.push_back(to_string(prefix));
  return texts;
}

json only_in(const PrefixSet& one, const PrefixSet& other) {
  std::vector<IpPrefix> prefixes;
  std::ranges::set_difference(one.sorted(), other.sorted(), std::back_inserter(prefixes));
  return prefixes.empty() ? json() : texts_of(prefixes);
}

// A port that `other` lacks stays whole, and only the prefixes that it lacks are given.
json by_setting(const RouterConfig& config, const RouterConfig& other) {
  const json all = all_but_prefixes(config, Secrets::kLeftOut);
  json flat{{"prefixes", only_in(config.router.prefixes, other.router.prefixes)}};
  const auto add_members = [&](const std::string& lead, const json& table) {
    for (const auto& [key, value] : table.items()) flat[lead + key] = value;
  };
  for (const auto& [key, value] : all.items()) {
    if (key != "port" && key != "key")
      value.is_object() ? add_members(key + '.', value) : void(flat[key] = value);
  }
  for (const json& port : all.value("port", json::array())) {
    const std::string name = "port " + port.at("number").dump();
    const bool is_in_both = std::ranges::count(other.router.ports, port.at("number").get<PortNumber>(),
                                               &PortSettings::number) != 0;
    is_in_both ? add_members(name + ": ", port) : void(flat[name] = port);
  }
  for (const SharedKey& key : config.router.keys) {
    flat["key ids"].push_back(raw(key.id));
    const auto namesake = std::ranges::find(other.router.keys, key.id, &SharedKey::id);
    if (namesake != other.router.keys.end() && *namesake != key)
      flat[fmt::format("key {}: secret", raw(key.id))] = "hidden";
  }
  return flat;
}

}  // namespace

json config_json(const RouterConfig& config, Secrets secrets) {
  json all = all_but_prefixes(config, secrets);
  all["prefixes"] = texts_of(config.router.prefixes.sorted());
  return all;
}

json config_changes(const RouterConfig& before, const RouterConfig& after) {
  json from = by_setting(before, after);
  json to = by_setting(after, before);
  for (const auto& item : to.items()) from.emplace(item.key(), nullptr);
  json changes = json::array();
  for (const auto& [setting, value] : from.items()) {
    if (value != to[setting] || setting.ends_with(": secret"))
      changes.push_back({{"setting", setting}, {"from", std::move(value)}, {"to", std::move(to[setting])}});
  }
  return changes;
}

}  // namespace plantain
