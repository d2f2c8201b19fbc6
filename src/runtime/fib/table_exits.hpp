// Follows one of the kernel's tables as an ExitTable. A router's own routes are left out.
#pragma once

#include "runtime/fib/exit_table.hpp"
#include "runtime/fib/table_copy.hpp"

namespace plantain {

class TableExits {
 public:
  explicit TableExits(std::uint32_t table) : copy_(table, [](std::optional<TableCopy::Via> /*lost*/) {}) {}

  // As TableCopy::update(). Returns what it has applied to exits().
  std::vector<ExitEditor::Change> update(int device);
  TableCopy& copy() { return copy_; }
  ExitTable& exits() { return editor_.table(); }

 private:
  Exits exits_of(const IpPrefix& prefix) const;
  bool has_lost_route(const IpPrefix& prefix) const;
  void add_best(const DumpPosition& position, const IpPrefix& sources, Exits& exits) const;
  std::optional<Exit::Kind> kind_of(const KernelRoute& route, IpFamily family) const;

  TableCopy copy_;
  ExitEditor editor_;
  int device_ = 0;
};

}  // namespace plantain
