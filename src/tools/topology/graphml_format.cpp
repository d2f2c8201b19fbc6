#include <fmt/format.h>

#include <algorithm>
#include <pugixml.hpp>
#include <set>

#include "common/input/input_error.hpp"
#include "tools/topology/drawn_map.hpp"

namespace plantain {
namespace {

// The text, for the lines in messages.
struct Source {
  std::string_view text;
  Notices& notices;

  [[noreturn]] void fail(pugi::xml_node element, const std::string& cause) const {
    fail_at(text, element.offset_debug(), cause);
  }
};

// XML forbids this, but pugixml does not check.
void refuse_repeated_attributes(const Source& source, pugi::xml_node element) {
  std::set<std::string_view> names;
  for (const pugi::xml_attribute attribute : element.attributes()) {
    if (!names.insert(attribute.name()).second)
      source.fail(element, in_quotes(attribute.name()) + " is given twice");
  }
}

// What a <data> holds is a drawing program's own business.
void refuse_what_would_be_lost(const Source& source, pugi::xml_node graph, pugi::xml_node element) {
  const std::string name = lower_case(element.name());
  if (name == "hyperedge") source.fail(element, "a link has two ends; replace this <hyperedge> by edges");
  const bool has_ends = element.attribute("source") && element.attribute("target");
  if (name != "node" && name != "edge" && !has_ends) return;
  for (pugi::xml_node outer = element.parent(); outer; outer = outer.parent()) {
    if (outer.name() == std::string_view("data")) return;
  }
  const std::string_view usual = name == "node" ? "node" : "edge";
  if (element.name() != usual) source.fail(element, fmt::format("write <{}>", usual));
  if (element.parent() != graph)
    source.fail(element, fmt::format("this <{}> is not directly inside the <graph>", usual));
}

// The attributes of nodes or of edges. Each file declares its own keys for them.
class Attributes {
 public:
  Attributes(const Source& source, pugi::xml_node graphml, std::string_view domain) : source_(source) {
    for (const pugi::xml_node key : graphml.children("key")) {
      const std::string_view declared = key.attribute("for").as_string("all");
      if (declared != domain && declared != "all") continue;
      const char* id = key.attribute("id").value();
      const std::string_view name = names_[id] = key.attribute("attr.name").as_string(id);
      if (key.child("default")) defaults_[lower_case(name)] = key.child_value("default");
    }
  }

  std::vector<std::string> names() const {
    std::vector<std::string> all;
    all.reserve(names_.size());
    for (const auto& [id, name] : names_) all.emplace_back(name);
    return all;
  }

  // A key that is not declared is its own name.
  void notice_undeclared(pugi::xml_node element) {
    for (const pugi::xml_node data : element.children("data")) {
      const char* id = data.attribute("key").value();
      if (!names_.emplace(id, id).second) continue;
      source_.notices.push_back(fmt::format("no <key> declares {} for a <{}>, so that is taken as its name",
                                            in_quotes(id), element.name()));
    }
  }

  // The `usual` spelling wins, or else the last.
  std::string_view text(pugi::xml_node element, std::string_view usual) const {
    std::map<std::string_view, pugi::xml_node> given;
    std::string_view read;
    for (const pugi::xml_node data : element.children("data")) {
      const std::string_view name = names_.at(data.attribute("key").value());
      if (lower_case(name) != lower_case(usual)) continue;
      if (!given.emplace(name, data).second) source_.fail(data, in_quotes(name) + " is given twice");
      if (read != usual) read = name;
    }
    for (const auto& [name, data] : given) {
      if (name != read) notice_other_spelling(source_.text, data.offset_debug(), name, read, source_.notices);
    }
    if (!given.empty()) return given.at(read).child_value();
    const auto fallback = defaults_.find(lower_case(usual));
    return fallback == defaults_.end() ? std::string_view() : fallback->second;
  }

  std::optional<double> number(pugi::xml_node element, std::string_view usual) const {
    const std::string_view value = text(element, usual);
    return value.empty() ? std::nullopt : std::optional(parse_number(value));
  }

 private:
  const Source& source_;
  std::map<std::string_view, std::string_view>
      names_;                                         // By key. NetworkX declares one for each type of value.
  std::map<std::string, std::string_view> defaults_;  // By name, in lower case.
};

using NodePositions = std::map<std::string_view, std::size_t>;

NodePositions read_nodes(const Source& source, pugi::xml_node graph, DrawnMap& map) {
  Attributes attributes(source, graph.parent(), "node");
  NodePositions positions;
  for (const pugi::xml_node node : graph.children("node")) {
    const char* id = node.attribute("id").value();
    if (node.child("graph"))
      throw InputError(fmt::format("node {} holds a graph; ungroup it", in_quotes(id)));
    if (!positions.emplace(id, map.nodes.size()).second) {
      throw InputError(fmt::format("two nodes have the id {}", in_quotes(id)));
    }
    attributes.notice_undeclared(node);
    map.nodes.push_back({id, std::string(attributes.text(node, "label")), attributes.number(node, "Latitude"),
                         attributes.number(node, "Longitude")});
  }
  return positions;
}

void read_edges(const Source& source, pugi::xml_node graph, const NodePositions& positions, DrawnMap& map) {
  Attributes attributes(source, graph.parent(), "edge");
  const auto position_of = [&](pugi::xml_attribute end) {
    const auto found = positions.find(end.value());
    if (found == positions.end())
      throw InputError("an edge ends at the unknown node " + in_quotes(end.value()));
    return found->second;
  };
  for (const pugi::xml_node edge : graph.children("edge")) {
    map.directed |= edge.attribute("directed").as_bool();
    attributes.notice_undeclared(edge);
    const std::optional<double> cost = attributes.number(edge, "cost");
    map.edges.push_back({position_of(edge.attribute("source")), position_of(edge.attribute("target")),
                         cost ? cost : attributes.number(edge, "weight"),
                         attributes.number(edge, "LinkSpeedRaw")});
  }
  map.edge_attributes = attributes.names();
}

}  // namespace

Topology parse_graphml(std::string_view text, Notices& notices) {
  pugi::xml_document document;
  const auto parsed =
      document.load_buffer(text.data(), text.size(), pugi::parse_default | pugi::parse_trim_pcdata);
  if (!parsed) fail_at(text, parsed.offset, parsed.description());
  const pugi::xml_node graph = document.child("graphml").child("graph");
  if (!graph || graph.next_sibling("graph"))
    throw InputError("expected exactly one <graph> inside <graphml>");
  DrawnMap map{.directed = lower_case(graph.attribute("edgedefault").value()) == "directed"};
  const Source source{text, notices};
  const auto for_each_element = [&](const auto& action) {
    document.find_node([&](pugi::xml_node element) {
      if (element.type() == pugi::node_element) action(element);
      return false;
    });
  };
  for_each_element([&](pugi::xml_node element) { refuse_repeated_attributes(source, element); });
  const NodePositions positions = read_nodes(source, graph, map);
  for_each_element([&](pugi::xml_node element) { refuse_what_would_be_lost(source, graph, element); });
  read_edges(source, graph, positions, map);
  return to_topology(map, notices);
}

}  // namespace plantain
