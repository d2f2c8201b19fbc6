#include "daemon/history/loss_log.hpp"

#include <gmock/gmock.h>

namespace plantain {
namespace {

// Each of `drops` is one second's.
std::vector<std::uint64_t> spells_of(const std::vector<int>& drops) {
  LossLog log;
  ForwardCounters counters;
  Instant now{1h};
  for (const int count : drops) {
    counters.packet_drops[PacketDrop::kNoPrefix].add(count);
    log.read(counters, {}, {}, now += 1s);
  }
  std::vector<std::uint64_t> sizes;
  for (const LossSpell& spell : log.since({})) sizes.push_back(spell.packets);
  return sizes;
}

TEST(LossLog, ASpellEndsWithALull) {
  EXPECT_THAT(spells_of({5, 900, 0, 7, 0, 0, 1}), testing::ElementsAre(912, 1));
}

TEST(LossLog, ATrickleDoesNotHideWhenAnIncidentBegan) {
  EXPECT_THAT(spells_of({2, 1, 3, 2, 500, 900}), testing::ElementsAre(8, 1400));
}

TEST(LossLog, EveryReasonIsExplained) {
  for (std::uint8_t i = 1; i < raw(PacketDrop::kCount); ++i)
    EXPECT_NE(explain(PacketDrop{i}), "") << to_string(PacketDrop{i});
  for (std::uint8_t i = 1; i < raw(Downgrade::kCount); ++i)
    EXPECT_NE(explain(Downgrade{i}), "") << to_string(Downgrade{i});
}

}  // namespace
}  // namespace plantain
