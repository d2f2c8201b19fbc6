#include <gmock/gmock.h>

#include "common/input/input_error.hpp"
#include "daemon/config/reload.hpp"

namespace plantain {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kIgp = "igp = { protocol = 'isis', markers = '10.255.0.0/24' }\n";

RouterConfig config_with(const std::string& lines,
                         const char* identity = "id = 7\nlisten = '0.0.0.0:7000'\n") {
  return parse_config_alone(identity + lines + "\nkey_file = 'keys'\naccess.tun = 'pl0'\n", "/etc/a.toml");
}

TEST(IgpConfig, AdmitsAnySourceAsTheIgpWouldUnlessToldOtherwise) {
  EXPECT_EQ(config_with(kIgp).edge.source_check, SourceCheck::kOff);
  EXPECT_EQ(config_with(kIgp + std::string("access.source_check = 'feasible'")).edge.source_check,
            SourceCheck::kFeasible);
}

TEST(IgpConfig, CarriesJumboPacketsAsTheIgpMayUnlessToldOtherwise) {
  EXPECT_EQ(config_with(kIgp).router.largest_packet, kLargestJumbo);
  EXPECT_EQ(config_with(kIgp + std::string("access.mtu_bytes = 1500")).router.largest_packet, 1500);
}

TEST(IgpConfig, ReroutesFastUnlessToldOtherwise) {
  EXPECT_TRUE(config_with(kIgp).router.fast_reroute);
  EXPECT_FALSE(config_with(kIgp + std::string("fast_reroute = false")).router.fast_reroute);
}

TEST(IgpConfig, IsSavedWhole) {
  const std::filesystem::path file = testing::TempDir() + "igp" + std::to_string(::getpid()) + ".toml";
  const RouterConfig config = config_with(
      "igp = { protocol = 'ospf', markers = '10.255.0.0/16', frr_sockets = 'frr', encrypt = true, mtu_bytes "
      "= 9000 "
      "}\naccess.source_check = 'feasible'\naccess.mtu_bytes = 1500");
  save_config(config, file);
  EXPECT_EQ(parse_config_alone(read_text_file(file, kMebibyte), file), config);
  std::filesystem::remove(file);
}

TEST(IgpConfig, RefusesWhatCannotGoWithIt) {
  for (const char* line : {"mode = 'legacy'", "kernel.install_table = 9", "kernel.follow_table = 9",
                           "capture.destinations = ['10.0.0.0/8']",
                           "port = [{ number = 1, neighbor = '192.0.2.1:7000', neighbor_port = 1 }]"})
    EXPECT_THAT([&] { config_with(kIgp + std::string(line)); }, ThrowsMessage<InputError>(HasSubstr("[igp]")))
        << line;
  for (const char* identity : {"id = 256\nlisten = '0.0.0.0:7000'\n", "id = 1\nlisten = '192.0.2.1:7000'\n",
                               "id = 1\nlisten = '0.0.0.0:65533'\n"})
    EXPECT_THAT([&] { config_with(kIgp, identity); }, ThrowsMessage<InputError>(HasSubstr("[igp]")))
        << identity;
}

TEST(IgpConfig, ReloadsButNeitherComesNorGoes) {
  require_reloadable(config_with(kIgp),
                     config_with("igp = { protocol = 'ospf', markers = '10.254.0.0/16' }"));
  EXPECT_THROW(require_reloadable(config_with(kIgp), config_with("")), InputError);
}

}  // namespace
}  // namespace plantain
