#include "core/linkstate/lsdb.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

TEST(Lsdb, HoldsTheNewestVersionWithoutCopyingIt) {
  Lsdb database;
  for (const std::uint16_t part : {0, 0, 3, 3}) {
    const Advert advert({RouterId{7}, part}, Sequence{1}, {});
    database.store(advert);
    EXPECT_EQ(database.find(advert.key())->bytes().data(), advert.bytes().data());
    EXPECT_EQ(database.adverts().at(advert.key()).bytes().data(), advert.bytes().data());
  }
  EXPECT_EQ(database.find({RouterId{6}, 0}), nullptr);
  EXPECT_EQ(database.find({RouterId{8}, 0}), nullptr);
}

TEST(Lsdb, KnowsWhatItHasStoredSinceARecentDigest) {
  Lsdb database;
  std::vector<std::uint64_t> digests;
  std::vector<AdvertKey> keys;
  for (int router = 1; router <= 100; ++router) {
    digests.push_back(database.digest());
    keys.push_back({RouterId(router), 0});
    database.store(Advert(keys.back(), Sequence{1}, {}));
  }
  EXPECT_EQ(database.stored_since(database.digest()), std::vector<AdvertKey>{});
  for (const int first : {36, 99})
    EXPECT_EQ(database.stored_since(digests[first]), std::vector(keys.begin() + first, keys.end()));
  EXPECT_EQ(database.stored_since(digests[35]), std::nullopt);
}

}  // namespace
}  // namespace plantain
