#include <algorithm>
#include <bit>
#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "common/input/json.hpp"
#include "core/igp/frr_output.hpp"
#include "core/igp/largest_costs.hpp"
#include "core/igp/link_addresses.hpp"
#include "core/igp/reachable.hpp"

namespace plantain {
namespace {

using nlohmann::json;

constexpr std::uint32_t kMaxAge = 3600;
constexpr std::uint32_t kDoNotAge = 0x8000;
constexpr std::string_view kBackbone = "area 0.0.0.0";

std::uint32_t number_in(const json& object, const char* key) {
  const json& value = object.at(key);
  if (!value.is_number_unsigned() || value > UINT16_MAX)
    throw InputError(std::string(key) + " is out of range");
  return value;
}

IpAddress address_in(const json& object, const char* key) {
  const auto& text = object.at(key).get_ref<const std::string&>();
  const std::optional<IpAddress> address = IpAddress::parse(text);
  if (!address || address->family != IpFamily::kV4) throw InputError(in_quotes(text) + " is no IPv4 address");
  return *address;
}

void read_link(const json& link, IgpRouter& router) {
  const std::uint32_t cost = number_in(link, "tos0Metric");
  if (link.contains("networkMask")) {
    const std::uint8_t length = std::countl_one(ipv4_number(address_in(link, "networkMask")));
    router.prefixes.push_back({{address_in(link, "networkAddress").masked(length), length}, cost});
    return;
  }
  const bool is_lan = link.contains("designatedRouterAddress");
  router.links.push_back(
      {.to = to_string(address_in(link, is_lan ? "designatedRouterAddress" : "neighborRouterId")),
       .cost = cost,
       .is_lan = is_lan,
       .is_costed_out = cost == kLargestOspfCost});
  // An unnumbered link has its interface's index there (RFC 2328, 12.4.1.1).
  if (const IpAddress own = address_in(link, "routerInterfaceAddress"); own.bytes[0] != 0) {
    router.links.back().address = {own, kHostLength};
  } else {
    router.links.back().interface = ipv4_number(own);
  }
}

bool has_aged_out(const json& lsa) { return (number_in(lsa, "lsaAge") & ~kDoNotAge) >= kMaxAge; }

LanMembers read_lans(const json& lsas) {
  LanMembers lans;
  for (const json& lsa : lsas) {
    if (has_aged_out(lsa)) continue;
    const char* const misspelt = "attchedRouters";  // By FRR 8.
    for (const auto& member : lsa.at(lsa.contains(misspelt) ? misspelt : "attachedRouters").items())
      lans[to_string(address_in(lsa, "linkStateId"))].insert(member.key());
  }
  return lans;
}

IgpArea read_area(const std::string& name, const json& lsas) {
  IgpArea area{"area " + printable(name)};
  if (area.name != kBackbone) area.kind = AreaKind::kOuter;
  for (const json& lsa : lsas) {
    if (has_aged_out(lsa) || !lsa.contains("routerLinks")) continue;
    area.routers.push_back({to_string(address_in(lsa, "advertisingRouter"))});
    for (const json& link : lsa.at("routerLinks")) read_link(link, area.routers.back());
  }
  return area;
}

template <typename Read>
void for_each_area(const std::string& answer, const char* where, const Read& read) try {
  // Before OSPF is configured, the daemon answers with nothing, or with an empty object.
  if (answer.find_first_not_of(" \r\n") == std::string::npos) return;
  const json document = parse_json(answer);
  const json::json_pointer areas(where);
  if (!document.contains(areas)) return;
  for (const auto& area : document.at(areas).items()) read(area.key(), area.value(), document);
} catch (const json::exception& error) {
  throw InputError(printable(error.what()));
}

// The sum of checksums alone would miss an LSA that has aged out.
std::string ospf_version(const AskFrr& ask) {
  std::string text;
  for_each_area(ask("show ip ospf json"), "/areas",
                [&](const std::string& name, const json& area, const json& /*all*/) {
                  text += name + ' ';
                  for (const char* key : {"lsaRouterNumber", "lsaRouterChecksum", "spfExecutedCounter"})
                    text += ' ' + area.at(key).dump() + ' ';
                  if ("area " + name != kBackbone) text += area.value("lsaSummaryChecksum", json()).dump();
                });
  return text;
}

// FRR gives a loopback's addresses no cost, and no route by a link is free.
void read_summaries(const json& lsas, IgpArea& area) {
  for (const json& lsa : lsas) {
    const auto router =
        std::ranges::find(area.routers, to_string(address_in(lsa, "advertisingRouter")), &IgpRouter::id);
    if (router == area.routers.end() || has_aged_out(lsa)) continue;
    router->is_border = true;
    if (lsa.at("tos0Metric") == 0 && lsa.at("networkMask") == kHostLength)
      router->own_elsewhere.push_back({{address_in(lsa, "linkStateId"), kHostLength}});
  }
}

std::vector<IgpArea> ospf_database(const AskFrr& ask) {
  std::map<std::string, json> lans;
  for_each_area(ask("show ip ospf database network json"), "/networkLinkStates/areas",
                [&](const std::string& name, const json& lsas, const json& /*all*/) { lans[name] = lsas; });
  std::vector<IgpArea> areas;
  for_each_area(ask("show ip ospf database router json"), "/routerLinkStates/areas",
                [&](const std::string& name, const json& lsas, const json& all) {
                  areas.push_back(read_area(name, lsas));
                  keep_reachable(areas.back().routers, read_lans(lans[name]),
                                 to_string(address_in(all, "routerId")));
                });
  const auto is_outer = [](const IgpArea& area) { return area.kind == AreaKind::kOuter; };
  if (std::ranges::none_of(areas, is_outer)) return areas;
  for_each_area(ask("show ip ospf database summary json"), "/summaryLinkStates/areas",
                [&](const std::string& name, const json& lsas, const json& /*all*/) {
                  const auto area = std::ranges::find(areas, "area " + name, &IgpArea::name);
                  if (area != areas.end() && is_outer(*area)) read_summaries(lsas, *area);
                });
  return areas;
}

std::vector<IgpAdjacency> ospf_adjacencies(const AskFrr& ask) {
  std::vector<IgpAdjacency> all;
  const auto read = [&](const std::string& id, const json& adjacencies, const json& /*all*/) {
    for (const json& each : adjacencies) {
      const std::string area = each.at("areaId");  // Such as "0.0.0.1 [Stub]".
      if (each.at("nbrState").get<std::string>().starts_with("Full"))
        all.push_back({.neighbor = id,
                       .interface = each.at("ifaceName"),
                       .address = address_in(each, "ifaceAddress"),
                       .area = "area " + area.substr(0, area.find(' '))});
    }
  };
  for_each_area(ask("show ip ospf neighbor detail json"), "/neighbors", read);
  return all;
}

}  // namespace

const FrrDialect kFrrOspf{"ospfd", ospf_version, ospf_database, ospf_adjacencies};

}  // namespace plantain
