#include <gmock/gmock.h>

#include "support/refusal.hpp"
#include "support/scratch_folder.hpp"
#include "tools/provision/generate.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kInventory = R"([defaults]
workers = 2
tun = "pl0"
timers.dead_ms = 2000
access.mtu_bytes = 2000
port = { mtu_bytes = 9000, description = "any" }
[[router]]
name = "a"
workers = 4
mtu_bytes = 3000
install_table = 254
source_check = "off"
timers.ordering_ms = 500
paths.max_stretch = 1.5
port.mtu_bytes = 4000
[[link]]
name = ["b", "a"]
description = "Fibre \"1\""
ends = [{ capacity_mbps = 10 }, { description = "Back" }]
)";

struct GivenSettingsTest : testing::Test {
  // Returns what it changed in a's file.
  std::vector<std::string> generate(const std::string& inventory) {
    Topology topology;
    for (const char* name : {"a", "b", "c"}) topology.add_router({name});
    topology.add_link({.a = 0, .b = 1, .capacity_mbps = 100});
    topology.add_link({1, 2});
    std::vector<std::string> changes;
    generate_configs(topology,
                     {scratch.path(), load_inventory(scratch.write("inventory", inventory), topology)},
                     [&](const std::vector<GeneratedFile>& files) { changes = files.front().changes; });
    return changes;
  }

  RouterConfig config(const std::string& router) const {
    return load_config(scratch.path() / (router + ".toml"));
  }

  ScratchFolder scratch;
};

TEST_F(GivenSettingsTest, CaptureIsMergedKeyByKey) {
  generate("defaults = { tun = 'pl0', capture.destinations = ['10.0.0.0/8'] }");
  const std::string inventory =
      "defaults = { tun = 'pl0', capture.circuits = ['eth1'] }\n"
      "router = [{ name = 'a', capture.host_addresses = ['10.1.0.1'] }]";
  generate(inventory);
  const CaptureSettings capture = config("a").capture;
  EXPECT_THAT(capture.circuits, ElementsAre("eth1"));
  EXPECT_THAT(capture.host_addresses, ElementsAre(IpAddress::parse("10.1.0.1")));
  EXPECT_THAT(capture.destinations, ElementsAre(IpPrefix::parse("10.0.0.0/8")));
  EXPECT_THAT(generate(inventory), IsEmpty());
}

TEST_F(GivenSettingsTest, WhatLeavesTheIgpSectionStays) {
  const std::string inventory =
      "router = [{ name = 'a' }]\n[igp]\nprotocol = 'ospf'\nmarkers = '10.255.0.0/16'\n";
  generate(inventory + "encrypt = true\nmtu_bytes = 9000\n");
  EXPECT_THAT(generate(inventory), IsEmpty());
}

TEST_F(GivenSettingsTest, ALiveMapIsRefused) {
  Topology topology;
  topology.add_router({"a"});
  topology.set_live(LiveState{});
  EXPECT_THAT(refusal_of([&] {
                generate_configs(topology, {scratch.path()},
                                 [](const std::vector<GeneratedFile>& /*files*/) {});
              }),
              HasSubstr("the network's own map"));
}

TEST_F(GivenSettingsTest, TheMostParticularWins) {
  generate(kInventory);
  const RouterConfig a = config("a");
  const RouterConfig b = config("b");
  EXPECT_EQ(std::pair(a.workers, b.workers), std::pair(4U, 2U));
  EXPECT_EQ(a.router.timers, (Timers{.dead = 2s, .ordering = 500ms}));
  EXPECT_EQ(b.router.timers, Timers{.dead = 2s});
  EXPECT_EQ(a.router.largest_packet, 3000);
  EXPECT_EQ(b.router.largest_packet, 2000);
  EXPECT_EQ(b.access.tun, "pl0");
  EXPECT_EQ(a.router.ports[0].mtu, 4000);
  EXPECT_EQ(b.router.ports[0].mtu, 9000);
  EXPECT_EQ(std::pair(a.router.ports[0].capacity_mbps, b.router.ports[0].capacity_mbps),
            std::pair(100.0, 10.0));
  EXPECT_EQ(a.router.ports[0].description, "Back");
  EXPECT_EQ(b.router.ports[0].description, "Fibre \"1\"");
  EXPECT_EQ(b.router.ports[1].description, "any");
}

TEST_F(GivenSettingsTest, ExistingFilesAreEditedToWhatNewOnesWouldSayAndOnlyOnce) {
  generate(kInventory);
  const RouterConfig fresh = config("a");
  std::filesystem::remove(scratch.path() / "a.toml");
  generate("router = []");
  scratch.write("a.toml", "# Mine.\n" + read_text_file(scratch.path() / "a.toml", kMebibyte));
  EXPECT_THAT(generate(kInventory),
              testing::IsSupersetOf({"workers 1 -> 4", "timers: dead_ms default -> 2000"}));
  EXPECT_EQ(config("a"), fresh);
  EXPECT_THAT(read_text_file(scratch.path() / "a.toml", kMebibyte), testing::StartsWith("# Mine."));
  EXPECT_THAT(generate(kInventory), IsEmpty());
  EXPECT_THAT(generate("defaults.port.mtu_bytes = 1500"), ElementsAre("port 1: mtu_bytes 4000 -> 1500"));
}

TEST_F(GivenSettingsTest, AMistakeIsNamedByItsLineAndWritesNothing) {
  for (const auto& [setting, message] : std::map<std::string, std::string>{
           {"wrokers = 2",
            R"(inventory:3: defaults.wrokers: unknown key "wrokers"; did you mean "workers"?)"},
           {"workers = 99", "inventory:3: defaults.workers: must be a whole number from 1 to 16"},
           {"workers.many = 2", "inventory:3: defaults.workers.many"},
           {"timer.dead_ms = 2", R"(did you mean "timers"?)"},
           {"timers = 2", "inventory:3: defaults.timers: must be a table"},
           {"port.mtu_bytes = 1", "inventory:3: defaults.port.mtu_bytes: must be"},
           {"port.cost = 1", "follows from the map"},
           {"id = 1", "follows from the map"},
           {"prefixes = []", "belongs in a [[router]]"},
           {"key = []", "secrets belong in the key file"}}) {
    EXPECT_THAT(refusal_of([&, text = setting] { generate("[defaults]\nudp_gso = false\n" + text); }),
                HasSubstr(message));
  }
  EXPECT_FALSE(std::filesystem::exists(scratch.path() / "a.toml"));
}

}  // namespace
}  // namespace plantain
