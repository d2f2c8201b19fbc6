// The lengths of the prefixes that routers have put in one of the kernel's tables.
#pragma once

#include "runtime/netlink/netlink.hpp"

namespace plantain {

class TableLengths {
 public:
  using Lengths = std::set<std::uint8_t>;

  TableLengths(std::uint32_t table, IpFamily family) : table_(table), family_(family) {}

  // It reads a few thousand routes at most, so in a larger table a change takes several calls to show. Throws
  // std::runtime_error.
  const Lengths& read_on();

 private:
  std::uint32_t table_;
  IpFamily family_;
  std::optional<RouteDump> dump_;
  Lengths in_this_dump_;
  Lengths known_;
};

}  // namespace plantain
