// Finds the ports by which a report can go round one of this router's links (rule L11). Default routes cannot
// serve, since they lead into that link until its failure is flooded. A worker searches only when a link is
// in trouble, and only as far out as it must.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "core/routing/graph.hpp"
#include "core/wire/trail.hpp"

namespace plantain {

struct ReportWay {
  Bytes ports;
  Address last_link;
};

class ReportWays {
 public:
  static constexpr std::size_t kMostWays = 4;

  // To the far end of `link`, cheapest first, each by another of that router's links. They meet no failed
  // link.
  const std::vector<ReportWay>& round(Address link, const GraphPtr& graph);
  // Frees them if there is news.
  void forget_unless_of(const GraphPtr& graph);

 private:
  GraphPtr graph_;
  absl::btree_map<PortNumber, std::vector<ReportWay>> ways_;
};

// From where the trail ends to where it began. No ports if the graph lacks one of its links.
ReportWay way_back(TrailView trail, const GraphShape& shape);

}  // namespace plantain
