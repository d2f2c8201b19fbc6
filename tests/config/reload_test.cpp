#include "daemon/config/reload.hpp"

#include <gtest/gtest.h>

#include "support/refusal.hpp"

namespace plantain {
namespace {

RouterSettings one_port(std::uint32_t cost, bool drained, std::uint16_t neighbor = 7000) {
  return {.drained = drained,
          .ports = {{.number = PortNumber{1},
                     .neighbor_address = {.port = neighbor},
                     .cost = cost,
                     .drained = drained}}};
}

RouterSettings after_reload(const RouterSettings& loaded, const RouterSettings& running,
                            RouterSettings edited) {
  keep_operator_changes(loaded, running, edited);
  return edited;
}

TEST(Reload, KeepsWhatAnOperatorSetWhereTheFileIsUnchanged) {
  EXPECT_EQ(after_reload(one_port(10, false), one_port(50, true), one_port(10, false)), one_port(50, true));
  EXPECT_EQ(after_reload(one_port(10, true), one_port(10, false), one_port(10, true)), one_port(10, false));
}

TEST(Reload, AnEditOfTheFileWins) {
  EXPECT_EQ(after_reload(one_port(10, true), one_port(50, true), one_port(20, false)), one_port(20, false));
}

TEST(Reload, APortWhoseNeighborHasMovedKeepsItsDrainAndItsCost) {
  EXPECT_EQ(after_reload(one_port(10, false), one_port(50, true), one_port(10, false, 8000)),
            one_port(50, true, 8000));
}

TEST(Reload, NamesTheSettingThatNeedsARestart) {
  const RouterConfig loaded;
  RouterConfig edited;
  edited.router = one_port(1, true);
  edited.paths.max_paths = 2;
  edited.key_file = "k";
  EXPECT_NO_THROW(require_reloadable(loaded, edited));
  edited.workers = 2;
  EXPECT_EQ(refusal_of([&] { require_reloadable(loaded, edited); }), "changing workers needs a restart");
}

}  // namespace
}  // namespace plantain
