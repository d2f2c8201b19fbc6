// Copies the main table's routes that a route by the device hides there, as an installed one may.
//
// Links' datagrams and packets from the device pass over such a route, but Linux then goes on to the next
// table, not to a shorter prefix (see Capture).
#pragma once

#include "common/base/ids.hpp"
#include "runtime/fib/table_exits.hpp"

namespace plantain {

class HiddenMainRoutes {
 public:
  HiddenMainRoutes(RouterId router, int device, TableExits& main);

  void follow(std::span<const ExitEditor::Change> changes);
  // As RouteWriter::mend().
  void mend() { copies_.mend(); }

 private:
  void place(const IpPrefix& prefix);

  const int device_;
  TableExits& main_;
  RouteWriter copies_;
};

}  // namespace plantain
