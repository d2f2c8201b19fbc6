// A map's labels were written for a drawing: they may repeat, run over several lines or be long.
#pragma once

#include "tools/topology/formats.hpp"

namespace plantain {

struct NodeLabel {
  std::string_view label;
  std::string id;
};

// A name for each node: its label on one line, or its id if it has none. A label that repeats ends in "#id",
// and so does one that has to be cut short, which gets a notice.
std::vector<std::string> router_names(const std::vector<NodeLabel>& nodes, Notices& notices);

}  // namespace plantain
