#include "tools/provision/generate.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>
#include <regex>

#include "common/input/text_file.hpp"
#include "daemon/config/router_config.hpp"
#include "support/refusal.hpp"
#include "support/scratch_folder.hpp"
#include "tools/provision/numbering.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using Pairs = std::vector<std::pair<std::string, std::string>>;

Topology topology_of(const Pairs& links) {
  Topology topology;
  const auto router = [&](const std::string& name) {
    const auto known = topology.find_router(name);
    return known ? *known : topology.add_router({name});
  };
  for (const auto& [a, b] : links) topology.add_link({router(a), router(b), 10, 20});
  return topology;
}

class Generate : public testing::Test {
 protected:
  std::vector<GeneratedFile> generate(const Pairs& links, const std::string& inventory = "router = []") {
    const Topology topology = topology_of(links);
    std::vector<GeneratedFile> listed;
    warnings = generate_configs(topology,
                                {folder, load_inventory(scratch.write("inventory.toml", inventory), topology),
                                 7000, false, std::exchange(key_order, {})},
                                [&](const std::vector<GeneratedFile>& files) { listed = files; });
    return listed;
  }

  RouterConfig config(const std::string& router) const { return load_config(folder / (router + ".toml")); }

  std::map<fs::path, std::string> contents() const {
    std::map<fs::path, std::string> files;
    for (const auto& entry : fs::directory_iterator(folder)) files[entry] = read_text_file(entry, kMebibyte);
    return files;
  }

  // Of the router's nth port.
  std::vector<SharedKey> keys(const std::string& router, std::size_t nth = 0) const {
    const RouterSettings settings = config(router).router;
    return settings.keys_of(settings.ports.at(nth));
  }

  KeyOrder key_order;  // For the next run.
  std::vector<std::string> warnings;
  ScratchFolder scratch;
  fs::path folder = scratch.path() / "configs";
};

TEST_F(Generate, BothEndsOfALinkAgreeAndShareAPrivateKey) {
  generate({{"a", "b"}, {"c", "b"}});
  const PortSettings port = config("c").router.ports.at(0);
  EXPECT_EQ(port.neighbor_address, config("b").listen);
  EXPECT_EQ(port.neighbor_port, PortNumber{2});
  EXPECT_EQ(port.cost, 10);
  EXPECT_EQ(config("b").router.ports.at(1).cost, 20);
  EXPECT_EQ(config("a").router.keys, config("c").router.keys);
  EXPECT_EQ(fs::status(folder / "network.keys").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(Generate, ARouterWithLinkKeysHoldsOnlyThoseOfItsLinks) {
  key_order.for_every_link = true;
  generate({{"a", "b"}, {"b", "c"}});
  EXPECT_EQ(config("a").router.keys, keys("b", 0));
  EXPECT_EQ(config("c").router.keys, keys("b", 1));
  const SharedKey stolen = keys("c").at(0);
  EXPECT_NE(keys("a").at(0).secret, stolen.secret);
  EXPECT_EQ(fs::status(folder / "a.toml.keys").permissions(), fs::perms::owner_read | fs::perms::owner_write);

  fs::remove(folder / "network.keys");
  generate({{"a", "b"}});
  EXPECT_EQ(config("b").router.keys, keys("a"));
  generate({{"a", "b"}, {"b", "c"}, {"a", "d"}});
  EXPECT_EQ(config("c").router.keys, keys("b", 1));
  EXPECT_NE(keys("c").at(0).secret, stolen.secret);
  EXPECT_EQ(config("d").router.keys, keys("a", 1));
}

TEST_F(Generate, EachStepOfARollSuitsTheLastAndCanBeRepeated) {
  const Pairs links{{"a", "b"}, {"b", "c"}};
  generate(links);
  using enum RollStep;
  key_order.step = kAdd;
  EXPECT_THAT(refusal_of([&] { generate(links); }), HasSubstr("no link has keys"));
  for (const KeyOrder first : {KeyOrder{true}, KeyOrder{false, kAdd}}) {
    const SharedKey old_key = keys("a").at(0);
    for (const KeyOrder order : {first, KeyOrder{false, kUse}, KeyOrder{false, kDrop}}) {
      const std::vector<SharedKey> before = keys("a");
      const std::string unsaved = contents()[folder / "b.toml"];
      key_order = order;
      generate(links);
      EXPECT_EQ(keys("a"), keys("b"));
      EXPECT_THAT(before, testing::Contains(keys("a").front()));
      EXPECT_THAT(keys("a"), testing::Contains(before.front()));
      const auto after = contents();
      write_text_file(folder / "b.toml", unsaved);  // As if the run had been cut short.
      key_order = order;
      generate(links);
      EXPECT_EQ(contents(), after);
    }
    EXPECT_THAT(config("b").router.keys, testing::Not(testing::Contains(old_key)));
  }
  key_order.step = kAdd;
  generate(links);
  key_order.step = kDrop;
  EXPECT_THAT(refusal_of([&] { generate(links); }), HasSubstr("does not use its new key yet"));
}

TEST_F(Generate, OneLinkGetsTheKeysThatTheInventoryNames) {
  const Pairs links{{"a", "b"}, {"b", "c"}};
  const std::string inventory = "[[link]]\nname = ['b', 'c']\nencrypt = true\nkey_ids = [3]\n";
  generate(links, inventory);
  EXPECT_EQ(config("c").router.keys, keys("b", 1));
  EXPECT_EQ(keys("c").at(0).id, KeyId{3});
  EXPECT_TRUE(config("c").router.ports[0].encrypt);
  EXPECT_THAT(contents()[folder / "a.toml"], testing::Not(HasSubstr("key_ids")));

  save_keys({random_key(KeyId{2})}, folder / "network.keys");
  EXPECT_EQ(generate(links).at(1).outcome, FileOutcome::kChanged);
  EXPECT_EQ(keys("b", 0).front(), keys("a").front());
  EXPECT_THAT(refusal_of([&] { generate(links, "[[link]]\nname = ['a', 'b']\nkey_ids = [3]"); }),
              HasSubstr("two keys with the id 3"));
}

TEST_F(Generate, ARoamingRouterIsExpectedAtAnyAddress) {
  const Pairs links{{"a", "b"}, {"b", "c"}};
  generate(links,
           "[[router]]\nname = 'c'\nlisten = '0.0.0.0:7000'\n[[link]]\nname = ['b', 'c']\nroaming = [false, "
           "true]");
  generate(links);
  EXPECT_THAT(contents()[folder / "b.toml"], HasSubstr("neighbor = \"any\""));
  EXPECT_EQ(config("c").router.ports.at(0).neighbor_address, config("b").listen);
  generate({{"a", "b"}});
  EXPECT_EQ(config("b").router.ports.size(), 1U);
}

TEST_F(Generate, EachNetworkGetsAKeyOfItsOwn) {
  generate({{"a", "b"}});
  const auto first = config("a").router.keys;
  fs::remove_all(folder);
  generate({{"a", "b"}});
  EXPECT_NE(config("a").router.keys, first);
}

TEST_F(Generate, ANewRouterGetsTheKeyFileThatTheOthersHaveMovedTo) {
  generate({{"a", "b"}});
  save_keys({random_key(KeyId{2})}, folder / "next.keys");
  for (const char* file : {"a.toml", "b.toml"}) {
    write_text_file(folder / file,
                    std::regex_replace(contents()[folder / file], std::regex("network.keys"), "next.keys"));
  }
  generate({{"a", "b"}, {"b", "c"}});
  EXPECT_EQ(config("c").router.keys, config("b").router.keys);
}

TEST_F(Generate, ARouterThatIsAddedDuringAKeyRollGetsBothKeys) {
  generate({{"a", "b"}});
  save_keys({config("a").router.keys.front(), random_key(KeyId{2})}, folder / "next.keys");
  for (const char* file : {"a.toml", "b.toml"})
    write_text_file(folder / file,
                    std::regex_replace(contents()[folder / file], std::regex("network.keys"), "next.keys"));
  generate({{"a", "b"}, {"b", "c"}});
  EXPECT_EQ(config("c").router.keys, config("b").router.keys);
}

TEST_F(Generate, AKeyFileThatOnlyTheRoutersHaveIsNamedAndNotDrawnAgain) {
  for (const std::string name : {"network.keys", "/nonexistent/plantain.keys"}) {
    fs::remove_all(folder);
    generate({{"a", "b"}});
    fs::remove(folder / "network.keys");
    for (const char* file : {"a.toml", "b.toml"})
      write_text_file(folder / file,
                      std::regex_replace(contents()[folder / file], std::regex("network.keys"), name));
    generate({{"a", "b"}, {"b", "c"}});
    EXPECT_THAT(contents()[folder / "c.toml"], HasSubstr(fmt::format("key_file = \"{}\"", name)));
    EXPECT_THAT(contents()[folder / "b.toml"], HasSubstr("number = 2"));
    EXPECT_FALSE(fs::exists(folder / "network.keys"));
  }
}

TEST_F(Generate, ARetiredRouterReturnsWithTheKeysThatWereRolledMeanwhile) {
  const auto give = [&](const std::string& router, const SharedKey& key, const std::string& key_file) {
    RouterConfig edited = config(router);
    edited.key_file = key_file;
    edited.router.keys = {key};
    if (!key_file.empty()) save_keys({key}, folder / key_file);
    save_config(edited, folder / (router + ".toml"));
  };
  for (const auto& [from, to] :
       Pairs{{"old.keys", "next.keys"}, {"", "next.keys"}, {"", ""}, {"old.keys", ""}}) {
    fs::remove_all(folder);
    generate({{"a", "b"}, {"b", "c"}});
    give("c", random_key(KeyId{1}), from);
    generate({{"a", "b"}});
    const SharedKey next = random_key(KeyId{2});
    for (const char* router : {"a", "b"}) give(router, next, to);
    if (!from.empty() && to.empty()) {
      const auto before = contents();
      EXPECT_THAT(refusal_of([&] {
                    generate({{"a", "b"}, {"b", "c"}});
                  }),
                  HasSubstr("old.keys: no router has"));
      EXPECT_EQ(contents(), before);
      save_keys({next}, folder / from);
    }
    generate({{"a", "b"}, {"b", "c"}});
    EXPECT_EQ(config("c").router.keys, std::vector{next}) << from << " to " << to;
  }
}

TEST_F(Generate, ARetiredRouterDoesNotTakeBackAPrefixThatHasMoved) {
  const auto owned_by = [](const char* name) {
    return fmt::format("[[router]]\nname = '{}'\nprefixes = ['10.9.0.0/16']\n", name);
  };
  generate({{"a", "b"}, {"b", "c"}}, owned_by("c"));
  generate({{"a", "b"}}, owned_by("a"));
  EXPECT_THAT(refusal_of([&] {
                generate({{"a", "b"}, {"b", "c"}}, owned_by("a"));
              }),
              HasSubstr("c.toml.retired: it has 10.9.0.0/16"));
  generate({{"a", "b"}, {"b", "c"}}, owned_by("a") + owned_by("c"));
  EXPECT_EQ(config("c").router.prefixes, config("a").router.prefixes);
}

TEST_F(Generate, AnOlderNumberingDoesNotGiveARetiredRoutersIdAway) {
  generate({{"a", "b"}});
  const std::string older = contents()[folder / kNumberingFile];
  generate({{"a", "b"}, {"b", "c"}});
  generate({{"a", "b"}});
  write_text_file(folder / kNumberingFile, older);
  const auto before = contents();
  EXPECT_THAT(refusal_of([&] { generate({{"a", "b"}, {"b", "d"}}); }), HasSubstr("this router's id 3"));
  EXPECT_EQ(contents(), before);
}

TEST_F(Generate, ReorderingTheTopologyTouchesNoFile) {
  generate({{"a", "b"}, {"b", "c"}, {"b", "c"}});
  write_text_file(folder / "b.toml", "# The operator's note.\n" + contents()[folder / "b.toml"]);
  const auto before = contents();
  generate({{"b", "c"}, {"a", "b"}, {"b", "c"}});
  EXPECT_EQ(contents(), before);
}

TEST_F(Generate, AnUpdateKeepsKeysAndTheOperatorsSettingsAndStaysPortable) {
  generate({{"a", "b"}, {"a", "c"}});
  RouterConfig edited = config("a");
  edited.workers = 4;
  edited.router.ports[1].mtu = 9000;
  edited.interfaces = {{PortNumber{1}, "eth1"}, {PortNumber{2}, "eth2"}};
  RouterConfig as_typed = edited;
  as_typed.key_file = "network.keys";
  as_typed.state_dir = as_typed.control_socket = "";
  save_config(as_typed, folder / "a.toml");

  EXPECT_EQ(generate({{"a", "d"}, {"a", "c"}}).back().outcome, FileOutcome::kRetired);
  edited.router.ports = {edited.router.ports[1], {PortNumber{3}, config("d").listen, PortNumber{1}, 10}};
  edited.router.ports[1].neighbor_id = RouterId{4};
  edited.interfaces.erase(PortNumber{1});
  EXPECT_EQ(config("a"), edited);
  EXPECT_EQ(config("d").router.id, RouterId{4});
  EXPECT_THAT(contents()[folder / "a.toml"], testing::Not(HasSubstr(folder.string())));
}

TEST_F(Generate, ACapacityComesFromTheMapAndStaysWhenTheMapHasNone) {
  generate({{"a", "b"}});
  EXPECT_EQ(config("a").router.ports.at(0).capacity_mbps, 0);
  Topology sized = topology_of({{"a", "b"}});
  sized.add_link({.a = 0, .b = 1, .capacity_mbps = 2.5});
  generate_configs(sized, {folder}, [](const std::vector<GeneratedFile>& /*files*/) {});
  EXPECT_EQ(config("a").router.ports.at(1).capacity_mbps, 2.5);
  generate({{"a", "b"}, {"a", "b"}});
  EXPECT_EQ(config("b").router.ports.at(1).capacity_mbps, 2.5);
}

TEST_F(Generate, AnUpdateChangesOnlyWhatItMustAndNamesEachChange) {
  generate({{"a", "b"}, {"a", "c"}, {"a", "d"}});
  const std::string by_hand = R"(# Zürich, rack 4
id=1
name = 'a'  # «the hub»
listen = "127.1.0.1:7000"
key_file = "network.keys"
prefixes = [
  "10.1.0.0/16",  # customer 17
  "10.2.0.0/16"   # customer 18
]

[[port]]
number = 1
neighbor = "127.1.0.2:7000"
neighbor_port = 1
cost = 99  # raised for the roadworks
mtu_bytes = 1500

# circuit 4711
[[port]]
number = 2
neighbor = "127.1.0.3:7000"
neighbor_port = 1

[[port]]
number = 3
neighbor = "127.1.0.4:7000"
neighbor_port = 1
)";
  write_text_file(folder / "a.toml", by_hand);
  const fs::perms shared_with_group = fs::perms::owner_all | fs::perms::group_read;
  fs::permissions(folder / "a.toml", shared_with_group);
  const auto files =
      generate({{"a", "b"}, {"a", "e"}},
               R"(router = [{ name = "a", mode = "legacy", prefixes = ["10.2.0.0/16", "10.3.0.0/16"] }])");
  EXPECT_EQ(contents()[folder / "a.toml"], R"(# Zürich, rack 4
id=1
name = 'a'  # «the hub»
listen = "127.1.0.1:7000"
key_file = "network.keys"
prefixes = [
#   "10.1.0.0/16",  # customer 17
  "10.2.0.0/16",   # customer 18
  "10.3.0.0/16",
]
mode = "legacy"

[[port]]
number = 1
neighbor = "127.1.0.2:7000"
neighbor_port = 1
cost = 10  # raised for the roadworks
mtu_bytes = 1500
neighbor_id = 2

# circuit 4711
# [[port]]
# number = 2
# neighbor = "127.1.0.3:7000"
# neighbor_port = 1

[[port]]
number = 4
neighbor = "127.1.0.5:7000"
neighbor_id = 5
neighbor_port = 1
cost = 10
)");
  EXPECT_THAT(files.at(0).changes,
              testing::ElementsAre(R"(mode "multipath" -> "legacy")", "prefix 10.1.0.0/16 removed",
                                   "prefix 10.3.0.0/16 added", "port 1: neighbor_id none -> 2",
                                   "port 1: cost 99 -> 10", "port 2 to 127.1.0.3:7000 removed",
                                   "port 3 to 127.1.0.4:7000 removed", "port 4 to 127.1.0.5:7000 added"));
  EXPECT_EQ(contents()[folder / "a.toml.previous"], by_hand);
  EXPECT_EQ(fs::status(folder / "a.toml").permissions(), shared_with_group);
}

TEST_F(Generate, EveryLayoutKeepsItsCommentsThroughRandomEdits) {
  const std::string head =
      "\"id\" = 1 # ü\nname = '''a''' # ü\nlisten = '127.1.0.1:7000'\nkey_file = 'network.keys'";
  const std::string port = "{number = 1, neighbor = '127.1.0.2:7000', neighbor_port = 1}";
  const std::vector<std::string> layouts{
      head,
      head + "\nprefixes = [ # ü\n]\nport = [] # ü\naccess = {} # ü",
      head + "\nprefixes = ['10.0.0.0/16','10.1.0.0/16']\nport = [" + port +
          "] # ü\naccess.bundle = true # ü",
      head + "\nprefixes = [ '10.0.0.0/16' # ü, \n, '10.1.0.0/16' # ü\n , ]\nport = [\n" + port +
          " # ü\n]\naccess = { bundle = true }",
      head +
          "\n[access] # ü\n  [[port]] # ü\n  number = 1\n  # ü\n  neighbor = '127.1.0.2:7000'\n  "
          "neighbor_port = 1\n[timers]",
      "\xEF\xBB\xBF" +
          std::regex_replace(head + "\nport = [\n  " + port + ", # ü\n]\n", std::regex("\n"), "\r\n")};
  const auto comments_in = [](const std::string& text) {
    return std::count(text.begin(), text.end(), "ü"[0]);
  };
  std::mt19937 random(1);
  for (std::size_t round = 0; round < 10 * layouts.size(); ++round) {
    const std::string& layout = layouts[round % layouts.size()];
    fs::remove_all(folder);
    generate({{"a", "b"}});
    write_text_file(folder / "a.toml", layout);
    for (int edit = 0; edit < 4; ++edit) {
      Pairs links{{"a", "c"}};
      std::string prefixes;
      for (int i = 0; i < 3; ++i) {
        if (random() % 2 == 0) links.emplace_back("a", "b");
        if (random() % 2 == 0) prefixes += fmt::format("'10.{}.0.0/16',", i);
      }
      generate(links,
               fmt::format("router = [{{ name = 'a', tun = 't{}', prefixes = [{}] }}]", edit, prefixes));
      const std::string text = contents()[folder / "a.toml"];
      ASSERT_EQ(config("a").router.ports.size(), links.size()) << text;
      ASSERT_EQ(comments_in(text), comments_in(layout)) << text;
      ASSERT_EQ(text.ends_with("\r\n"), layout.ends_with("\r\n"));
    }
  }
}

TEST_F(Generate, ARenamedRouterTakesItsFileAlong) {
  generate({{"a", "b"}}, R"(router = [{ name = "b", tun = "tun0" }])");
  const fs::path numbering = folder / "network.numbering";
  write_text_file(numbering, std::regex_replace(contents()[numbering], std::regex(R"("b")"), R"("x")"));
  EXPECT_THAT(refusal_of([&] {
                generate({{"a", "x"}});
              }),
              HasSubstr("b.toml: this router has a new name; rename its file to x.toml"));
  fs::rename(folder / "b.toml", folder / "x.toml");
  EXPECT_THAT(generate({{"a", "x"}}).at(1).changes, testing::ElementsAre(R"(name "b" -> "x")"));
  EXPECT_EQ(config("x").access.tun, "tun0");
}

TEST_F(Generate, ARunThatStopsPartWayLeavesItsFilesForTheNextToList) {
  const auto outcomes = [&](const Pairs& links) {
    std::vector<FileOutcome> listed;
    for (const GeneratedFile& file : generate(links)) listed.push_back(file.outcome);
    return listed;
  };
  using enum FileOutcome;
  generate({{"a", "b"}, {"b", "c"}, {"c", "d"}});
  const Pairs links{{"a", "b"}, {"b", "c"}, {"c", "d"}, {"a", "c"}};
  fs::create_directory(folder / "c.toml.previous");
  for (int run = 0; run < 2; ++run) EXPECT_THROW(generate(links), std::system_error);
  ASSERT_EQ(config("a").router.ports.size(), 2);
  fs::remove(folder / "c.toml.previous");
  EXPECT_EQ(outcomes(links), (std::vector{kChanged, kUnchanged, kChanged, kUnchanged}));
  EXPECT_THAT(outcomes(links), testing::Each(kUnchanged));
}

TEST_F(Generate, ARetiredRoutersFileIsSetAsideUntilItComesBack) {
  generate({{"a", "b"}, {"b", "c"}}, R"(router = [{ name = "c", tun = "tun0" }])");
  const auto before = contents();
  EXPECT_EQ(generate({{"a", "b"}}).back().file, folder / "c.toml.retired");
  EXPECT_FALSE(fs::exists(folder / "c.toml"));
  EXPECT_EQ(generate({{"a", "b"}, {"b", "c"}}).back().outcome, FileOutcome::kChanged);
  EXPECT_EQ(contents()[folder / "c.toml"], before.at(folder / "c.toml"));
  EXPECT_FALSE(fs::exists(folder / "c.toml.retired"));
}

TEST_F(Generate, AnUnreachableNeighbourIsRefusedWithTheCause) {
  for (const auto& [listen, cause] : Pairs{{"[2001:db8::1]:7000", "must be IPv4, or both IPv6"},
                                           {"0.0.0.0:7000", "must be one address"},
                                           {"127.0.0.1:7000", "only one is on loopback"}}) {
    const std::string inventory =
        "router = [{ name = 'a', listen = '192.0.2.1:7000' }, { name = 'b', listen = '" + listen + "' }]";
    EXPECT_THAT(refusal_of([&] { generate({{"a", "b"}}, inventory); }), HasSubstr(cause));
  }
}

TEST_F(Generate, NotesInTheNumberingStay) {
  generate({{"a", "b"}});
  write_text_file(folder / "network.numbering",
                  contents()[folder / "network.numbering"] + "# b was once x\n");
  generate({{"a", "b"}, {"b", "c"}});
  EXPECT_THAT(contents()[folder / "network.numbering"],
              testing::AllOf(HasSubstr("# b was once x"), HasSubstr(R"(name = "c")")));
}

TEST_F(Generate, TheInventoryGivesAddressesToARouterAndItsNeighbours) {
  generate({{"a", "b"}}, R"(router = [
    { name = "a", listen = "192.0.2.1:7000", mode = "legacy", prefixes = ["10.1.0.0/16"], tun = "tun0" },
    { name = "b", listen = "192.0.2.2:7000" }])");
  EXPECT_EQ(config("b").router.ports.at(0).neighbor_address, Endpoint::parse("192.0.2.1:7000"));
  EXPECT_EQ(config("a").router.mode, Mode::kLegacy);
  EXPECT_THAT(config("a").router.prefixes.sorted(), testing::ElementsAre(IpPrefix::parse("10.1.0.0/16")));
  EXPECT_EQ(config("a").access.tun, "tun0");
}

TEST_F(Generate, ADeviceComesWithACaptureThatTheInventoryCanChange) {
  generate({{"a", "b"}}, R"(router = [{ name = "a", tun = "tun0" }])");
  EXPECT_EQ(config("a").capture, (CaptureSettings{.device_addresses = true}));
  EXPECT_FALSE(config("b").capture.is_on());
  generate({{"a", "b"}}, R"(router = [{ name = "a", tun = "tun0", capture.circuits = ["eth1", "eth2"] },
                                      { name = "b", tun = "tun0", capture.destinations = ["10.0.0.0/8"] }])");
  EXPECT_EQ(config("a").capture, (CaptureSettings{.circuits = {"eth1", "eth2"}, .device_addresses = true}));
  EXPECT_THAT(config("b").capture.destinations, testing::ElementsAre(IpPrefix::parse("10.0.0.0/8")));
}

TEST_F(Generate, DeviceAddressesThatAFileTurnsOffStayOff) {
  generate({{"a", "b"}}, R"(router = [{ name = "a", tun = "tun0" }])");
  for (const char* capture : {"device_addresses = false", "circuits = []", R"(circuits = ["eth1"])"}) {
    generate({{"a", "b"}}, fmt::format(R"(router = [{{ name = "a", tun = "tun0", capture.{} }}])", capture));
    EXPECT_FALSE(config("a").capture.device_addresses) << capture;
  }
  generate({{"a", "b"}}, R"(router = [{ name = "a", tun = "tun0", capture.device_addresses = true }])");
  EXPECT_TRUE(config("a").capture.device_addresses);
}

constexpr const char* kTwoWires = R"(link = [
  { name = ["a", "b"], addresses = ["192.0.2.0/31", "192.0.2.1/31"], interfaces = ["a0", "b0"] },
  { name = ["b", "a", 1], addresses = ["192.0.2.3", "192.0.2.2"], interfaces = ["b1", "a1"] }]
)";

TEST_F(Generate, OneOfTwoParallelLinksReturnsWithItsOwnSettings) {
  const std::string leased = R"({ name = ["a", "b", 1], interfaces = ["a1", "b1"], encrypt = true })";
  generate({{"a", "b"}, {"a", "b"}, {"b", "c"}, {"a", "c"}},
           R"(link = [{ name = ["a", "b"], interfaces = ["a0", "b0"] }, )" + leased + "]");
  generate({{"b", "c"}, {"a", "c"}});
  const Pairs with_one{{"a", "b"}, {"b", "c"}, {"a", "c"}};
  EXPECT_THROW(generate(with_one), InputError);
  generate(with_one, R"(link = [{ name = ["a", "b"], interfaces = ["a1", "b1"] }])");
  EXPECT_EQ(config("a").router.ports.back().number, PortNumber{2});
  EXPECT_TRUE(config("a").router.ports.back().encrypt);
}

TEST_F(Generate, AnEncryptedLinkReturnsSoInTheRunInWhichItsTwinLeaves) {
  const std::string own = R"({ name = ["a", "b"], interfaces = ["a0", "b0"] })";
  generate({{"a", "b"}, {"a", "b"}},
           "link = [" + own + R"(, { name = ["a", "b", 1], interfaces = ["a1", "b1"], encrypt = true }])");
  generate({{"a", "b"}}, "link = [" + own + "]");
  generate({{"a", "b"}}, R"(link = [{ name = ["a", "b"], interfaces = ["a1", "b1"] }])");
  EXPECT_TRUE(config("a").router.ports.at(0).encrypt);
}

TEST_F(Generate, ALinkIsKnownByItsAddressesThoughItsRoutersHadNoSuchLinkMeanwhile) {
  const std::string routers = R"(router = [{ name = "a", listen = "192.0.2.1:7000" },
    { name = "b", listen = "192.0.2.2:7000" }, { name = "c", listen = "192.0.2.3:7000" }]
  )";
  generate({{"a", "b"}, {"a", "b"}}, R"(link = [
    { name = ["a", "b"], addresses = ["10.0.0.0/31", "10.0.0.1/31"] },
    { name = ["a", "b", 1], addresses = ["10.0.1.0/31", "10.0.1.1/31"], encrypt = true }])");
  for (int run = 0; run < 2; ++run) generate({{"b", "c"}, {"a", "c"}}, routers);
  generate({{"a", "b"}, {"b", "c"}, {"a", "c"}},
           routers + R"(link = [{ name = ["a", "b"], addresses = ["10.0.1.0/31", "10.0.1.1/31"] }])");
  EXPECT_EQ(config("a").router.ports.back().number, PortNumber{2});
  EXPECT_TRUE(config("a").router.ports.back().encrypt);
}

struct StandIn : Generate {
  PortSettings port_on_return(const std::string& settings = "") {
    generate(
        {{"a", "b"}},
        R"(link = [{ name = ["a", "b"], interfaces = ["a0", "b0"], encrypt = true, mtu_bytes = 1400 }])");
    const std::string stand_in = R"(link = [{ name = ["a", "b"], interfaces = ["a1", "b1"] })";
    generate({{"a", "b"}}, stand_in + "]");
    generate({{"a", "b"}, {"a", "b"}},
             stand_in + R"(, { name = ["a", "b", 1], interfaces = ["a0", "b0"])" + settings + " }]");
    PortSettings port = config("a").router.ports.back();
    EXPECT_EQ(config("a").interfaces.at(port.number), "a0");
    return port;
  }
};

TEST_F(StandIn, AnEncryptedLinkReturnsSoBesideIt) { EXPECT_TRUE(port_on_return().encrypt); }

TEST_F(StandIn, TheInventoryCanKeepALinkBesideItPlain) {
  EXPECT_FALSE(port_on_return(", encrypt = false").encrypt);
}

TEST_F(StandIn, ALinkReturnsBesideItWithItsOtherSettingsToo) { EXPECT_EQ(port_on_return().mtu, 1400); }

TEST_F(StandIn, ALinkThatReturnsInItsPlaceHasItsOwnSettings) {
  const std::string link = R"(link = [{ name = ["a", "b"], interfaces = )";
  generate({{"a", "b"}}, link + R"(["a0", "b0"], mtu_bytes = 1400, encrypt = true, capacity_mbps = 10 }])");
  generate({{"a", "b"}}, link + R"(["a1", "b1"], mtu_bytes = 9000, encrypt = false, capacity_mbps = 99 }])");
  for (const int wire : {0, 0, 1, 0}) {
    generate({{"a", "b"}}, link + fmt::format(R"(["a{0}", "b{0}"] }}])", wire));
    for (const char* name : {"a", "b"}) {
      const PortSettings port = config(name).router.ports.at(0);
      EXPECT_EQ(std::tuple(port.mtu, port.encrypt, port.capacity_mbps),
                wire == 0 ? std::tuple(1400, true, 10.0) : std::tuple(9000, false, 99.0));
    }
  }
}

// The same runs, by an operator who renames the interfaces and later renames them back.
TEST_F(StandIn, WhatWasEditedAfterItCameOutlastsIt) {
  const std::string link = R"(link = [{ name = ["a", "b"], interfaces = )";
  generate({{"a", "b"}}, link + R"(["a0", "b0"], mtu_bytes = 1400 }])");
  generate({{"a", "b"}}, link + R"(["a1", "b1"], mtu_bytes = 9000 }])");
  generate({{"a", "b"}}, link + R"(["a1", "b1"], encrypt = true }])");
  generate({{"a", "b"}}, link + R"(["a0", "b0"] }])");
  EXPECT_TRUE(config("a").router.ports.at(0).encrypt);
  EXPECT_EQ(config("a").router.ports.at(0).mtu, 1400);
}

// Each wire has settings of its own, which the inventory gives only the first time. A link that comes while
// another is in service on its ports takes over that one's.
TEST_F(StandIn, EachLinkThatReturnsBesideOthersHasTheSettingsThatItLeftWith) {
  const std::vector<std::vector<std::vector<int>>> histories{{{0}, {1}, {1, 0}},
                                                             {{0}, {1}, {0, 1}},
                                                             {{0}, {1}, {2}, {1, 2, 0}},
                                                             {{0}, {}, {1}, {1, 0}},
                                                             {{0}, {1}, {}, {0, 1}},
                                                             {{0}, {1}, {}, {0}, {0, 1}},
                                                             {{0, 1}, {2, 3}, {3, 2, 1, 0}},
                                                             {{0}, {1}, {1, 2}, {1}, {1, 0}, {1, 0, 2}}};
  for (const auto& history : histories) {
    SCOPED_TRACE(testing::PrintToString(history));
    fs::remove_all(folder);
    std::set<int> seen;
    for (const std::vector<int>& wires : history) {
      Pairs links{{"a", "c"}, {"b", "c"}};
      std::string inventory = "router = []\n";
      for (const int wire : wires) {
        inventory += fmt::format("[[link]]\nname = ['b', 'a', {0}]\ninterfaces = ['b{1}', 'a{1}']\n",
                                 links.size() - 2, wire);
        if (seen.insert(wire).second)
          inventory += fmt::format(
              "mtu_bytes = 140{0}\nencrypt = {1}\nstandby = {1}\ndrained = {1}\ncapacity_mbps = 1{0}\n"
              "tags = ['t{0}']\nends = [{{ description = 'b{0}' }}, {{ description = 'a{0}' }}]\n",
              wire, wire % 2 == 0);
        links.emplace_back("b", "a");
      }
      generate(links, inventory);
      for (const char* name : {"a", "b"}) {
        const RouterConfig router = config(name);
        ASSERT_EQ(router.interfaces.size(), wires.size());
        for (const auto& [number, interface] : router.interfaces) {
          const PortSettings& port = *std::ranges::find(router.router.ports, number, &PortSettings::number);
          const int wire = interface.back() - '0';
          EXPECT_EQ(std::tuple(port.description, port.mtu, port.capacity_mbps, port.tags.at(0)),
                    std::tuple(interface, 1400 + wire, 10 + wire, fmt::format("t{}", wire)));
          EXPECT_THAT((std::array{port.encrypt, port.standby, port.drained}), testing::Each(wire % 2 == 0));
        }
      }
    }
  }
}

TEST_F(StandIn, ALinkThatHadItsOwnKeyReturnsBesideItWithAnother) {
  generate({{"a", "b"}}, R"(link = [{ name = ["a", "b"], interfaces = ["a0", "b0"], key_ids = [3] }])");
  const std::string stand_in = R"(link = [{ name = ["a", "b"], interfaces = ["a1", "b1"] })";
  generate({{"a", "b"}}, stand_in + "]");
  generate({{"a", "b"}, {"a", "b"}}, stand_in + R"(, { name = ["a", "b", 1], interfaces = ["a0", "b0"] }])");
  EXPECT_EQ(config("a").router.ports.at(1).key_ids.size(), 1U);
  EXPECT_EQ(keys("a", 1), keys("b", 1));
  EXPECT_NE(keys("a", 1).at(0).secret, keys("a", 0).at(0).secret);
}

TEST_F(Generate, ANewLinkOnANewWireIsNotTakenForOneThatReturns) {
  generate({{"a", "b"}, {"a", "b"}, {"b", "c"}, {"a", "c"}}, R"(link = [
    { name = ["a", "b"], interfaces = ["a0", "b0"] },
    { name = ["a", "b", 1], interfaces = ["a1", "b1"], encrypt = true }])");
  generate({{"b", "c"}, {"a", "c"}});
  generate({{"a", "b"}, {"b", "c"}, {"a", "c"}},
           R"(link = [{ name = ["a", "b"], interfaces = ["a2", "b2"] }])");
  EXPECT_EQ(config("a").interfaces.at(PortNumber{1}), "a2");
}

TEST_F(Generate, ALinkWhoseKeysAreKeptElsewhereReturnsWithTheirIds) {
  const Pairs all{{"a", "b"}, {"b", "c"}, {"a", "c"}};
  generate(all);
  fs::remove(folder / "network.keys");
  for (const char* name : {"a.toml", "b.toml"}) {
    std::string text = read_text_file(folder / name, kMebibyte);
    write_text_file(folder / name, text.insert(text.find("\nnumber = 1\n"), "\nkey_ids = [3]"));
  }
  generate({{"b", "c"}, {"a", "c"}});
  generate(all);
  EXPECT_THAT(read_text_file(folder / "a.toml", kMebibyte), HasSubstr("key_ids = [3]"));
  EXPECT_THAT(warnings, testing::Contains(HasSubstr("new secret")));
}

TEST_F(Generate, ALinkThatHadItsOwnKeyReturnsWithANewOne) {
  const Pairs all{{"a", "b"}, {"b", "c"}, {"a", "c"}};
  generate(all, R"(link = [{ name = ["a", "b"], key_ids = [3] }])");
  const std::vector<SharedKey> before = keys("a");
  generate({{"b", "c"}, {"a", "c"}});
  generate(all);
  const std::vector<SharedKey> after = keys("a", 1);
  EXPECT_EQ(after, keys("b", 1));
  ASSERT_EQ(after.size(), 1U);
  EXPECT_NE(after[0].secret, before.at(0).secret);
  EXPECT_NE(after[0].secret, keys("c").at(0).secret);
}

TEST_F(Generate, AReplacementOfKeysThatWasCutShortCanBeRepeated) {
  generate({{"a", "b"}}, R"(link = [{ name = ["a", "b"], key_ids = [3] }])");
  const std::map<fs::path, std::string> before = contents();
  const std::string replacement = R"(link = [{ name = ["a", "b"], key_ids = [4] }])";
  generate({{"a", "b"}}, replacement);
  for (const char* name : {"a.toml", "b.toml"}) write_text_file(folder / name, before.at(folder / name));
  generate({{"a", "b"}}, replacement);
  EXPECT_EQ(keys("a"), keys("b"));
  EXPECT_EQ(keys("a").at(0).id, KeyId{4});
}

TEST_F(Generate, TheInventoryGivesEachLinkItsAddressesAndInterfaces) {
  generate({{"a", "b"}, {"a", "b"}}, kTwoWires);
  const RouterConfig a = config("a");
  EXPECT_EQ(a.listen, Endpoint::parse("0.0.0.0:7000"));
  EXPECT_EQ(a.metrics, Endpoint::parse("127.0.0.1:7000"));
  EXPECT_EQ(a.router.ports.at(1).outlet.address, IpAddress::parse("192.0.2.2"));
  EXPECT_EQ(a.router.ports.at(1).neighbor_address, Endpoint::parse("192.0.2.3:7000"));
  EXPECT_EQ(config("b").router.ports.at(0).neighbor_address, Endpoint::parse("192.0.2.0:7000"));
  EXPECT_THAT(a.interfaces,
              testing::ElementsAre(testing::Pair(PortNumber{1}, "a0"), testing::Pair(PortNumber{2}, "a1")));
  EXPECT_THAT(warnings, testing::IsEmpty());
  const auto before = contents();
  generate({{"a", "b"}, {"a", "b"}}, kTwoWires);
  generate({{"a", "b"}, {"a", "b"}});
  EXPECT_EQ(contents(), before);
}

TEST_F(Generate, ANetworkMovesToLinkAddressesAFewLinksAtATime) {
  const Pairs links{{"a", "b"}, {"a", "b"}, {"b", "c"}};
  const std::string routers = R"(router = [{ name = "a", listen = "10.0.0.1:7000" },
    { name = "b", listen = "10.0.0.2:7100" }, { name = "c", listen = "10.0.0.3:7000" }]
)";
  generate(links, routers);
  EXPECT_THAT(warnings, testing::ElementsAre(HasSubstr("a.toml: ports 1 and 2 would share a wire"),
                                             HasSubstr("b.toml")));
  const std::string c_before = contents()[folder / "c.toml"];
  generate(links, routers + kTwoWires);
  EXPECT_THAT(warnings, testing::IsEmpty());
  EXPECT_EQ(contents()[folder / "c.toml"], c_before);
  EXPECT_EQ(config("a").router.ports.at(0).neighbor_address, Endpoint::parse("192.0.2.1:7100"));
  EXPECT_EQ(config("b").listen, Endpoint::parse("0.0.0.0:7100"));
  EXPECT_EQ(config("b").router.ports.at(2).outlet.address, IpAddress::parse("10.0.0.2"));
}

TEST_F(Generate, EveryLinkMayHaveTheSameLinkLocalAddresses) {
  generate({{"a", "b"}, {"a", "c"}}, R"(link = [
    { name = ["a", "b"], addresses = ["fe80::1", "fe80::2"], interfaces = ["to-b", "to-a"] },
    { name = ["a", "c"], addresses = ["fe80::1", "fe80::2"], interfaces = ["to-c", "to-a"] }])");
  EXPECT_EQ(config("a").router.ports.at(1).neighbor_address, Endpoint::parse("[fe80::2]:7000"));
  EXPECT_THAT(warnings, testing::IsEmpty());
}

TEST_F(Generate, SlipsInALinksEntryAreNamed) {
  for (const auto& [pattern, replacement, cause] : std::vector<std::array<const char*, 3>>{
           {R"(, 1\])", "]", "this link is listed twice"},
           {R"(, 1\])", ", 2]", "there is no link 2 between"},
           {R"("192.0.2.3", )", "", "addresses: must have two items"},
           {"192.0.2.3", "192.0.2.3:7000", "is not one host's address"},
           {"/31", "/33", "is not one host's address"},
           {"192.0.2.3", "192.0.2.2", "must differ"},
           {"192.0.2.3", "192.0.2.0", "would both use 192.0.2.0:7000"},
           {"192.0.2.3", "2001:db8::3", "must both be IPv4, or both IPv6"},
           {R"(192.0.2.([23]))", "2001:db8::$1", "must all be IPv4, or all IPv6"},
           {R"("192.0.2.3".*"a1")", R"("fe80::1", "fe80::2")", "needs `interfaces`"},
           {"192.0.2.3", "fe80::3%b1", "leave out the %"},
           {R"(addresses = ."192.0.2.3", "192.0.2.2".,)", "",
            R"(the link ["a", "b", 1] has no `addresses`)"}}) {
    const std::string inventory = std::regex_replace(kTwoWires, std::regex(pattern), replacement);
    EXPECT_THAT(refusal_of([&] { generate({{"a", "b"}, {"a", "b"}}, inventory); }), HasSubstr(cause));
  }
  EXPECT_FALSE(fs::exists(folder));
}

TEST_F(Generate, ARefusedUpdateWritesNothing) {
  generate({{"a", "b"}});
  const auto before = contents();
  const auto refusal = [&](const std::string& entry) {
    return refusal_of([&] { generate({{"a", "b"}, {"b", "c"}}, "router = [" + entry + "]"); });
  };
  EXPECT_THAT(refusal(R"({ name = "c", listen = "192.0.2.1:7000" })"),
              HasSubstr("cannot reach its neighbour"));
  EXPECT_THAT(refusal(R"({ name = "c", listen = "127.1.0.1:7002" })"),
              HasSubstr("would both use 127.1.0.1:7002"));
  EXPECT_THAT(refusal(R"({ name = "cc" })"),
              HasSubstr(R"(inventory.toml:1: router.name: unknown router "cc")"));
  EXPECT_EQ(contents(), before);
}

TEST_F(Generate, FilesThatTheNumberingDoesNotExplainAreNotOverwritten) {
  generate({{"a", "b"}});
  RouterConfig edited = config("a");
  edited.router.ports.push_back({PortNumber{9}, config("b").listen, PortNumber{9}});
  save_config(edited, folder / "a.toml");
  EXPECT_THAT(refusal_of([&] { generate({{"a", "b"}}); }), HasSubstr("port 9 was added by hand"));
  fs::remove(folder / "network.numbering");
  EXPECT_THAT(refusal_of([&] { generate({{"b", "a"}}); }), HasSubstr("restore that file"));
}

TEST_F(Generate, ALinkKeepsItsPortsWhenAnEarlierParallelOneIsRemoved) {
  generate({{"a", "b"}, {"a", "b"}}, kTwoWires);
  const PortSettings second = config("a").router.ports.at(1);
  const std::string b_with_both = contents()[folder / "b.toml"];
  const char* one_wire = R"(link = [{ name = ["b", "a"], addresses = ["192.0.2.3", "192.0.2.2"] }])";
  generate({{"a", "b"}}, one_wire);
  EXPECT_THAT(config("a").router.ports, testing::ElementsAre(second));
  const auto edited = contents();
  generate({{"a", "b"}});
  EXPECT_EQ(contents(), edited);

  // As if the run had been cut short between the two files.
  write_text_file(folder / "b.toml", b_with_both);
  write_text_file(folder / "network.unlisted", "a.toml\nb.toml\n");
  generate({{"a", "b"}}, one_wire);
  EXPECT_EQ(contents(), edited);
}

TEST_F(Generate, ParallelLinksAreKnownByTheirCostsWhenTheirNumberChanges) {
  const auto ports_by_cost = [&](const std::vector<std::uint32_t>& costs) {
    Topology topology;
    for (const char* name : {"a", "b"}) topology.add_router({name});
    for (const std::uint32_t cost : costs) topology.add_link({0, 1, cost, cost});
    generate_configs(topology, {folder}, [](const std::vector<GeneratedFile>& /*files*/) {});
    std::map<int, int> ports;
    for (const PortSettings& port : config("a").router.ports)
      ports[static_cast<int>(port.cost)] = raw(port.number);
    return ports;
  };
  using Ports = std::map<int, int>;
  EXPECT_EQ(ports_by_cost({10, 20}), (Ports{{10, 1}, {20, 2}}));
  EXPECT_EQ(ports_by_cost({5, 10, 20}), (Ports{{10, 1}, {20, 2}, {5, 3}}));
  EXPECT_EQ(ports_by_cost({5, 10, 20}), (Ports{{10, 1}, {20, 2}, {5, 3}}));
  EXPECT_EQ(ports_by_cost({5, 11, 20}), (Ports{{11, 1}, {20, 2}, {5, 3}}));
  EXPECT_EQ(ports_by_cost({5, 20}), (Ports{{20, 2}, {5, 3}}));
}

TEST_F(Generate, RemovingOneOfTwoLinksThatTheInputsDoNotTellApartIsRefused) {
  generate({{"a", "b"}, {"a", "b"}}, kTwoWires);
  const auto before = contents();
  EXPECT_THAT(refusal_of([&] {
                generate({{"a", "b"}});
              }),
              HasSubstr(R"(which of the links between "a" and "b" was removed)"));
  EXPECT_EQ(contents(), before);
}

TEST_F(Generate, APortAddedByHandUnderTheNumberOfALinkThatIsGoneIsNotDeleted) {
  generate({{"a", "b"}, {"a", "c"}, {"b", "c"}, {"a", "d"}});
  const Pairs links{{"a", "b"}, {"b", "c"}};
  generate(links);
  const std::string generated = contents()[folder / "a.toml"];
  for (const int number : {2, 3}) {
    for (const int far : {1, 7}) {
      write_text_file(
          folder / "a.toml",
          generated + fmt::format("[[port]]\nnumber = {}\nneighbor = '127.1.0.99:7000'\nneighbor_port = {}\n",
                                  number, far));
      EXPECT_THAT(refusal_of([&] { generate(links); }), HasSubstr("was added by hand"));
    }
  }
}

TEST_F(Generate, ARetiredRouterWithLinkAddressesReturnsWithAllItsLinksOrFewer) {
  const std::string ab = "[[link]]\nname = ['a', 'b']\naddresses = ['192.0.2.0', '192.0.2.1']\n";
  const std::string bc = "[[link]]\nname = ['b', 'c']\naddresses = ['192.0.2.2', '192.0.2.3']\n";
  const std::string ca = "[[link]]\nname = ['c', 'a']\naddresses = ['192.0.2.4', '192.0.2.5']\n";
  const Pairs ring{{"a", "b"}, {"b", "c"}, {"c", "a"}};
  generate(ring, ab + bc + ca);
  const RouterConfig c = config("c");
  generate({{"a", "b"}}, ab);
  generate(ring, ab + bc + ca);
  EXPECT_EQ(config("c"), c);
  generate({{"a", "b"}}, ab);
  generate({{"a", "b"}, {"b", "c"}}, ab + bc);
  EXPECT_THAT(config("c").router.ports, testing::ElementsAre(c.router.ports.at(0)));
}

TEST_F(Generate, APrefixGetsASecondOwnerOnlyIfTheInventorySaysSo) {
  const auto owning = [&](const std::string& at_a) {
    generate({{"a", "b"}},
             "router = [{ name = 'a'" + at_a + " }, { name = 'b', prefixes = ['10.1.0.0/16'] }]");
  };
  generate({{"a", "b"}}, "router = [{ name = 'a', prefixes = ['10.1.0.0/16'] }]");
  EXPECT_THAT(refusal_of([&] { owning(""); }),
              HasSubstr(R"(a.toml: it has 10.1.0.0/16, which the inventory now gives to "b")"));
  owning(", prefixes = ['10.1.0.0/16']");
  owning("");
  EXPECT_EQ(config("a").router.prefixes, config("b").router.prefixes);
}

TEST_F(Generate, TheDraftOfARunThatWasKilledBlocksNoLaterOne) {
  fs::create_directories(folder);
  write_text_file(folder / fmt::format(".plantain-draft-{}", gettid()), "id =");
  EXPECT_EQ(generate({{"a", "b"}}).size(), 2);
}

TEST_F(Generate, AnyNameGetsAFileOfItsOwnInsideTheFolder) {
  const auto files =
      generate({{"../up", "-rf"}, {"a b", "a_b"}, {"東京", "大阪"}, {"network.keys", "$(x)\""}});
  for (const GeneratedFile& file : files) {
    EXPECT_EQ(file.file.parent_path(), folder);
    EXPECT_THAT(file.file.filename(), testing::MatchesRegex("[a-z_][a-z0-9_.-]*\\.toml"));
    EXPECT_EQ(load_config(file.file).router.name, file.router);
  }
}

TEST(Numbering, ThroughRandomEditsNoNumberChangesItsMeaning) {
  const ScratchFolder scratch;
  const fs::path file = scratch.path() / "numbering";
  Numbering{}.save(file);
  std::mt19937 random(1);
  std::map<RouterId, std::string> names;
  std::map<Address, Address> far_ends;
  for (int edit = 0; edit < 200; ++edit) {
    Pairs links(1 + random() % 12);
    for (auto& link : links) {
      const auto a = random() % 9;
      link = {std::to_string(a), std::to_string((a + 1 + random() % 8) % 9)};
    }
    const Topology topology = topology_of(links);
    Numbering numbering = Numbering::load(file);
    const NumberedTopology numbered = numbering.assign(topology);
    numbering.save(file);
    for (RouterIndex i = 0; i < numbered.ids.size(); ++i) {
      ASSERT_EQ(names.emplace(numbered.ids[i], topology.routers()[i].name).first->second,
                topology.routers()[i].name);
    }
    for (const Link& link : numbered.links) {
      ASSERT_EQ(far_ends.emplace(link.a, link.b).first->second, link.b);
      ASSERT_EQ(far_ends.emplace(link.b, link.a).first->second, link.a);
    }
  }
  EXPECT_EQ(names.size(), 9);
}

TEST(Numbering, ARouterThatHasUsedEveryPortNumberIsRefusedAnother) {
  Numbering numbering;
  for (int spoke = 0; spoke < 255; ++spoke) numbering.assign(topology_of({{"hub", std::to_string(spoke)}}));
  EXPECT_THAT(refusal_of([&] {
                numbering.assign(topology_of({{"hub", "new"}}));
              }),
              HasSubstr("used all 255 port numbers"));
}

}  // namespace
}  // namespace plantain
