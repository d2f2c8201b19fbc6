// A table that packets try before one of the host's, and that takes nothing from that one's longer routes. No
// rule compares two tables' prefixes, so it throws each of those.
#pragma once

#include "runtime/table_exits.hpp"

namespace plantain {

class OverlayTable {
 public:
  OverlayTable(std::uint32_t table, TableExits& beneath) : beneath_(beneath), writer_(table) {}

  void set(const IpPrefix& prefix, const std::optional<WrittenRoute>& route);
  void follow(std::span<const ExitEditor::Change> changes_beneath);
  // Writes a few of the throws that wait, or is as RouteWriter::mend().
  Instant mend();

 private:
  bool is_thrown(const IpPrefix& prefix) const;
  void place(const IpPrefix& prefix);
  void place_some();

  TableExits& beneath_;
  absl::btree_map<IpPrefix, WrittenRoute> routes_;
  absl::btree_set<IpPrefix> backlog_;
  absl::btree_set<IpPrefix> awaiting_throws_;  // Of routes_, until the backlog has gone.
  RouteWriter writer_;
};

}  // namespace plantain
