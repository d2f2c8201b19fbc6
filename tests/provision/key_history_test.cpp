// Whatever is generated in a folder, and wherever a run is cut short, a key reaches only its own link.
#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <future>
#include <random>
#include <regex>

#include "support/refusal.hpp"
#include "support/scratch_folder.hpp"
#include "tools/provision/generate.hpp"
#include "tools/provision/stray_keys.hpp"

namespace {
int renames_until_failure = 0;
}

// In place of the C library's. Every file is put in place by this.
extern "C" int rename(const char* from, const char* to) noexcept {
  if (renames_until_failure == 0 || --renames_until_failure > 0)
    return ::renameat(AT_FDCWD, from, AT_FDCWD, to);
  errno = ENOSPC;
  return -1;
}

namespace plantain {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum RollStep;
using Keys = std::vector<SharedKey>;

struct KeyHistory : testing::Test {
  Topology topology() const {
    Topology map;
    for (const std::string& name : names) map.add_router({name});
    for (const auto& [a, b] : links)
      map.add_link({.a = a, .b = b, .capacity_mbps = capacity, .tags = labels, .risk_groups = labels});
    return map;
  }

  void generate(KeyOrder order = {}, const std::string& inventory = "") {
    GenerateOptions options{.folder = folder, .keys = order};
    if (!inventory.empty())
      options.inventory = load_inventory(scratch.write("inventory", inventory), topology());
    warnings = generate_configs(topology(), options, [](const std::vector<GeneratedFile>& /*files*/) {});
  }

  // Returns whether the run got that far.
  bool cut_short(int at_rename, KeyOrder order = {}) try {
    renames_until_failure = at_rename;
    generate(order);
    renames_until_failure = 0;
    return false;
  } catch (const std::system_error&) {
    return true;
  }

  fs::path file(std::size_t router) const { return folder / (names[router] + ".toml"); }
  RouterConfig config(std::size_t router) const { return load_config(file(router)); }

  void rename_router(std::size_t router, const std::string& name) {
    const fs::path numbering = folder / "network.numbering";
    write_text_file(numbering, std::regex_replace(read_text_file(numbering, kMebibyte),
                                                  std::regex('"' + names[router] + '"'), '"' + name + '"'));
    const fs::path earlier = file(router);
    names[router] = name;
    fs::rename(earlier, file(router));
  }

  std::map<Address, Keys> keys_by_port() const {
    std::map<Address, Keys> keys;
    for (const auto& [path, config] : all()) {
      for (const PortSettings& port : config.router.ports)
        keys[{config.router.id, port.number}] = config.router.keys_of(port);
    }
    return keys;
  }

  std::vector<ConfigFile> all() const {
    std::vector<ConfigFile> files(names.size());
    for (std::size_t router = 0; router < names.size(); ++router)
      files[router] = {file(router), config(router)};
    return files;
  }

  // But for the network's own.
  std::size_t files_with(const SharedKey& key) const {
    return std::ranges::count_if(fs::directory_iterator(folder), [&](const fs::path& each) {
      return each.filename() != kNetworkKeyFile &&
             read_text_file(each, kMebibyte).find(secret_text(key)) != std::string::npos;
    });
  }

  // As 0.9.0 wrote them.
  void forget_sources() const {
    for (const fs::path& each : std::vector<fs::path>(fs::directory_iterator(folder), {})) {
      if (is_own_key_file(each)) save_keys(load_keys(each), each);
    }
  }

  double capacity = 1000;
  std::vector<std::string> labels;
  ScratchFolder scratch;
  fs::path folder = scratch.path() / "configs";
  std::vector<std::string> names{"a", "b", "c", "d"};
  std::vector<std::pair<RouterIndex, RouterIndex>> links{{2, 3}, {1, 2}, {0, 1}};
  std::vector<std::string> warnings;
};

TEST_F(KeyHistory, ARollEndsWithoutTheOldKeyWhereverItsStepsAreCutShort) {
  bool was_cut = true;
  for (int moment = 1; std::exchange(was_cut, false); ++moment) {
    SCOPED_TRACE(moment);
    fs::remove_all(folder);
    generate();
    for (const KeyOrder first : {KeyOrder{true}, KeyOrder{false, kAdd}}) {
      const auto old = keys_by_port();
      for (const KeyOrder order : {first, KeyOrder{false, kUse}, KeyOrder{false, kDrop}}) {
        was_cut |= cut_short(moment, order);
        generate(order);
      }
      for (const auto& [port, keys] : old) ASSERT_EQ(files_with(keys.front()), 0U);
      for (const auto& [port, keys] : keys_by_port()) ASSERT_EQ(files_with(keys.front()), 2U);
    }
  }
}

TEST_F(KeyHistory, AFirstDropThatIsCutShortCanBeRepeatedInAnyOrderOfTheLinks) {
  bool was_cut = true;
  for (int moment = 1; std::exchange(was_cut, false); ++moment) {
    SCOPED_TRACE(moment);
    fs::remove_all(folder);
    links = {{0, 1}, {1, 2}, {2, 3}, {3, 0}, {1, 3}, {0, 2}};
    generate();
    const SharedKey of_network = config(0).router.keys.front();
    generate({true});
    generate({false, kUse});
    std::ranges::reverse(links);
    was_cut = cut_short(moment, {false, kDrop});
    generate({false, kDrop});
    ASSERT_EQ(files_with(of_network), 0U);
  }
}

TEST_F(KeyHistory, DrawnRenamesAndCutRunsChangeNoKeyAndSpreadNone) {
  std::mt19937 random(1);
  const auto moment = [&] { return static_cast<int>(1 + random() % 14); };
  generate({true});
  auto old = keys_by_port();
  for (int turn = 0; turn < 45; ++turn) {
    SCOPED_TRACE(turn);
    const auto before = keys_by_port();
    const std::size_t one = random() % 4;
    const std::size_t other = (one + 1 + random() % 3) % 4;
    const std::vector<std::string> earlier = names;
    rename_router(one, fmt::format("n{}", turn));
    if (random() % 3 > 0) {
      rename_router(other, earlier[one]);
      if (random() % 2 == 0) rename_router(one, earlier[other]);
    }
    cut_short(moment());
    cut_short(moment());
    generate();
    ASSERT_EQ(keys_by_port(), before);

    const KeyOrder order{false, std::array{kAdd, kUse, kDrop}.at(turn % 3)};
    if (cut_short(moment(), order) && random() % 2 == 0) generate();
    generate(order);
    for (const auto& [port, keys] : keys_by_port()) {
      ASSERT_THAT(before.at(port), testing::Contains(keys.front()));
      ASSERT_THAT(keys, testing::Contains(before.at(port).front()));
      for (const SharedKey& key : keys) ASSERT_EQ(files_with(key), 2U);
    }
    if (order.step != kDrop) continue;
    for (const auto& [port, keys] : std::exchange(old, keys_by_port()))
      ASSERT_EQ(files_with(keys.front()), 0U);
  }
}

// The inventory stays the same, so leaving it out of a run must change nothing that it would then put back.
TEST_F(KeyHistory, DrawnRunsWithoutTheInventoryEndAsWithIt) {
  for (unsigned seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    fs::remove_all(folder);
    names = {"a", "b", "c", "d"};
    links = {{0, 1}, {1, 2}, {2, 3}};
    generate();
    const fs::path source = seed % 2 == 0 ? scratch.path() / "outside.keys" : folder / kNetworkKeyFile;
    const std::string inventory = fmt::format(
        "defaults.key_file = '{}'\nlink = [{{ name = ['a', 'b'], key_ids = [3], capacity_mbps = 200 }},"
        "{{ name = ['b', 'c'], tags = ['l1'], ends = [{{ risk_groups = ['duct'] }}, {{ standby = true }}] }},"
        "{{ name = ['c', 'd'], encrypt = true{} }}]",
        source.native(), seed % 4 < 2 ? ", key_ids = [4]" : "");
    Keys withdrawn = load_keys(folder / kNetworkKeyFile);
    SharedKey in_use = random_key(KeyId{10});
    save_keys({in_use}, source);
    generate({}, inventory);
    std::size_t steps = 0;
    for (int turn = 0; turn < 8; ++turn) {
      SCOPED_TRACE(turn);
      if (random() % 3 == 0) forget_sources();
      if (random() % 2 == 0) capacity = 100.0 * static_cast<double>(random() % 4);
      if (random() % 2 == 0) labels = {fmt::format("l{}", random() % 3)};
      if (random() % 4 == 0) links.size() == 3 ? void(links.emplace_back(3, 0)) : links.pop_back();
      if (steps == 0 && random() % 3 == 0) {
        withdrawn.push_back(std::exchange(in_use, random_key(static_cast<KeyId>(11 + turn))));
        save_keys({in_use}, source);
      }
      KeyOrder order;
      if (turn > 2 && random() % 2 == 0) {
        order = steps == 0 ? KeyOrder{true} : KeyOrder{false, std::array{kAdd, kUse, kDrop}.at(steps % 3)};
        ++steps;
      }
      try {
        if (cut_short(static_cast<int>(1 + random() % 14), order)) generate(order);
      } catch (const InputError& error) {
        renames_until_failure = 0;
        ASSERT_THAT(error.what(), HasSubstr("nothing says which are newer"));
        ASSERT_LT(seed % 4, 2U) << "a router that reads the network's file shows which it is";
        generate(order, inventory);
      }
      for (const SharedKey& key : withdrawn) ASSERT_EQ(files_with(key), 0U);
      const std::vector<ConfigFile> without = all();
      generate({}, inventory);
      for (std::size_t router = 0; router < names.size(); ++router)
        ASSERT_EQ(config(router), without[router].config) << names[router];
    }
  }
}

TEST_F(KeyHistory, AnEditOfTheMapThatTheInventoryOverridesIsNamed) {
  generate({true}, "link = [{ name = ['a', 'b'], ends = [{ capacity_mbps = 100 }, {}] }]");
  capacity = 400;
  generate({false, kAdd});
  EXPECT_EQ(config(0).router.ports.at(0).capacity_mbps, 100);
  EXPECT_EQ(config(3).router.ports.at(0).capacity_mbps, 400);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr(R"("a" keeps the inventory's `capacity_mbps`)")));
  generate({}, "router = []");
  EXPECT_EQ(config(0).router.ports.at(0).capacity_mbps, 400);
}

TEST_F(KeyHistory, TheNetworksKeyIsRolledInFilesThatNameNoSource) {
  generate({}, "link = [{ name = ['a', 'b'], key_ids = [3] }, { name = ['c', 'd'], key_ids = [4] }]");
  const SharedKey old = config(1).router.keys.front();
  const SharedKey next = random_key(KeyId{2});
  for (Keys keys : {Keys{old, next}, Keys{next, old}, Keys{next}}) {
    forget_sources();
    save_keys(keys, folder / kNetworkKeyFile);
    generate();
    keys.push_back(config(0).router.keys.front());
    EXPECT_EQ(config(1).router.keys, keys);
  }
}

TEST_F(KeyHistory, ARenamedRoutersKeysAreNotTakenForTheNetworks) {
  generate({}, "link = [{ name = ['a', 'b'], key_ids = [3] }]");
  const auto before = keys_by_port();
  rename_router(0, "north");
  generate();
  EXPECT_EQ(keys_by_port(), before);
  rename_router(0, "south");
  fs::rename(folder / "north.toml.keys", folder / "south.toml.keys");
  generate();
  EXPECT_EQ(keys_by_port(), before);
}

TEST_F(KeyHistory, ARollThatBeginsBeforeTheLastHasEndedStillReplacesTheKey) {
  generate({true});
  for (const RollStep step : {kAdd, kUse}) generate({false, step});
  const SharedKey in_use = keys_by_port().begin()->second.front();
  for (const RollStep step : {kAdd, kUse, kDrop}) generate({false, step});
  EXPECT_EQ(files_with(in_use), 0U);
}

TEST_F(KeyHistory, ARouterWithNoLinkLeftKeepsNoLinksKey) {
  generate({true});
  const SharedKey key = config(0).router.keys.front();
  links.pop_back();
  generate();
  EXPECT_EQ(files_with(key), 0U);
}

TEST_F(KeyHistory, ARollWithoutTheInventoryLeavesWhatThatGave) {
  for (const bool has_record : {true, false}) {
    fs::remove_all(folder);
    generate({true}, "link = [{ name = ['a', 'b'], key_ids = [3], ends = [{ capacity_mbps = 100 }, {}] }]");
    if (!has_record) fs::remove(folder / "network.given");
    const RouterConfig before = config(0);
    const SharedKey generated = config(3).router.keys.front();
    for (const RollStep step : {kAdd, kUse, kDrop}) generate({false, step});
    EXPECT_EQ(config(0), before);
    EXPECT_EQ(files_with(generated), 0U);
    EXPECT_THAT(warnings, ElementsAre(HasSubstr(R"("a" to "b" is not rolled)")));
  }
}

TEST_F(KeyHistory, ACapacityThatLeavesTheInventoryStays) {
  generate({}, "link = [{ name = ['a', 'b'], capacity_mbps = 100 }]");
  generate();
  generate({}, "router = []");
  EXPECT_EQ(config(0).router.ports.at(0).capacity_mbps, 100);
  capacity = 400;
  generate();
  EXPECT_EQ(config(0).router.ports.at(0).capacity_mbps, 400);
}

TEST_F(KeyHistory, ARouterKeepsTheSharedKeysOfItsOwnRegion) {
  generate();
  const SharedKey west = config(0).router.keys.front();
  const SharedKey east = random_key(KeyId{2});
  save_keys({east}, folder / "east.keys");
  save_keys({east, west}, folder / "border.keys");
  generate({}, R"(link = [{ name = ['c', 'd'], key_ids = [3] }]
                  router = [{ name = 'b', key_file = 'border.keys' }, { name = 'c', key_file = 'east.keys' }])");
  const Keys keys = config(2).router.keys;
  ASSERT_THAT(keys, ElementsAre(east, config(3).router.keys.front()));
  const SharedKey next = random_key(KeyId{4});
  save_keys({east, next}, folder / "east.keys");
  generate();
  EXPECT_THAT(config(2).router.keys, ElementsAre(east, next, keys.back()));
  save_keys(keys, folder / "c.toml.keys");  // It no longer says where they are from.
  generate();
  EXPECT_EQ(config(2).router.keys, keys);
}

TEST_F(KeyHistory, ALinkThatNamesTheNetworksKeyGetsItsOwnToo) {
  generate({}, "link = [{ name = ['a', 'b'], key_ids = [1] }]");
  const SharedKey old = config(0).router.keys.front();
  for (const KeyOrder order : {KeyOrder{true}, KeyOrder{false, kUse}, KeyOrder{false, kDrop}})
    generate(order, "router = []");
  EXPECT_EQ(files_with(old), 0U);
}

TEST_F(KeyHistory, KeysInALinksEndsAreDrawnOrRefused) {
  EXPECT_THAT(
      refusal_of([&] { generate({}, "link = [{ name = ['a', 'b'], ends = [{ key_ids = [3] }, {}] }]"); }),
      HasSubstr("has no key 3"));
  generate({}, "link = [{ name = ['a', 'b'], ends = [{ key_ids = [3] }, { key_ids = [3] }] }]");
  EXPECT_EQ(files_with(config(0).router.keys.front()), 2U);
}

TEST_F(KeyHistory, ACapacityCanBeTakenAway) {
  generate();
  generate({}, "link = [{ name = ['a', 'b'], capacity_mbps = 0 }]");
  EXPECT_EQ(config(0).router.ports.at(0).capacity_mbps, 0);
}

TEST_F(KeyHistory, AReturningRouterFindsItsNeighborsPortAsItWasButForItsKey) {
  generate({true},
           "link = [{ name = ['c', 'd'], ends = [{ encrypt = true, standby = true, mtu_bytes = 1400, "
           "description = 'x', drained = true }, {}] }]");
  PortSettings before = config(2).router.ports.front();
  const SharedKey stolen = config(3).router.keys.front();
  names.pop_back();
  links.erase(links.begin());
  generate();
  names.emplace_back("d");
  links.emplace_back(2, 3);
  generate();
  const PortSettings after = config(2).router.ports.back();
  before.key_ids = after.key_ids;
  EXPECT_EQ(after, before);
  EXPECT_EQ(files_with(stolen), 0U);
  generate({}, "link = [{ name = ['c', 'd'], drained = false }]");
  links.pop_back();
  generate();
  links.emplace_back(2, 3);
  generate();
  EXPECT_FALSE(config(2).router.ports.back().drained);
  EXPECT_TRUE(config(2).router.ports.back().encrypt);
}

TEST_F(KeyHistory, APortThatNamedNoNeighborReturnsWithTheInventorysCapacity) {
  generate({}, "link = [{ name = ['c', 'd'], capacity_mbps = 100 }]");
  write_text_file(file(2),
                  std::regex_replace(read_text_file(file(2), kMebibyte), std::regex("neighbor_id.*"), ""));
  names.pop_back();
  links.erase(links.begin());
  generate();
  names.emplace_back("d");
  links.emplace_back(2, 3);
  generate();
  EXPECT_EQ(config(2).router.ports.back().capacity_mbps, 100);
}

TEST_F(KeyHistory, ACircuitMayMoveFromRouterToRouterWithItsAddresses) {
  for (const RouterIndex far : {1, 2, 3, 1, 2}) {
    links = {{0, far}};
    generate({}, fmt::format("link = [{{ name = ['a', '{}'], addresses = ['10.0.0.0', '10.0.0.1'] }}]",
                             names[far]));
    EXPECT_EQ(config(0).router.ports.at(0).neighbor_port, PortNumber{1});
  }
}

TEST_F(KeyHistory, RunsThatOverlapTakeTurns) {
  for (const RollStep step : {kNone, kAdd, kUse, kDrop, kAdd}) {
    auto other = std::async(std::launch::async, [&] {
      generate_configs(topology(), {.folder = folder, .keys = {true, step}}, [](const auto& /*files*/) {});
    });
    generate({true, step});
    other.get();
    ASSERT_THAT(find_disagreements(all()), IsEmpty());
  }
  Keys keys = config(0).router.keys;
  keys.back().secret[0] ^= 1;
  save_keys(keys, folder / "a.toml.keys");
  EXPECT_THAT(find_disagreements(all()), testing::Contains(HasSubstr("has another secret for key")));
}

TEST_F(KeyHistory, RoutersBesideAnIgpAreComparedThoughTheyHaveNoPorts) {
  generate(
      {},
      "igp = { protocol = 'ospf', markers = '10.255.0.0/16' }\nrouter = [{ name = 'a' }, { name = 'b' }]");
  names.resize(2);
  std::vector<ConfigFile> files = all();
  EXPECT_THAT(find_disagreements(files), IsEmpty());
  RouterConfig& b = files[1].config;
  b.igp = IgpConfig{};
  ++b.listen.port;
  b.router.keys.insert(b.router.keys.begin(), random_key(KeyId{2}));
  EXPECT_THAT(find_disagreements(files),
              ElementsAre(HasSubstr("markers"), HasSubstr("UDP port"), HasSubstr("first key")));
}

TEST_F(KeyHistory, AReplacedNetworkKeyReachesAFileThatNamesNoSource) {
  names.emplace_back("alone");
  generate({}, "link = [{ name = ['a', 'b'], key_ids = [3] }]");
  save_keys(config(1).router.keys, folder / "b.toml.keys");
  const SharedKey next = random_key(KeyId{2});
  save_keys({next}, folder / kNetworkKeyFile);
  generate();
  EXPECT_EQ(config(1).router.keys.front(), next);
  for (const KeyOrder order : {KeyOrder{true}, KeyOrder{false, kUse}, KeyOrder{false, kDrop}})
    generate(order);
  EXPECT_EQ(files_with(next), 0U);
}

TEST_F(KeyHistory, AKeyInAThirdRoutersFileIsFound) {
  for (const bool for_every_link : {true, false}) {
    fs::remove_all(folder);
    generate({for_every_link},
             "link = [{ name = ['a', 'b'], key_ids = [3] }, { name = ['c', 'd'], key_ids = [4] }]");
    EXPECT_THAT(find_stray_keys(all()).errors, IsEmpty());
    EXPECT_THAT(find_stray_keys(all()).warnings, IsEmpty());
    Keys keys = config(2).router.keys;
    keys.insert(keys.begin(), config(0).router.keys.front());
    save_keys(keys, folder / "c.toml.keys");
    EXPECT_THAT(find_stray_keys(all()).errors, ElementsAre(HasSubstr("c.toml: key 3 belongs to a link of")));
  }
}

}  // namespace
}  // namespace plantain
