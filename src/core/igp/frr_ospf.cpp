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
constexpr std::uint32_t kInfinity = 0xff'ffff;
// The kinds of route, in OSPF's order of preference (RFC 2328, 11).
constexpr std::uint64_t kExternalType1 = std::uint64_t{1} << 32;
constexpr std::uint64_t kExternalType2 = std::uint64_t{2} << 32;
// Of one kind. The daemon does nothing else while it prints them.
constexpr std::uint64_t kMostFurtherLsas = 5000;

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

IpPrefix prefix_in(const json& lsa) {
  const std::uint8_t length = std::min<std::uint32_t>(number_in(lsa, "networkMask"), kHostLength);
  return {address_in(lsa, "linkStateId").masked(length), length};
}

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

// A LAN's prefix is in no router's LSA.
void give_lans_prefixes(const json& lsas, std::vector<IgpRouter>& routers) {
  std::map<std::string, IpPrefix> prefixes;
  for (const json& lsa : lsas) {
    if (!has_aged_out(lsa)) prefixes[to_string(address_in(lsa, "linkStateId"))] = prefix_in(lsa);
  }
  for (IgpRouter& router : routers) {
    for (const IgpLink& link : router.links) {
      if (const auto found = prefixes.find(link.to); link.is_lan && found != prefixes.end())
        router.further_prefixes.push_back({found->second, link.cost});
    }
  }
}

std::string name_of_area(const std::string& id) { return "area " + printable(id); }

IgpArea read_area(const std::string& name, const json& lsas) {
  IgpArea area{name_of_area(name)};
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

// Gives the routers of each area the prefixes outside it that they lead to.
class FurtherRoutes {
 public:
  explicit FurtherRoutes(std::vector<IgpArea>& areas) {
    for (IgpArea& area : areas) {
      for (IgpRouter& router : area.routers) routers_[area.name][router.id] = &router;
    }
  }

  void read(const AskFrr& ask) {
    std::map<std::string, std::uint64_t> counts;
    for_each_area(ask("show ip ospf json"), "/areas",
                  [&](const std::string& /*name*/, const json& area, const json& all) {
                    counts["external"] = all.value("lsaExternalCounter", 0U);
                    counts["nssa-external"] += area.value("lsaNssaNumber", 0U);
                    counts["summary"] += area.value("lsaSummaryNumber", 0U);
                    counts["asbr-summary"] += area.value("lsaAsbrNumber", 0U);
                  });
    const auto listing = [&](const std::string& kind) {
      return counts[kind] > 0 && counts[kind] <= kMostFurtherLsas
                 ? ask("show ip ospf database " + kind + " json")
                 : "";
    };
    for (const auto& [kind, where, take] :
         {std::tuple{"asbr-summary", "/asbrSummaryLinkStates/areas", &FurtherRoutes::take_boundary_router},
          std::tuple{"summary", "/summaryLinkStates/areas", &FurtherRoutes::take_summary},
          std::tuple{"nssa-external", "/nssaExternalLinkStates/areas", &FurtherRoutes::take_external}}) {
      for_each_area(listing(kind), where,
                    [this, taker = take](const std::string& name, const json& lsas, const json& /*all*/) {
                      for (const json& lsa : lsas) (this->*taker)(name_of_area(name), lsa);
                    });
    }
    for_each_area(listing("external"), "/asExternalLinkStates",
                  [this](const std::string& /*index*/, const json& lsa, const json& /*all*/) {
                    for (const auto& [area, routers] : routers_) take_external(area, lsa);
                  });
  }

 private:
  struct Way {
    IgpRouter* router = nullptr;
    std::uint64_t cost = 0;
  };

  static std::optional<std::uint64_t> metric_in(const json& lsa, const char* key) {
    const json& metric = lsa.at(key);
    if (has_aged_out(lsa) || !metric.is_number_unsigned() || metric >= kInfinity) return std::nullopt;
    return metric.get<std::uint64_t>();
  }

  IgpRouter* origin_of(const json& lsa, const std::string& area) {
    return routers_[area][to_string(address_in(lsa, "advertisingRouter"))];
  }

  void take_boundary_router(const std::string& area, const json& lsa) {
    const std::optional<std::uint64_t> metric = metric_in(lsa, "tos0Metric");
    if (IgpRouter* const router = origin_of(lsa, area); router != nullptr && metric)
      to_boundary_routers_[{area, address_in(lsa, "linkStateId")}].push_back({router, *metric});
  }

  void take_summary(const std::string& area, const json& lsa) {
    const std::optional<std::uint64_t> metric = metric_in(lsa, "tos0Metric");
    if (IgpRouter* const router = origin_of(lsa, area); router != nullptr && metric)
      router->further_prefixes.push_back({prefix_in(lsa), *metric});
  }

  void take_external(const std::string& area, const json& lsa) {
    const std::optional<std::uint64_t> metric = metric_in(lsa, "metric");
    if (!metric) return;
    const std::uint64_t cost =
        lsa.at("metricType") == "E1" ? kExternalType1 + *metric : kExternalType2 + (*metric << 32);
    IgpRouter* const origin = origin_of(lsa, area);
    for (const Way& way : origin != nullptr
                              ? std::vector{Way{origin}}
                              : to_boundary_routers_[{area, address_in(lsa, "advertisingRouter")}])
      way.router->further_prefixes.push_back({prefix_in(lsa), cost + way.cost});
  }

  std::map<std::string, std::map<std::string, IgpRouter*>> routers_;  // By area and id.
  std::map<std::pair<std::string, IpAddress>, std::vector<Way>>
      to_boundary_routers_;  // Those of other areas.
};

// The sum of checksums alone would miss an LSA that has aged out.
std::string version(const AskFrr& ask) {
  std::string text;
  for_each_area(ask("show ip ospf json"), "/areas",
                [&](const std::string& name, const json& area, const json& all) {
                  text += name + ' ' + all.value("lsaExternalChecksum", json()).dump() + ' ' +
                          area.value("lsaNssaChecksum", json()).dump();
                  for (const char* key : {"lsaRouterNumber", "lsaRouterChecksum", "spfExecutedCounter"})
                    text += ' ' + area.at(key).dump() + ' ';
                });
  return text;
}

std::vector<IgpArea> database(const AskFrr& ask) {
  std::map<std::string, json> lans;
  for_each_area(ask("show ip ospf database network json"), "/networkLinkStates/areas",
                [&](const std::string& name, const json& lsas, const json& /*all*/) { lans[name] = lsas; });
  std::vector<IgpArea> areas;
  for_each_area(ask("show ip ospf database router json"), "/routerLinkStates/areas",
                [&](const std::string& name, const json& lsas, const json& all) {
                  areas.push_back(read_area(name, lsas));
                  keep_reachable(areas.back().routers, read_lans(lans[name]),
                                 to_string(address_in(all, "routerId")));
                  give_lans_prefixes(lans[name], areas.back().routers);
                });
  FurtherRoutes(areas).read(ask);
  return areas;
}

}  // namespace

const FrrDialect kFrrOspf{"ospfd", version, database};

PrefixesByRouter ospf3_prefixes(const AskFrr& ask) {
  const std::map<std::string, std::uint64_t> kinds{
      {"INP", 0}, {"IAP", kExternalType1}, {"ASE", kExternalType2}, {"NSSA", kExternalType2}};
  PrefixesByRouter prefixes;
  const auto take = [&](const std::string& /*index*/, const json& scope, const json& /*all*/) {
    for (const json& lsa : scope.at("lsa")) {
      const auto kind = kinds.find(lsa.at("type"));
      if (kind == kinds.end() || (number_in(lsa, "age") & ~kDoNotAge) >= kMaxAge) continue;
      if (const std::optional<IpPrefix> prefix = IpPrefix::parse(lsa.value("payload", "")))
        prefixes[to_string(address_in(lsa, "advRouter"))].push_back({*prefix, kind->second});
    }
  };
  const std::string answer = ask("show ipv6 ospf6 database json");
  for (const char* scopes : {"/areaScopedLinkStateDb", "/asScopedLinkStateDb"})
    for_each_area(answer, scopes, take);
  return prefixes;
}

}  // namespace plantain
