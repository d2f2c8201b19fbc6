#include "daemon/config/link_threats.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

TEST(LinkThreats, ATunnelIsJudgedThoughNoFileHasItsPort) {
  const RouterConfig running{.router = {.keys = {{KeyId{1}, {1}}}}, .igp = IgpConfig{}};
  PortReport tunnel{.settings = {.number = PortNumber{1}}};
  const auto goes_down = [&](const IgpConfig& igp, std::uint8_t secret = 1) {
    const RouterConfig edited{.router = {.keys = {{KeyId{1}, {secret}}}}, .igp = igp};
    return threat_to_link(tunnel, running, edited).value_or(LinkThreat{}).is_certain;
  };
  EXPECT_FALSE(goes_down({}));
  EXPECT_TRUE(goes_down({}, 2));
  EXPECT_TRUE(goes_down({.mtu = 9000}));
  EXPECT_TRUE(goes_down({.protocol = IgpProtocol::kIsis}));
  EXPECT_FALSE(goes_down({.encrypt = true}));
}

}  // namespace
}  // namespace plantain
