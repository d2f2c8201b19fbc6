#include "core/linkstate/prefix_layout.hpp"

#include <gtest/gtest.h>

#include <set>

namespace plantain {
namespace {

// Of 5,000 routes that have come and gone so often, after which the first 100 have returned.
std::size_t slices_to_catch_up(int flaps) {
  std::vector<IpPrefix> routes(5000);
  for (std::size_t n = 0; n < routes.size(); ++n)
    routes[n] = {{IpFamily::kV4, {10, std::uint8_t(n >> 8), std::uint8_t(n)}}, 24};
  PrefixLayout layout;
  for (int flap = 0; flap < flaps; ++flap) {
    layout.learn({.added = routes});
    layout.learn({.removed = routes});
  }
  routes.resize(100);
  layout.learn({.added = routes});
  std::set<IpPrefix> listed;
  std::size_t slices = 0;
  for (; layout.has_work(); ++slices) {
    for (const auto& [part, edits] : layout.take_slice()) {
      for (const IpPrefix& prefix : edits) {
        if (listed.erase(prefix) == 0) listed.insert(prefix);
      }
    }
  }
  EXPECT_TRUE(std::ranges::equal(listed, routes));
  return slices;
}

TEST(PrefixLayout, RoutesThatFlapFasterThanTheyAreLaidOutLeaveABoundedBacklog) {
  EXPECT_EQ(slices_to_catch_up(400), slices_to_catch_up(210));
}

}  // namespace
}  // namespace plantain
