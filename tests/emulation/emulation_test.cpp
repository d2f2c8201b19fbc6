#include <gmock/gmock.h>

#include <thread>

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

TEST(ConditionsFile, TheRouterSeesWhatTheLabWrites) {
  const ScratchFolder folder;
  ConditionsFile lab = ConditionsFile::create(folder.path() / "links");
  const ConditionsFile router = ConditionsFile::open(folder.path() / "links");
  const LinkConditions conditions{3ms, {0.1F, 0.2F, 0.3F, 900, 4, 2.5F, true}, true, false, 1ms, 0.5, 7ms};
  lab.set(PortNumber{255}, conditions);
  EXPECT_EQ(router.get(PortNumber{255}), conditions);
  EXPECT_EQ(router.get(PortNumber{1}), LinkConditions{});
}

TEST(ConditionsFile, ThreadsWithMappingsOfTheirOwnShareOneQueue) {
  const ScratchFolder folder;
  const ConditionsFile lab = ConditionsFile::create(folder.path() / "links");
  lab.set(PortNumber{1}, {.capacity_mbps = 8000, .queue = 20ms - 1ns});
  std::atomic<int> carried = 0;
  const auto send = [&] {
    const ConditionsFile router = ConditionsFile::open(folder.path() / "links");
    Random random(1);
    for (int i = 0; i < 20'000; ++i) {
      carried += router.link(PortNumber{1}).carry(Channel::kData, 1000 - kUnderlayHeaders, {}, random).copies;
    }
  };
  { const std::array threads{std::jthread(send), std::jthread(send), std::jthread(send)}; }
  EXPECT_EQ(carried, 20'000);
  EXPECT_EQ(lab.link(PortNumber{1}).totals(Instant(1s)), (QueueTotals{20'000'000, 20ms, 40'000}));
}

TEST(ConditionsFile, RefusesAnotherKindOfFile) {
  const ScratchFolder folder;
  EXPECT_THROW(ConditionsFile::open(folder.write("empty", "")), std::runtime_error);
}

}  // namespace
}  // namespace plantain
