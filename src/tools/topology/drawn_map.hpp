// What GraphML and GML maps share: nodes with labels and perhaps a place on the globe, and edges that
// seldom have a cost and never a delay.
#pragma once

#include "tools/topology/formats.hpp"

namespace plantain {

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

// How a file that declares these attributes spells `name`: exactly, or failing that in another case.
std::string spelling_of(std::string_view name, const std::vector<std::string>& declared);

// A link's cost is its own if it has one, and otherwise its length in km; its delay is that of light in so
// much fibre.
Topology to_topology(const DrawnMap& map, Notices& notices);

}  // namespace plantain
