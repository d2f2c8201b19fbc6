#include "tools/provision/numbering.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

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
      if (!numbering.given_ids_.contains(id)) value.fail(fmt::format("no router has the id {}", raw(id)));
      return Address{id, static_cast<PortNumber>(link.required(port).integer(1, kMaxPortsPerRouter))};
    };
    if (!numbering.record_link({end("a", "a_port"), end("b", "b_port")})) value.fail("repeats a port");
  }
  return numbering;
}

// The file is edited, so that it keeps an operator's notes. Parallel links whose order has changed are listed
// anew.
void Numbering::save(const std::filesystem::path& file) const {
  const bool exists = std::filesystem::exists(file);
  const Numbering saved = exists ? load(file) : Numbering{};
  std::vector<TomlEditor::Settings> routers;
  for (const auto& [name, id] : ids_) {
    if (!saved.ids_.contains(name)) routers.push_back({{"id", digits(id)}, {"name", toml_string(name)}});
  }
  std::vector<TomlEditor::Settings> links;
  std::set<RouterIds> reordered;
  for (const auto& [ends, parallel] : between_) {
    const auto [a, b] = ends;
    const auto listed = saved.between_.find(ends);
    if (listed != saved.between_.end() &&
        std::ranges::mismatch(listed->second, parallel).in1 != listed->second.end())
      reordered.insert(ends);
    for (const auto& [a_port, b_port] : parallel) {
      if (saved.has_given({a, a_port}) && !reordered.contains(ends)) continue;
      links.push_back(
          {{"a", digits(a)}, {"a_port", digits(a_port)}, {"b", digits(b)}, {"b_port", digits(b_port)}});
    }
  }
  if (exists && routers.empty() && links.empty()) return;
  TomlEditor editor(exists ? read_text_file(file, kMaxTomlBytes)
                           : fmt::format("{}version = {}\nrouters = []\nlinks = []\n", kPreamble, kVersion),
                    file);
  editor.change_tables("routers", {}, routers);
  std::vector<TomlValue> outdated = editor.document().member("links").value().array();
  std::erase_if(outdated, [&](const TomlValue& link) {
    const auto id = [&](const char* end) {
      return static_cast<RouterId>(link.member(end).value().integer(1, kMaxRouters));
    };
    return !reordered.contains(std::minmax({id("a"), id("b")}));
  });
  editor.change_tables("links", outdated, links);
  write_text_file(file, editor.result(), exists ? Readers::kAsBefore : Readers::kEveryone,
                  Outlasts::kPowerCut);
}

std::vector<RouterId> Numbering::assign_ids(const Topology& topology) {
  std::vector<RouterId> ids;
  ids.reserve(topology.routers().size());
  for (const TopologyRouter& router : topology.routers()) ids.push_back(assign_router(router.name));
  return ids;
}

NumberedTopology Numbering::assign(const Topology& topology, const std::map<LinkIndex, Link>& recognised) {
  NumberedTopology numbered{.ids = assign_ids(topology)};
  std::set<Address> taken;
  for (const auto& [index, link] : recognised) taken.insert({link.a, link.b});
  const auto spare_or_new = [&](const TopologyLink& link) {
    const RouterId a = numbered.ids[link.a];
    const RouterId b = numbered.ids[link.b];
    for (const Link& recorded : links_between(a, b)) {
      if (!taken.contains(recorded.a)) return recorded;
    }
    const Link added{{a, unused_port(topology.routers()[link.a].name)},
                     {b, unused_port(topology.routers()[link.b].name)}};
    record_link(added);
    return added;
  };
  for (LinkIndex index = 0; index < topology.links().size(); ++index) {
    const TopologyLink& link = topology.links()[index];
    const Link ends = recognised.contains(index) ? recognised.at(index) : spare_or_new(link);
    taken.insert({ends.a, ends.b});
    numbered.links.push_back(ends.a.router == numbered.ids[link.a] ? ends : reversed(ends));
  }
  for (auto link = numbered.links.rbegin(); link != numbered.links.rend(); ++link) list_first(*link);
  return numbered;
}

std::vector<Link> Numbering::links_between(RouterId a, RouterId b) const {
  std::vector<Link> links;
  const auto found = between_.find(std::minmax(a, b));
  if (found == between_.end()) return links;
  for (const auto& [lower, higher] : found->second)
    links.push_back(a < b ? Link{{a, lower}, {b, higher}} : Link{{a, higher}, {b, lower}});
  return links;
}

std::optional<Address> Numbering::far_end(Address port) const {
  const auto found = far_ends_.find(port);
  return found == far_ends_.end() ? std::nullopt : std::optional(found->second);
}

bool Numbering::record_router(const std::string& name, RouterId id) {
  return ids_.emplace(name, id).second && given_ids_.insert(id).second;
}

bool Numbering::record_link(Link link) {
  if (has_given(link.a) || has_given(link.b)) return false;
  if (link.b.router < link.a.router) link = reversed(link);
  far_ends_.insert({{link.a, link.b}, {link.b, link.a}});
  between_[{link.a.router, link.b.router}].emplace_back(link.a.port, link.b.port);
  return true;
}

void Numbering::list_first(Link link) {
  if (link.b.router < link.a.router) link = reversed(link);
  std::vector<PortPair>& parallel = between_.at({link.a.router, link.b.router});
  const auto place = std::ranges::find(parallel, PortPair(link.a.port, link.b.port));
  std::rotate(parallel.begin(), place, place + 1);
}

RouterId Numbering::assign_router(const std::string& name) {
  if (const auto known = ids_.find(name); known != ids_.end()) return known->second;
  const std::size_t highest = given_ids_.empty() ? 0 : raw(*given_ids_.rbegin());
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
