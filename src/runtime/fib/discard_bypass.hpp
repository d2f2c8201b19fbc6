// Leads captured packets round a default route of the main table that no rule can pass over.
//
// They try the main table first, and a default route that discards would end their search. Nor does a rule
// always pass over an IPv6 one that delivers: Linux takes the length from a cached route, which may be a path
// MTU's, or another prefix's with the same next hop object. So a table comes before it. That is empty unless
// there is such a route, and throws what the main table has a longer route for.
// The rule may also take such a longer route for the default one, so the router's own table then throws it
// too.
#pragma once

#include "common/base/ids.hpp"
#include "runtime/fib/route_writer.hpp"
#include "runtime/fib/table_exits.hpp"

namespace plantain {

class DiscardBypass {
 public:
  // `captured` is empty for all destinations.
  DiscardBypass(RouterId router, int device, const std::vector<IpPrefix>& captured);

  // Throws std::runtime_error.
  void update();
  TableCopy& main() { return main_.copy(); }

 private:
  void follow(std::span<const IpPrefix> changes);
  bool is_bypassed(IpFamily family) const { return is_bypassed_[family == IpFamily::kV6]; }
  bool has_ipv6_default_by_object();
  void place(const IpPrefix& prefix);

  const int device_;
  TableExits main_;
  std::set<IpPrefix> captured_;
  RouteWriter routes_;
  RouteWriter later_throws_;
  std::array<bool, 2> is_bypassed_{};
  bool has_read_main_ = false;
};

}  // namespace plantain
