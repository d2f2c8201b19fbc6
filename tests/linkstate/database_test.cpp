#include "core/linkstate/database.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

TEST(Database, KeepsEachAdvertisementInOneBlockWhileItsLinksComeAndGo) {
  constexpr AdvertKey kKey{RouterId{1}, 0};
  const AdvertLink link{PortNumber{1}, {RouterId{2}, PortNumber{1}}, 10};
  Database database;
  database.store(Advert(kKey, Sequence{1}, {.links = {link}}));
  const std::uint8_t* const block = database.find(kKey)->bytes().data();
  for (const std::uint64_t sequence : {2, 3}) {
    const AdvertContent content{.links = std::vector(sequence % 2, link)};
    database.store(Advert(kKey, Sequence{sequence}, content));
    EXPECT_EQ(database.find(kKey)->content(), content);
    EXPECT_EQ(database.find(kKey)->bytes().data(), block);
  }
}

}  // namespace
}  // namespace plantain
