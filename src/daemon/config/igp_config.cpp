#include "daemon/config/igp_config.hpp"

#include <fmt/format.h>

#include "core/igp/introduction.hpp"
#include "core/igp/link_addresses.hpp"
#include "daemon/config/router_config.hpp"
#include "daemon/config/value_readers.hpp"
#include "daemon/config/words.hpp"

namespace plantain {

IgpConfig read_igp(const TomlValue& value) {
  const TomlTable table = value.table({"protocol", "markers", "frr_sockets", "mtu_bytes", "encrypt"});
  IgpConfig igp;
  igp.protocol =
      static_cast<IgpProtocol>(table.required("protocol").position_in({kIgpWords.begin(), kIgpWords.end()}));
  const std::optional<IpPrefix> markers = IpPrefix::parse(table.required("markers").string());
  if (!markers || markers->address.family != IpFamily::kV4 || !is_routable(markers->address))
    fail(table, "markers", "must be an IPv4 prefix that nothing else uses, such as 10.255.0.0/16");
  igp.markers = *markers;
  if (const auto folder = table.optional("frr_sockets")) igp.frr_sockets = read_text(*folder);
  igp.mtu = table.integer_or("mtu_bytes", igp.mtu, kMinMtu, UINT16_MAX);
  igp.encrypt = table.boolean_or("encrypt", igp.encrypt);
  return igp;
}

bool has_marker(RouterId router, const IgpConfig& igp) {
  return marked_by(marker_of(router, igp.markers), igp.markers) == router;
}

void fit_to_igp(const TomlTable& top, const IgpConfig& igp, RouterConfig& config) {
  if (!config.router.ports.empty())
    fail(top, "port", "cannot be used together with [igp], which makes the ports");
  if (config.router.mode == Mode::kLegacy)
    fail(top, "mode", "must be multipath with [igp]; leave a legacy router to its IGP");
  if (config.listen.address != IpAddress{})
    fail(top, "listen", "must be on 0.0.0.0 with [igp], since tunnels end at every interface");
  if (config.listen.port > UINT16_MAX - kIntroductionPortOffset)
    fail(top, "listen", "leaves no room for the four UDP ports that [igp] needs");
  if (!has_marker(config.router.id, igp))
    fail(top, "id", fmt::format("is too large for the markers of [igp], {}", to_string(igp.markers)));
  if (config.kernel != KernelSettings{})
    fail(top, "kernel", "install_table cannot be used together with [igp]; BGP goes on using the IGP");
  if (!config.capture.destinations.empty())
    fail(top, "capture",
         "destinations cannot be used together with [igp], which captures what other routers own");
  if (config.access.tun.empty() && (!config.router.prefixes.sorted().empty() || config.advertise_table))
    fail(top, "igp", "with [igp], a router that has prefixes needs an access.tun to deliver to them");
  config.router.fast_reroute = top.boolean_or("fast_reroute", true);
  const auto access = top.optional("access");
  if (!access || !access->member("source_check")) config.edge.source_check = SourceCheck::kOff;
  if (!access || !access->member("mtu_bytes")) config.router.largest_packet = kLargestJumbo;
}

std::vector<std::pair<const char*, std::string>> igp_as_toml(const IgpConfig& igp) {
  return {{"protocol", toml_string(kIgpWords[raw(igp.protocol)])},
          {"markers", toml_string(to_string(igp.markers))},
          {"frr_sockets", toml_string(igp.frr_sockets.native())},
          {"mtu_bytes", fmt::to_string(igp.mtu)},
          {"encrypt", fmt::to_string(igp.encrypt)}};
}

}  // namespace plantain
