#include "daemon/config/router_config.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "support/refusal.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kSecret = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";
constexpr const char* kIdentity = "id = 7\nlisten = \"192.0.2.1:7000\"\n";
constexpr const char* kPort = "[[port]]\nnumber = 1\nneighbor = \"192.0.2.2:7000\"\nneighbor_port = 1\n";

std::string key_section(const std::string& secret = kSecret) {
  return "[[key]]\nid = 1\nsecret = \"" + secret + "\"\n";
}

class RouterConfigTest : public testing::Test {
 protected:
  RouterConfig load(const std::string& text) { return load_config(folder.write("r.toml", text)); }
  std::string refusal(const std::string& text) {
    return refusal_of([&] { load(text); });
  }

  ScratchFolder folder;
};

TEST_F(RouterConfigTest, AnIdAnAddressAndAKeyAreEnoughAndTheDefaultsAreSafe) {
  const RouterConfig config = load(kIdentity + key_section());
  EXPECT_EQ(config.router.name, "r7");
  EXPECT_EQ(config.router.mode, Mode::kMultipath);
  EXPECT_EQ(config.router.keys.at(0).secret[1], 0x23);
  EXPECT_EQ(config.state_dir, folder.path() / "r.state");
  EXPECT_EQ(config.control_socket, folder.path() / "r.sock");
  EXPECT_EQ(config.metrics, Endpoint::parse("127.0.0.1:7000"));
  EXPECT_EQ(config.access, AccessConfig{});
  EXPECT_EQ(config.lab, LabConfig{});
}

TEST_F(RouterConfigTest, EverySettingSurvivesSavingAndLoading) {
  const IpPrefix prefix = *IpPrefix::parse("2001:db8::/32");
  RouterConfig config;
  config.router = {RouterId{65535}, R"(Zürich "1" \ 'x')", Mode::kLegacy, true};
  config.router.ports = {{PortNumber{255},
                          *Endpoint::parse("[::2]:9"),
                          PortNumber{3},
                          kMaxLinkCost,
                          9000,
                          true,
                          {IpAddress::parse("::1")},
                          0.375}};
  config.router.prefixes = {*IpPrefix::parse("0.0.0.0/0"), prefix};
  config.router.keys = {random_key(KeyId{2}), random_key(KeyId{0})};
  config.router.timers = {2500us, 50ms, 1s, 0ms};
  config.paths = {3, 2.0};
  config.listen = *Endpoint::parse("[::1]:65533");
  config.state_dir = "/var/a b";
  config.control_socket = "/run/ü.sock";
  config.access = {
      Endpoint::parse("192.0.2.1:1"), Endpoint::parse("192.0.2.2:2"), "tun0", true, true, {prefix}};
  config.edge = {{prefix}, {prefix.address}};
  config.capture = {{"eth1"}, {prefix.address}, true, {prefix}};
  config.workers = kMaxWorkers;
  config.udp_gro = false;
  config.udp_gso = false;
  config.batching = Batching::kAlwaysWait;
  config.interfaces = {{PortNumber{255}, "eth0.7"}};
  config.lab = {"/c", "/t", AdvertTracing::kStored, false, -3600s};
  const fs::path file = folder.path() / "saved.toml";
  save_config(config, file);
  EXPECT_EQ(load_config(file), config);
  EXPECT_EQ(fs::status(file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  config.access = {};
  config.capture = {};
  config.advertise_table = UINT32_MAX;
  save_config(config, file);
  EXPECT_EQ(load_config(file), config);
}

TEST_F(RouterConfigTest, AGeneratedCaptureDoesNotOutliveItsDevice) {
  const std::string router = kIdentity + std::string("key_file = \"keys.toml\"\n[capture]\n");
  save_keys(std::vector{random_key(KeyId{9})}, folder.path() / "keys.toml");
  EXPECT_FALSE(load(router + "device_addresses = true\n").capture.is_on());
  EXPECT_THAT(refusal(router + "circuits = [\"eth1\"]\n"), HasSubstr("needs an access.tun"));
}

TEST_F(RouterConfigTest, AKeyFileIsFoundBesideTheConfiguration) {
  const std::vector<SharedKey> keys = {random_key(KeyId{9})};
  save_keys(keys, folder.path() / "keys.toml");
  EXPECT_EQ(load(kIdentity + std::string("key_file = \"keys.toml\"\n")).router.keys, keys);
  EXPECT_THAT(refusal(kIdentity + std::string("key_file = \"gone.toml\"\n")),
              HasSubstr("gone.toml: cannot open"));
}

TEST_F(RouterConfigTest, AByteOrderMarkAndCrlfChangeNothing) {
  const std::string text = kIdentity + std::string(kPort) + key_section();
  EXPECT_EQ(load("\xEF\xBB\xBF" + std::regex_replace(text, std::regex("\n"), "\r\n")), load(text));
}

TEST_F(RouterConfigTest, ThereIsNoUnauthenticatedMode) {
  EXPECT_THAT(refusal(kIdentity), HasSubstr("no key"));
  EXPECT_THAT(refusal(kIdentity + std::string("key = []\n")), HasSubstr("no key"));
  EXPECT_THAT(refusal(kIdentity + key_section("abcd")),
              HasSubstr("r.toml:5: key.secret: must be 64 hex digits"));
  EXPECT_THAT(refusal(kIdentity + key_section(std::string(64, '0'))), HasSubstr("placeholder"));
}

TEST_F(RouterConfigTest, EachMistakeIsNamedWithItsLine) {
  const std::string port = kPort;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"nmae = \"a\"\n", ":3: unknown key \"nmae\"; did you mean \"name\"?"},
      {"name = \"a\\u001b[2J\"\n", ":3: name: must not contain control characters"},
      {"name = \"" + std::string(65, 'x') + "\"\n", ":3: name: is over 64 bytes"},
      {"mode = \"old\"\n", ":3: mode: unknown value"},
      {"workers = 0\n", ":3: workers: must be a whole number from 1"},
      {"prefixes = [\n\"10.0.0.0/8\",\n\"10.0.0.1/8\"]\n", ":5: prefixes: \"10.0.0.1/8\" is not a prefix"},
      {"key_file = \"k\"\n", ":3: key_file: cannot be used together"},
      {"access.icmp_sources = ['fe80::1']\n",
       ":3: access.icmp_sources: must be an address that routers forward"},
      {"access.icmp_sources = ['10.0.0.1', '10.0.0.2']\n", ":3: access.icmp_sources: there can be only one"},
      {"kernel.advertise_table = 0\n", ":3: kernel.advertise_table: must be a whole number from 1"},
      {"name = \n", ":3: "},
      {"[[port]]\nnumber = 1\n", ":3: port: \"neighbor\" is missing"},
      {port + port, ":8: port.number: is already used"},
      {port + "local_address = \"192.0.2.9\"\n", ":7: port.local_address: nothing sent to it would be heard"},
      {port + "local_address = \"2001:db8::9\"\n", ":7: port.local_address: must be of the same"},
      {port + "cost = 16777216\n", ":7: port.cost: must be"},
      {port + "mtu_bytes = 1279\n", ":7: port.mtu_bytes: must be"},
      {"[[port]]\nnumber = 1\nneighbor = \"[::1]:1\"\nneighbor_port = 1\n",
       ":5: port.neighbor: must be of the same"},
      {"[timers]\nbeat = 5\n", ":4: timers: unknown key \"beat\"; did you mean \"beat_ms\"?"},
      {"[timers]\nsuspect_ms = 900\n", ":3: timers: dead_ms: must be at least suspect_ms"},
      {"[access]\nlisten = \"0.0.0.0:9\"\n", ":4: access.listen: the access port has no authentication"},
      {"[lab]\ntrail_rule = false\n", ":4: lab.trail_rule: can be off only in a legacy router"},
      {key_section(), ":7: key.id: is already used"}};
  for (const auto& [lines, message] : cases) {
    EXPECT_THAT(refusal(kIdentity + lines + key_section()), HasSubstr("r.toml" + message));
  }
}

TEST_F(RouterConfigTest, AMisplacedSecretIsNotRepeatedInTheError) {
  for (const std::string secret :
       {kSecret, "1234567890123456789012345678901234567890123456789012345678901234"}) {
    for (const char* line : {"@ = 1", "@", "name = @", "mode = \"@\"", "metrics = \"@\"",
                             "prefixes = [\"@\"]", "key_file = \"@\"", "[@]"}) {
      const std::string message = refusal(kIdentity + std::regex_replace(line, std::regex("@"), secret));
      EXPECT_THAT(message, HasSubstr(folder.path().native())) << line;
      EXPECT_THAT(message, Not(HasSubstr(secret.substr(0, 14)))) << line;
    }
  }
}

TEST_F(RouterConfigTest, AFolderThatLooksLikeASecretIsStillNamed) {
  const fs::path inner = "0123456789abcdef0123";
  fs::create_directory(folder.path() / inner);
  const fs::path file = folder.write(inner / "r.toml", "id = 0");
  EXPECT_THAT(refusal_of([&] { load_config(file); }), HasSubstr(file.native() + ":1: id"));
}

}  // namespace
}  // namespace plantain
