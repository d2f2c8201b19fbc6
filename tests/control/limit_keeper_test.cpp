#include "core/control/topology/limit_keeper.hpp"

#include <gtest/gtest.h>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

std::size_t limit(FakeNetwork& network, std::size_t from, std::size_t to) {
  return network[from].plane->table()->largest_packet_to(RouterId(to + 1));
}

TEST(PacketLimits, TheSmallerOfTheEndsHoldsWhateverLiesBetweenAndFollowsAReload) {
  FakeNetwork network(3, {{0, 1}, {1, 2}});
  network[0].settings.largest_packet = 9216;
  network[2].settings.largest_packet = 4000;
  network.start_all();
  network.run(2s);
  EXPECT_EQ(limit(network, 0, 2), 4000);
  EXPECT_EQ(limit(network, 2, 0), 4000);
  EXPECT_EQ(limit(network, 0, 1), 1500);
  network[2].settings.largest_packet = 1500;
  network.apply_settings(2);
  network.run(1s);
  EXPECT_EQ(limit(network, 0, 2), 1500);
  EXPECT_EQ(limit(network, 2, 0), 1500);
}

}  // namespace
}  // namespace plantain
