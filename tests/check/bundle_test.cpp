// What the checker lets a path ID, and a default route, mean by a bundle.
#include <gmock/gmock.h>

#include "scripted_run.hpp"

namespace plantain {
namespace {

// From a to d, by b and c, which are legacy.
std::uint64_t violations(std::string_view links, const Script& odd, std::string_view risk_group = {}) {
  ScriptedRun run;
  const Topology plain = topology_of(links);
  run.scenario.topology = Topology("bundled");
  for (const TopologyRouter& router : plain.routers()) run.scenario.topology.add_router(router);
  for (TopologyLink link : plain.links()) {
    if (!risk_group.empty() && run.scenario.topology.links().size() + 1 == plain.links().size())
      link.risk_groups.emplace_back(risk_group);
    run.scenario.topology.add_link(link);
  }
  run.scenario.modes = {Mode::kMultipath, Mode::kLegacy, Mode::kLegacy, Mode::kMultipath};
  run.script = [&](const PacketPlan& plan, Duration) {
    return number_of(plan.id) == 1200 ? odd : ScriptedRun::along("abcd");
  };
  for (const char router : {'a', 'b', 'c', 'd'}) {
    ControlWriter& log = run.start_router(router, -9s);
    for (unsigned port = 1; port <= plain.links_of(router - 'a').size(); ++port)
      log.record(LinkChanged{.port = PortNumber(port), .to = LinkStatus::kUp}, ScriptedRun::clock_at(-8s));
    run.advertise_links(log, router, -8s);
  }
  return run.check()[Promise::kExactPath].violations;
}

Script by_second_link_of(char router, char marked_by = 0) {
  return {.route = "abcd", .stamped = "abcd", .marked_by = marked_by, .second_link_by = router};
}

TEST(Bundles, AnIdNamesAllEqualLinksBetweenLegacyRouters) {
  EXPECT_EQ(violations("ab bc cd bc", by_second_link_of('b')), 0);
  EXPECT_EQ(violations("ab bc cd bc2", by_second_link_of('b')), 1);
  EXPECT_EQ(violations("ab bc cd bc", by_second_link_of('b'), "trench"), 1);
}

TEST(Bundles, AnIdNamesOneLinkWhereEitherEndIsUpgraded) {
  EXPECT_EQ(violations("ab bc cd ab", by_second_link_of('a')), 1);
  EXPECT_EQ(violations("ab bc cd cd", by_second_link_of('c')), 1);
}

TEST(Bundles, ADowngradedPacketMayTakeAnyMemberButNoDearerLink) {
  EXPECT_EQ(violations("ab bc cd ab", by_second_link_of('a', 'a')), 0);
  EXPECT_EQ(violations("ab bc cd ab2", by_second_link_of('a', 'a')), 1);
}

}  // namespace
}  // namespace plantain
