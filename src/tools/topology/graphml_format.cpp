#include <fmt/format.h>

#include <algorithm>
#include <pugixml.hpp>
#include <set>

#include "common/input/input_error.hpp"
#include "tools/topology/drawn_map.hpp"

namespace plantain {
namespace {

// An element gives one value twice.
struct Repeat {
  pugi::xml_node element;
  std::string name;
};

// XML forbids this, but pugixml does not check.
bool refuse_repeated_attributes(pugi::xml_node element) {
  std::set<std::string_view> names;
  for (const pugi::xml_attribute attribute : element.attributes()) {
    if (!names.insert(attribute.name()).second) throw Repeat{element, attribute.name()};
  }
  return false;
}

bool applies_to(pugi::xml_node key, std::string_view domain) {
  const std::string_view declared = key.attribute("for").as_string("all");
  return declared == domain || declared == "all";
}

std::vector<std::string> attribute_names(pugi::xml_node graphml, std::string_view domain) {
  std::vector<std::string> names;
  for (const pugi::xml_node key : graphml.children("key")) {
    if (applies_to(key, domain)) names.emplace_back(key.attribute("attr.name").value());
  }
  return names;
}

// One named attribute of nodes or of edges. Each file declares its own key for it.
class Attribute {
 public:
  Attribute(pugi::xml_node graphml, std::string_view domain, std::string_view name)
      : name_(spelling_of(name, attribute_names(graphml, domain))) {
    for (const pugi::xml_node key : graphml.children("key")) {
      if (key.attribute("attr.name").value() == name_ && applies_to(key, domain)) {
        keys_.insert(key.attribute("id").value());
        if (key.child("default")) default_ = key.child_value("default");
      }
    }
  }

  std::string_view text(pugi::xml_node element) const {
    pugi::xml_node found;
    for (const pugi::xml_node data : element.children("data")) {
      if (!keys_.contains(data.attribute("key").value())) continue;
      if (found) throw Repeat{data, name_};
      found = data;
    }
    return found ? found.child_value() : default_;
  }

  std::optional<double> number(pugi::xml_node element) const {
    const std::string_view value = text(element);
    return value.empty() ? std::nullopt : std::optional(parse_number(value));
  }

 private:
  std::string name_;
  std::set<std::string_view> keys_;  // NetworkX declares one for each type of value.
  const char* default_ = "";
};

using NodePositions = std::map<std::string_view, std::size_t>;

NodePositions read_nodes(pugi::xml_node graph, DrawnMap& map) {
  const Attribute label(graph.parent(), "node", "label");
  const Attribute latitude(graph.parent(), "node", "Latitude");
  const Attribute longitude(graph.parent(), "node", "Longitude");
  NodePositions positions;
  for (const pugi::xml_node node : graph.children("node")) {
    const char* id = node.attribute("id").value();
    if (node.child("graph"))
      throw InputError(fmt::format("node {} holds a graph; ungroup it", in_quotes(id)));
    if (!positions.emplace(id, map.nodes.size()).second) {
      throw InputError(fmt::format("two nodes have the id {}", in_quotes(id)));
    }
    map.nodes.push_back({id, std::string(label.text(node)), latitude.number(node), longitude.number(node)});
  }
  return positions;
}

void read_edges(pugi::xml_node graph, const NodePositions& positions, DrawnMap& map) {
  const Attribute cost(graph.parent(), "edge", "cost");
  const Attribute weight(graph.parent(), "edge", "weight");
  const Attribute speed(graph.parent(), "edge", "LinkSpeedRaw");
  const auto position_of = [&](pugi::xml_attribute end) {
    const auto found = positions.find(end.value());
    if (found == positions.end())
      throw InputError("an edge ends at the unknown node " + in_quotes(end.value()));
    return found->second;
  };
  for (const pugi::xml_node edge : graph.children("edge")) {
    map.directed |= edge.attribute("directed").as_bool();
    map.edges.push_back({position_of(edge.attribute("source")), position_of(edge.attribute("target")),
                         cost.number(edge) ? cost.number(edge) : weight.number(edge), speed.number(edge)});
  }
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
  DrawnMap map{.directed = graph.attribute("edgedefault").value() == std::string_view("directed"),
               .edge_attributes = attribute_names(graph.parent(), "edge")};
  try {
    document.find_node(refuse_repeated_attributes);
    read_edges(graph, read_nodes(graph, map), map);
  } catch (const Repeat& repeat) {
    fail_at(text, repeat.element.offset_debug(), in_quotes(repeat.name) + " is given twice");
  }
  return to_topology(map, notices);
}

}  // namespace plantain
