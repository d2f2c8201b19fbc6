#include "daemon/igp/igp_reader.hpp"

#include <fmt/core.h>

#include "common/input/input_error.hpp"
#include "core/igp/area_borders.hpp"
#include "core/igp/link_addresses.hpp"

namespace plantain {
namespace {

// OSPF's version is a sum of checksums, which two changes can leave as it was.
constexpr Duration kLongestTrust = 60s;

const FrrDialect& dialect_of(const IgpConfig& config) {
  return config.protocol == IgpProtocol::kOspf ? kFrrOspf : kFrrIsis;
}

}  // namespace

std::shared_ptr<const IgpMap> IgpReader::read(Instant now) try {
  const FrrDialect& dialect = dialect_of(config_);
  std::optional<FrrTerminal> terminal = std::exchange(terminal_, std::nullopt);  // A failure closes it.
  if (!terminal) {
    terminal.emplace(config_.frr_sockets / fmt::format("{}.vty", dialect.daemon));
    read_anyway_at_ = now;
  }
  std::string version = dialect.version(std::bind_front(&FrrTerminal::ask, &*terminal));
  if (version != version_ || now >= read_anyway_at_) {
    read_database(*terminal);
    if (map_) read_adjacencies(*terminal);
    version_ = std::move(version);
    read_anyway_at_ = now + kLongestTrust;
  }
  terminal_ = std::move(terminal);
  if (map_) return map_;
  throw std::runtime_error(
      fmt::format("the IGP's database lacks this router's marker, {}; give a loopback that address, and have "
                  "the IGP advertise it",
                  to_string(marker_of(self_, config_.markers))));
} catch (const InputError& error) {
  throw std::runtime_error(fmt::format("cannot understand FRR's database: {}", error.what()));
}

std::vector<const IgpMap*> IgpReader::maps() const {
  if (!map_) return {};
  std::vector<const IgpMap*> all{map_.get()};
  for (const IgpMap& map : further_) all.push_back(&map);
  return all;
}

void IgpReader::read_database(FrrTerminal& terminal) {
  std::vector<IgpArea> areas = dialect_of(config_).database(std::bind_front(&FrrTerminal::ask, &terminal));
  std::vector<std::string> unjoined;
  for (IgpArea& area : areas) {
    for (const std::string& border : mark_borders(area, self_, config_.markers))
      unjoined.push_back(fmt::format(
          "traffic to and from {} is left to the IGP until its border {} is upgraded, with its marker {}",
          area.name, border,
          area.kind == AreaKind::kOuter ? "on `lo` in the backbone, and hidden by no range or no-summary"
                                        : "in both levels"));
  }
  if (std::exchange(unjoined_, unjoined) == unjoined && map_ && areas == *areas_) return;
  areas_ = std::make_shared<const std::vector<IgpArea>>(std::move(areas));
  const IgpArea* const chosen = choose_area(*areas_, self_, config_.markers);
  map_ = chosen != nullptr ? std::make_shared<const IgpMap>(*chosen, config_.markers) : nullptr;
  further_.clear();
  for (const IgpArea& area : *areas_) {
    if (&area != chosen && choose_area({&area, 1}, self_, config_.markers) != nullptr)
      further_.emplace_back(area, config_.markers);
  }
}

void IgpReader::read_adjacencies(FrrTerminal& terminal) {
  std::optional<std::vector<IgpAdjacency>> adjacencies;
  AliasedLinks aliased;
  for (const IgpMap* const map : maps()) {
    const auto has_alias = [](const IgpMap::Arc& arc) { return arc.alias.has_value(); };
    if (std::ranges::none_of(map->arcs(), has_alias)) continue;
    if (!adjacencies)
      adjacencies = dialect_of(config_).adjacencies(std::bind_front(&FrrTerminal::ask, &terminal));
    aliased.merge(deal_adjacencies(*map, self_, *adjacencies, aliased_));
  }
  if (std::exchange(aliased_, aliased) != aliased) map_ = std::make_shared<const IgpMap>(*map_);
}

}  // namespace plantain
