// Turns `follow_table` into the exits that forwarding reads.
//
// It also keeps a table of the router's own exits, for packets that have left the device and whose route in
// the followed table would lead back into it (see Capture). Only the exits that such a route hides are needed
// there, which are few, with the routes that discard or throw.
#pragma once

#include "core/forward/exit_table.hpp"
#include "runtime/route_writer.hpp"
#include "runtime/unread_routes.hpp"

namespace plantain {

class FollowedTable {
 public:
  FollowedTable(std::uint32_t table, RouterId router);
  FollowedTable(const FollowedTable&) = delete;

  // As TableCopy::update(). True if exits() may have changed.
  bool update(int device);
  // Does what else is due.
  void tend();
  const TableCopy& copy() const { return copy_; }
  const ExitTable& exits() { return editor_.table(); }

 private:
  struct Reading {
    Exits exits;
    KernelRoute::NextHops own;  // Of the first route that has any.
  };

  Reading read(const DumpPosition& position) const;
  void take_in(const KernelRoute& route, IpFamily family, std::uint16_t rank, Reading& reading) const;
  void keep_own_exits(const ExitEditor::Change& change);
  std::optional<WrittenRoute> own_route_for(const IpPrefix& prefix) const;

  UnreadRoutes unread_;
  TableCopy copy_;
  ExitEditor editor_;
  RouteWriter own_exits_;
  int device_ = 0;
};

}  // namespace plantain
