#include <gtest/gtest.h>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

TEST(Probing, AHubWhoseLinksAllFlapHasThemBackInTimeThoughItsBeatSocketIsSmall) {
  constexpr int kSpokes = 40;
  constexpr int kSocketDatagrams = 350;
  std::vector<std::pair<std::size_t, std::size_t>> links;
  for (std::size_t spoke = 1; spoke <= kSpokes; ++spoke) links.emplace_back(0, spoke);
  FakeNetwork network(kSpokes + 1, links);
  network.start_all();
  network.run(500ms);
  for (int half_flap = 0; half_flap < 7; ++half_flap) {
    network.lose = [=](const Flight&) { return half_flap % 2 == 0; };
    network.run(100ms);
  }

  Instant next_read{};
  int queued = 0;
  network.lose = [&](const Flight& flight) {
    if (flight.to != 0 || flight.channel != Channel::kBeat) return false;
    const Instant read = network[0].plane->next_beat();
    if (std::exchange(next_read, read) != read) queued = 0;
    if (++queued <= kSocketDatagrams) return false;
    ++network[0].drops;
    return true;
  };
  network.run(200ms);
  ASSERT_EQ(network[0].status(kSpokes), LinkStatus::kLossy);
  network.run(1300ms);
  EXPECT_EQ(network[0].drops, 0);
  for (const PortReport& port : network[0].plane->ports()) {
    EXPECT_EQ(port.counters.times_down, 0);
    EXPECT_EQ(port.status, LinkStatus::kUp);
  }
}

}  // namespace
}  // namespace plantain
