#include "runtime/burst_store.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "lab/emulation/random.hpp"

namespace plantain {
namespace {

TEST(BurstStore, KeepsEachBurstWholeInLittleMoreRoomThanTheyNeed) {
  BurstStore store;
  const ByteView first = store.keep(Bytes(1));
  store.drop(first);
  Random random(1);
  std::vector<std::pair<Bytes, ByteView>> held;
  std::size_t bytes = 0;
  std::size_t most_bytes = 0;
  std::size_t reach = 0;
  for (int step = 0; step < 5000; ++step) {
    if (random.below(100) >= held.size()) {
      Bytes burst(1 + random.below(random.chance(0.5) ? 1500 : 65'000), random.next());
      const ByteView kept = store.keep(burst);
      most_bytes = std::max(most_bytes, bytes += burst.size());
      reach = std::max<std::size_t>(reach, kept.data() + kept.size() - first.data());
      held.emplace_back(std::move(burst), kept);
    } else {
      std::swap(held[random.below(held.size())], held.back());
      const auto& [burst, kept] = held.back();
      ASSERT_TRUE(std::equal(burst.begin(), burst.end(), kept.begin(), kept.end())) << step;
      bytes -= burst.size();
      store.drop(kept);
      held.pop_back();
    }
    if (step % 50 == 0) store.release_scratch();
  }
  EXPECT_LT(reach, most_bytes * 3 / 2);
}

TEST(BurstStore, RefusesPastEitherLimitUntilOneIsDropped) {
  for (const std::size_t count : {std::size_t{512}, BurstStore::kMostBursts}) {
    const Bytes burst(count == BurstStore::kMostBursts ? 1 : BurstStore::kMostBytes / count);
    BurstStore store;
    std::vector<ByteView> held;
    while (held.size() < count) ASSERT_EQ(held.emplace_back(store.keep(burst)).size(), burst.size());
    EXPECT_TRUE(store.keep(burst).empty());
    store.drop(held[7]);
    EXPECT_EQ(store.keep(burst).data(), held[7].data());
  }
}

}  // namespace
}  // namespace plantain
