#include "tools/provision/numbering.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "common/input/toml_editor.hpp"

namespace plantain {
namespace {

constexpr int kVersion = 1;
constexpr std::string_view kPreamble =
    "# Every router id and port number given so far, also to routers and links that are gone.\n"
    "# Keep this file with the topology. To rename a router, change its name here too.\n";

template <typename Number>
std::string digits(Number number) {
  return std::to_string(raw(number));
}

Link reversed(Link link) { return {link.b, link.a}; }

}  // namespace

Numbering Numbering::load(const std::filesystem::path& file) {
  const TomlTable top = read_toml_file(file).table({"version", "routers", "links"});
  if (top.required("version").integer(0, 1'000'000) != kVersion)
    top.fail("written by another version of Plantain");
  Numbering numbering;
  for (const TomlValue& value : top.required("routers").array()) {
    const TomlTable router = value.table({"id", "name"});
    const auto id = static_cast<RouterId>(router.required("id").integer(1, kMaxRouters));
    if (!numbering.record_router(router.required("name").string(), id)) value.fail("repeats an id or a name");
  }
  for (const TomlValue& value : top.required("links").array()) {
    const TomlTable link = value.table({"a", "a_port", "b", "b_port"});
    const auto end = [&](std::string_view router, std::string_view port) {
      const auto id = static_cast<RouterId>(link.required(router).integer(1, kMaxRouters));
      if (!numbering.given_ports_.contains(id)) value.fail(fmt::format("no router has the id {}", raw(id)));
      return Address{id, static_cast<PortNumber>(link.required(port).integer(1, kMaxPortsPerRouter))};
    };
    if (!numbering.record_link({end("a", "a_port"), end("b", "b_port")})) value.fail("repeats a port");
  }
  return numbering;
}

// Numbers are only ever added, so the file is only added to, and keeps an operator's notes.
void Numbering::save(const std::filesystem::path& file) const {
  const bool exists = std::filesystem::exists(file);
  const Numbering saved = exists ? load(file) : Numbering{};
  std::vector<TomlEditor::Settings> routers;
  for (const auto& [name, id] : ids_) {
    if (!saved.ids_.contains(name)) routers.push_back({{"id", digits(id)}, {"name", toml_string(name)}});
  }
  std::vector<TomlEditor::Settings> links;
  for (const auto& [ends, parallel] : between_) {
    const auto [a, b] = ends;
    for (const auto& [a_port, b_port] : parallel) {
      if (saved.given_ports_.contains(a) && saved.has_given({a, a_port})) continue;
      links.push_back(
          {{"a", digits(a)}, {"a_port", digits(a_port)}, {"b", digits(b)}, {"b_port", digits(b_port)}});
    }
  }
  if (exists && routers.empty() && links.empty()) return;
  TomlEditor editor(exists ? read_text_file(file, kMaxTomlBytes)
                           : fmt::format("{}version = {}\nrouters = []\nlinks = []\n", kPreamble, kVersion),
                    file);
  editor.change_tables("routers", {}, routers);
  editor.change_tables("links", {}, links);
  write_text_file(file, editor.result(), exists ? Readers::kAsBefore : Readers::kEveryone);
}

NumberedTopology Numbering::assign(const Topology& topology) {
  NumberedTopology numbered;
  for (const TopologyRouter& router : topology.routers()) numbered.ids.push_back(assign_router(router.name));
  for (LinkIndex index = 0; index < topology.links().size(); ++index) {
    const TopologyLink& link = topology.links()[index];
    const RouterId a = numbered.ids[link.a];
    const RouterId b = numbered.ids[link.b];
    const std::pair<RouterId, RouterId> routers = std::minmax(a, b);
    const std::size_t nth = topology.ordinal_of(index);
    if (nth == between_[routers].size()) {
      record_link({{a, unused_port(topology.routers()[link.a].name)},
                   {b, unused_port(topology.routers()[link.b].name)}});
    }
    const PortPair ports = between_[routers][nth];
    const Link recorded{{routers.first, ports.first}, {routers.second, ports.second}};
    numbered.links.push_back(a < b ? recorded : reversed(recorded));
  }
  return numbered;
}

bool Numbering::has_given(Address port) const { return given_ports_.at(port.router).test(raw(port.port)); }

bool Numbering::record_router(const std::string& name, RouterId id) {
  return ids_.emplace(name, id).second && given_ports_.try_emplace(id).second;
}

bool Numbering::record_link(Link link) {
  if (has_given(link.a) || has_given(link.b)) return false;
  if (link.b.router < link.a.router) link = reversed(link);
  for (const Address end : {link.a, link.b}) given_ports_.at(end.router).set(raw(end.port));
  between_[{link.a.router, link.b.router}].emplace_back(link.a.port, link.b.port);
  return true;
}

RouterId Numbering::assign_router(const std::string& name) {
  if (const auto known = ids_.find(name); known != ids_.end()) return known->second;
  const std::size_t highest = given_ports_.empty() ? 0 : raw(given_ports_.rbegin()->first);
  if (highest == kMaxRouters) throw InputError(fmt::format("no router id is left for {}", in_quotes(name)));
  const auto id = static_cast<RouterId>(highest + 1);
  record_router(name, id);
  return id;
}

PortNumber Numbering::unused_port(const std::string& router) const {
  for (std::size_t number = 1; number < kPortSlots; ++number) {
    if (!has_given({ids_.at(router), static_cast<PortNumber>(number)}))
      return static_cast<PortNumber>(number);
  }
  throw InputError(fmt::format(
      "router {} has used all {} port numbers; delete links that are long gone from the numbering file",
      in_quotes(router), kMaxPortsPerRouter));
}

}  // namespace plantain
