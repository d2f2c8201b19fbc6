// A table that packets try before one of the host's, and that takes nothing from that one's longer routes. No
// rule compares two tables' prefixes, so it throws each of those.
#pragma once

#include "runtime/fib/route_writer.hpp"
#include "runtime/fib/table_exits.hpp"

namespace plantain {

class OverlayTable {
 public:
  // A route's throws outlast it by `linger`, so that it can return at once however many they are.
  OverlayTable(std::uint32_t table, TableExits& beneath, Duration linger = {})
      : beneath_(beneath), linger_(linger), writer_(table) {}
  OverlayTable(const OverlayTable&) = delete;
  // Removes its routes, and as many throws as it can in a moment.
  ~OverlayTable();

  void set(const IpPrefix& prefix, const std::optional<WrittenRoute>& route);
  void follow(std::span<const IpPrefix> changes_beneath);
  // For when somebody may have removed its routes, since a check of many throws takes long.
  void put_back_routes();
  // Writes a few of the throws that wait, or is as RouteWriter::mend().
  Instant mend();
  bool has_backlog() const { return !unplaced_within_.empty(); }

 private:
  bool is_thrown(const IpPrefix& prefix) const;
  void place(const IpPrefix& prefix);
  void place_within(const IpPrefix& outer);
  void place_some();
  void end_lingering(Instant now);

  TableExits& beneath_;
  const Duration linger_;
  absl::btree_map<IpPrefix, std::optional<WrittenRoute>> routes_;  // None while it lingers.
  std::map<IpPrefix, Instant> lingering_until_;
  Instant end_lingering_at_ = kNever;
  std::map<IpPrefix, std::vector<IpPrefix>> unplaced_within_;
  RouteWriter writer_;
};

}  // namespace plantain
