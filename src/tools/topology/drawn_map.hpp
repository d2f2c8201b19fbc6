// What GraphML and GML maps share: nodes with labels and perhaps a place on the globe, and edges that
// seldom have a cost and never a delay.
#pragma once

#include "tools/topology/formats.hpp"

namespace plantain {

inline constexpr std::string_view kDirectedMap =
    "the graph is directed; save it as undirected, with one edge for each link";

struct DrawnMap {
  struct Node {
    std::string id;
    std::string label;
    std::optional<double> latitude;
    std::optional<double> longitude;
  };
  struct Edge {
    std::size_t from = 0;  // Into `nodes`.
    std::size_t to = 0;
    std::optional<double> cost;
    std::optional<double> bits_per_second;
  };

  bool directed = false;
  std::vector<Node> nodes;
  std::vector<Edge> edges;
  std::vector<std::string> edge_attributes;  // Their names, read or not.
};

// A node or an edge has one attribute in two spellings, at that place in the text. Each pair is noticed once.
void notice_other_spelling(std::string_view text, std::size_t at, std::string_view ignored,
                           std::string_view read, Notices& notices);

// A link's cost is its own if it has one, and otherwise its length in km; its delay is that of light in so
// much fibre.
Topology to_topology(const DrawnMap& map, Notices& notices);

}  // namespace plantain
