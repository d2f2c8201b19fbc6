#include "core/wire/path_id.hpp"

#include <gtest/gtest.h>

#include <random>

namespace plantain {
namespace {

TEST(PathId, DecodesToThePortsAndStretchesThatMadeIt) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<PathHop> hops(1 + random() % (round % 10 == 0 ? kMaxHops : 12));
    for (PathHop& hop : hops) {
      hop = {RouterId(1 + random() % (0xffff >> round % 16)), PortNumber(1 + random() % (0xff >> round % 7)),
             Mode(random() % 2)};
    }
    const Bytes id = encode_path_id(hops, RouterId{7});
    EXPECT_LE(id.size(), kMaxPathIdSize);
    for (std::size_t i = 0; i < hops.size(); ++i) {
      const bool stretch_goes_on = i + 1 < hops.size() && hops[i + 1].mode == Mode::kLegacy;
      if (hops[i].mode != Mode::kLegacy || stretch_goes_on) hops[i].router = RouterId::kNone;
    }
    ASSERT_TRUE(decode_path_id(id).value().hops == hops);
    EXPECT_FALSE(decode_path_id(ByteView(id).first(random() % id.size())));
  }
}

TEST(PathId, MatchesTheDocumentedExample) {
  const std::array<PathHop, 4> hops{{{RouterId{1}, PortNumber{2}},
                                     {RouterId{7}, PortNumber{5}, Mode::kLegacy},
                                     {RouterId{300}, PortNumber{1}, Mode::kLegacy},
                                     {RouterId{9}, PortNumber{3}}}};
  EXPECT_EQ(encode_path_id(hops, RouterId{12}),
            (Bytes{0x04, 0x82, 0xb4, 0x63, 0x2c, 0x01, 0x94, 0x1f, 0x94, 0xee}));
}

TEST(PathId, ToALegacyEgressEndsWithThePortOfTheLastUpgradedRouter) {
  const std::vector<PathHop> hops{{RouterId{1}, PortNumber{2}},
                                  {RouterId{7}, PortNumber{5}, Mode::kLegacy},
                                  {RouterId{9}, PortNumber{3}},
                                  {RouterId{300}, PortNumber{1}, Mode::kLegacy}};
  const DecodedPathId id = decode_path_id(encode_path_id(hops, RouterId{12}, Mode::kLegacy)).value();
  EXPECT_TRUE(id.is_open);
  ASSERT_EQ(id.hops.size(), 3U);
  EXPECT_EQ(id.hops.back().port, PortNumber{3});
  const Bytes trail{1, 0, 2, 7, 0, 5};
  EXPECT_EQ(id.hash, path_hash({trail.data(), 2}, RouterId{9}));
}

}  // namespace
}  // namespace plantain
