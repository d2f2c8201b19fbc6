#include <fmt/format.h>
#include <igraph.h>

#include <cmath>
#include <cstdio>
#include <pugixml.hpp>

#include "common/input/input_error.hpp"
#include "tools/topology/drawn_map.hpp"
#include "tools/topology/gml_proofreader.hpp"

namespace plantain {
namespace {

std::string& first_error() {
  static std::string reason;
  return reason;
}

// igraph calls this at each level that an error passes through, the cause first.
void remember_error(const char* reason, const char* /*file*/, int /*line*/, igraph_error_t /*code*/) {
  if (first_error().empty()) first_error() = reason;
  IGRAPH_FINALLY_FREE();
}

// igraph decodes "&amp;" but not "&#252;". This makes it hand over each string as it was written.
std::string with_ampersands_escaped(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    escaped += letter;
    if (letter == '&') escaped += "amp;";
  }
  return escaped;
}

// A GML string is spelt like the value of an XML attribute.
std::string decoded(const char* text) {
  pugi::xml_document document;
  document.load_string(fmt::format("<a b=\"{}\"/>", text).c_str(), pugi::parse_escapes);
  return document.first_child().first_attribute().value();
}

class GmlGraph {
 public:
  explicit GmlGraph(std::string text) {
    igraph_set_attribute_table(&igraph_cattribute_table);
    igraph_set_error_handler(remember_error);
    igraph_set_warning_handler(
        igraph_warning_handler_ignore);  // About drawing attributes, which we don't read.
    first_error().clear();
    const std::unique_ptr<FILE, int (*)(FILE*)> stream(::fmemopen(text.data(), text.size(), "r"),
                                                       std::fclose);
    if (!stream) throw std::bad_alloc();
    if (igraph_read_graph_gml(&graph_, stream.get()) != IGRAPH_SUCCESS)
      throw InputError(printable(first_error()));
    list_edge_attributes();
  }
  GmlGraph(const GmlGraph&) = delete;
  GmlGraph& operator=(const GmlGraph&) = delete;
  ~GmlGraph() { igraph_destroy(&graph_); }

  DrawnMap to_map() const {
    DrawnMap map{.directed = igraph_is_directed(&graph_), .edge_attributes = edge_attributes_};
    for (igraph_integer_t i = 0; i < igraph_vcount(&graph_); ++i) {
      map.nodes.push_back({text(kNode, "id", i), text(kNode, "label", i), number(kNode, "Latitude", i),
                           number(kNode, "Longitude", i)});
    }
    for (igraph_integer_t i = 0; i < igraph_ecount(&graph_); ++i) {
      const auto own_cost = number(kEdge, "cost", i);
      // igraph keeps the ends of an undirected edge in falling order.
      map.edges.push_back(
          {static_cast<std::size_t>(IGRAPH_TO(&graph_, i)), static_cast<std::size_t>(IGRAPH_FROM(&graph_, i)),
           own_cost ? own_cost : number(kEdge, "weight", i), number(kEdge, "LinkSpeedRaw", i)});
    }
    return map;
  }

 private:
  static constexpr auto kNode = IGRAPH_ATTRIBUTE_VERTEX;
  static constexpr auto kEdge = IGRAPH_ATTRIBUTE_EDGE;

  void list_edge_attributes() {
    igraph_strvector_t list;
    igraph_strvector_init(&list, 0);
    igraph_cattribute_list(&graph_, nullptr, nullptr, nullptr, nullptr, &list, nullptr);
    for (igraph_integer_t i = 0; i < igraph_strvector_size(&list); ++i)
      edge_attributes_.emplace_back(igraph_strvector_get(&list, i));
    igraph_strvector_destroy(&list);
  }

  // One quoted value makes igraph store the whole attribute as strings, so both kinds are read as text.
  std::string text(igraph_attribute_elemtype_t domain, const std::string& attribute,
                   igraph_integer_t i) const {
    const char* name = attribute.c_str();
    if (!igraph_cattribute_has_attr(&graph_, domain, name)) return "";
    igraph_attribute_type_t type{};
    igraph_cattribute_table.gettype(&graph_, &type, domain, name);
    if (type == IGRAPH_ATTRIBUTE_STRING)
      return decoded(domain == kNode ? VAS(&graph_, name, i) : EAS(&graph_, name, i));
    const double value = domain == kNode ? VAN(&graph_, name, i) : EAN(&graph_, name, i);
    return std::isnan(value) ? "" : fmt::to_string(value);
  }

  std::optional<double> number(igraph_attribute_elemtype_t domain, const std::string& name,
                               igraph_integer_t i) const {
    const std::string value = text(domain, name, i);
    return value.empty() ? std::nullopt : std::optional(parse_number(value));
  }

  igraph_t graph_{};
  std::vector<std::string> edge_attributes_;
};

}  // namespace

Topology parse_gml(std::string_view text, Notices& notices) {
  return to_topology(GmlGraph(with_ampersands_escaped(proofread_gml(text, notices)) + '\n').to_map(),
                     notices);
}

}  // namespace plantain
