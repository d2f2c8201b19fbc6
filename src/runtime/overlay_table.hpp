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
  // As RouteWriter::mend().
  Instant mend() { return writer_.mend(); }

 private:
  bool is_thrown(const IpPrefix& prefix) const;
  void place(const IpPrefix& prefix);

  TableExits& beneath_;
  absl::btree_map<IpPrefix, WrittenRoute> routes_;
  RouteWriter writer_;
};

}  // namespace plantain
