// Turns one of the kernel's tables into the exits that forwarding reads. A router's own route gives none, but
// takes rank 0 if it is its prefix's best.
#pragma once

#include "core/forward/exit_table.hpp"
#include "runtime/fib/route_writer.hpp"
#include "runtime/fib/table_copy.hpp"

namespace plantain {

class TableExits {
 public:
  enum class BySource : std::uint8_t { kIgnored, kFollowed };

  TableExits(std::uint32_t table, TableCopy::WaysChanged ways_changed,
             BySource by_source = BySource::kIgnored)
      : copy_(table, std::move(ways_changed)), by_source_(by_source) {}

  // From now on, a prefix whose routes only lose their packets has an exit that throws. The host still uses
  // such a route.
  void keep_lost_routes() { keeps_lost_routes_ = true; }
  // As TableCopy::update(). Returns what it has applied to exits().
  std::vector<ExitEditor::Change> update(int device);
  TableCopy& copy() { return copy_; }
  ExitTable& exits() { return editor_.table(); }
  // What the host does with the prefix's packets if it passes over the routes by the device.
  std::optional<WrittenRoute> own_route_for(const IpPrefix& prefix, const IpPrefix& sources = {}) const;

 private:
  struct Reading {
    Exits exits;
    KernelRoute::NextHops own;  // Of the first route that has any.
  };

  Exits exits_of(const IpPrefix& prefix) const;
  bool has_lost_route(const IpPrefix& prefix) const;
  Reading read(const DumpPosition& position, const IpPrefix& sources = {}) const;
  void take_in(const KernelRoute& route, IpFamily family, std::uint16_t rank, Reading& reading) const;

  TableCopy copy_;
  const BySource by_source_;
  ExitEditor editor_;
  int device_ = 0;
  bool keeps_lost_routes_ = false;
};

// Whether a prefix has more to say to the host than that its packets are other routers'.
bool concerns_host(const Exits& exits);

}  // namespace plantain
