#include "lab/runner/placement.hpp"

#include <gmock/gmock.h>

#include "support/refusal.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

TEST(Placement, TwoLabsOnOneMachineGetDifferentAddresses) {
  const Scenario scenario{load_topology(PLANTAIN_SOURCE_DIR "/topologies/compass.json")};
  const Placement first(scenario, {}, 0);
  const Placement second(scenario, {}, 0);
  EXPECT_NE(first.listen(0).address, second.listen(0).address);
}

TEST(Placement, SaysWhichStatedCapacityIsTooSmall) {
  Scenario scenario{load_topology(PLANTAIN_SOURCE_DIR "/topologies/compass.json")};
  scenario.traffic = {.flows = 1000, .pps = 20'000, .size = 1280};
  const ScratchFolder folder;
  const auto excesses = [&](const char* text) {
    return plan_hosts(scenario, load_hosts(folder.write("hosts", text))).excesses;
  };
  EXPECT_THAT(excesses("192.0.2.1\n192.0.2.2"), testing::IsEmpty());
  EXPECT_THAT(excesses("192.0.2.1 mbit=1000 cores=2\n192.0.2.2 cores=2 mbit=1"),
              testing::ElementsAre(testing::MatchesRegex("host 1 is expected to need .* Mbit/s, and has 1")));
  EXPECT_THAT(excesses("192.0.2.1:65530"), testing::ElementsAre(testing::HasSubstr("too few ports")));
  EXPECT_THAT(excesses("192.0.2.1\n192.0.2.1:7002"), testing::ElementsAre(testing::HasSubstr("run into")));
  scenario.events = {{.kind = EventKind::kOverload, .factor = 2e6 / scenario.traffic.pps}};
  EXPECT_THAT(excesses("192.0.2.1 cores=1"), testing::ElementsAre(testing::HasSubstr("cores, and has 1")));
  scenario.events.clear();
  scenario.traffic.pps = 2e6;
  EXPECT_THAT(excesses("192.0.2.1 cores=1"), testing::ElementsAre(testing::HasSubstr("cores, and has 1")));
}

TEST(HostList, ReadsAddressesAsEditorsSaveThem) {
  const ScratchFolder folder;
  const auto hosts = load_hosts(folder.write("hosts",
                                             "\xef\xbb\xbf"
                                             "192.0.2.1\r\n\r\n# spare\r\n [2001:db8::1]:9000 # b\r\n"));
  ASSERT_EQ(hosts.size(), 2);
  EXPECT_EQ(to_string(hosts[0].first), "192.0.2.1:7000");
  EXPECT_EQ(to_string(hosts[1].first), "[2001:db8::1]:9000");
}

TEST(HostList, ReadsCores) {
  const ScratchFolder folder;
  EXPECT_EQ(load_hosts(folder.write("hosts", "192.0.2.1 cores=2\r\n192.0.2.2\tcores=8\r\n")).at(1).cores, 8);
}

TEST(HostList, TakesNames) {
  const ScratchFolder folder;
  const auto hosts = load_hosts(folder.write("hosts", "localhost\nlocalhost:8000"));
  EXPECT_EQ(to_string(hosts.at(0).first), "127.0.0.1:7000");
  EXPECT_EQ(to_string(hosts.at(1).first), "127.0.0.1:8000");
}

TEST(HostList, NamesTheLineOfAMistake) {
  const ScratchFolder folder;
  for (const char* text :
       {"192.0.2.1\nalpha/1\n", "192.0.2.1\n192.0.2\n", "192.0.2.1\nlocalhost\n", "\nlocalhost:x",
        "192.0.2.1\n192.0.2.1\n", "\n192.0.2.1 192.0.2.2", "\n192.0.2.1 cores=0", "\n192.0.2.1 cores=2x",
        "\n192.0.2.1 mbit=0", "\n192.0.2.1 cores=2 cores=2", "192.0.2.1 cores=2\n192.0.2.2"}) {
    EXPECT_THAT(refusal_of([&] { load_hosts(folder.write("hosts", text)); }), testing::HasSubstr("hosts:2"));
  }
}

}  // namespace
}  // namespace plantain
