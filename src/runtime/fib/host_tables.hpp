// The host's tables that decide where a captured packet goes: the main one, and `follow_table` if it is set.
#pragma once

#include "runtime/fib/discard_bypass.hpp"
#include "runtime/fib/followed_table.hpp"
#include "runtime/fib/hidden_main_routes.hpp"

namespace plantain {

class HostTables {
 public:
  // `captured` is empty for all destinations.
  HostTables(RouterId router, std::optional<std::uint32_t> followed, std::vector<IpPrefix> captured);

  // True if exits() may have changed. Throws std::runtime_error.
  bool update(int device);
  // Does what else is due.
  void tend();
  // Both as for TableCopy. Every copy has notice of all tables, and the followed one is updated first.
  bool is_reading() {
    return main().copy().is_reading() || (followed_ && followed_->routes().copy().is_reading());
  }
  int descriptor() { return (followed_ ? followed_->routes() : *main_).copy().descriptor(); }

  // Null with no followed table, and until the main one has been read.
  std::shared_ptr<const ExitTable> exits();

 private:
  TableExits& main() { return main_ ? *main_ : followed_->routes(); }

  const RouterId router_;
  const std::vector<IpPrefix> captured_;
  std::unique_ptr<FollowedTable> followed_;
  std::unique_ptr<TableExits> main_;  // Null if that is the followed one.
  std::unique_ptr<DiscardBypass> bypass_;
  std::unique_ptr<HiddenMainRoutes> hidden_;
  const Instant began_ = Instant::clock::now();
  int device_ = 0;
};

}  // namespace plantain
