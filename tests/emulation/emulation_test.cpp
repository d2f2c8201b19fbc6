#include <gmock/gmock.h>

#include "lab/emulation/conditions_file.hpp"
#include "lab/emulation/delay_line.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

TEST(DelayLine, ReleasesByDueTimeAndKeepsTheOrderOfTies) {
  DelayLine<int> line;
  line.push(Instant(5ms), 4);
  for (const int item : {1, 2, 3}) line.push(Instant(2ms), item);
  std::vector<int> released;
  line.release(Instant(4ms), [&](int item) { released.push_back(item); });
  EXPECT_THAT(released, testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(line.next_due(), Instant(5ms));
}

TEST(Fate, FollowsTheImpairmentsShares) {
  const LinkConditions conditions{.delay = 2ms,
                                  .impairment = {.loss = 0.2F, .duplicate = 0.1F, .reorder = 0.3F}};
  Random random(1);
  std::array<int, 3> by_copies{};
  int held = 0;
  for (int i = 0; i < 100'000; ++i) {
    const Fate fate = draw_fate(conditions, 100, random);
    ++by_copies.at(fate.copies);
    held += fate.copies > 0 && fate.delays[0] > 2ms ? 1 : 0;
  }
  EXPECT_NEAR(by_copies[0], 20'000, 600);
  EXPECT_NEAR(by_copies[2], 8'000, 600);
  EXPECT_NEAR(held, 24'000, 600);
}

TEST(Fate, ACutDropsEverythingAndASizeLimitOnlyLongerDatagrams) {
  Random random(1);
  EXPECT_EQ(draw_fate({.cut = true}, 1, random).copies, 0);
  EXPECT_EQ(draw_fate({.impairment = {.max_datagram = 600}}, 600, random).copies, 1);
  EXPECT_EQ(draw_fate({.impairment = {.max_datagram = 600}}, 601, random).copies, 0);
}

TEST(ConditionsFile, TheRouterSeesWhatTheLabWrites) {
  const ScratchFolder folder;
  ConditionsFile lab = ConditionsFile::create(folder.path() / "links");
  const ConditionsFile router = ConditionsFile::open(folder.path() / "links");
  const LinkConditions conditions{3ms, {0.1F, 0.2F, 0.3F, 900}, true, false};
  lab.set(PortNumber{255}, conditions);
  EXPECT_EQ(router.get(PortNumber{255}), conditions);
  EXPECT_EQ(router.get(PortNumber{1}), LinkConditions{});
}

TEST(ConditionsFile, RefusesAnotherKindOfFile) {
  const ScratchFolder folder;
  EXPECT_THROW(ConditionsFile::open(folder.write("empty", "")), std::runtime_error);
}

}  // namespace
}  // namespace plantain
