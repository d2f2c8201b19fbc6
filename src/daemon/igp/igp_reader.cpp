#include "daemon/igp/igp_reader.hpp"

#include <spdlog/spdlog.h>

#include "common/input/input_error.hpp"
#include "core/igp/link_addresses.hpp"

namespace plantain {
namespace {

// OSPF's version is a sum of checksums, which two changes can leave as it was.
constexpr Duration kLongestTrust = 60s;
// The withdrawal of an external route leaves it so for a minute.
constexpr Duration kLongestTrustInFurtherPrefixes = 5s;
// OSPFv3's database has no version. The factor spares a daemon that is slow to print it, or hangs.
constexpr Duration kOspf3Interval = 750ms;
constexpr Duration kLongestOspf3Interval = 5s;
constexpr int kOspf3RestFactor = 30;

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
  if (config_.protocol == IgpProtocol::kOspf && now >= read_ospf3_at_) read_ospf3(now);
  std::string version = dialect.version(std::bind_front(&FrrTerminal::ask, &*terminal));
  if (version != version_ || now >= read_anyway_at_) {
    read_database(*terminal);
    version_ = std::move(version);
    const bool may_miss_withdrawal =
        config_.protocol == IgpProtocol::kOspf && map_ && map_->has_further_prefixes();
    read_anyway_at_ = now + (may_miss_withdrawal ? kLongestTrustInFurtherPrefixes : kLongestTrust);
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

// Tunnels do not need it, and many hosts run none. The last answer stands, as the routes of a daemon that
// hangs do.
void IgpReader::read_ospf3(Instant now) {
  const Instant began = Instant::clock::now();
  try {
    FrrTerminal terminal(config_.frr_sockets / "ospf6d.vty");
    PrefixesByRouter found = ospf3_prefixes(std::bind_front(&FrrTerminal::ask, &terminal));
    if (found != ospf3_prefixes_) read_anyway_at_ = now;
    ospf3_prefixes_ = std::move(found);
  } catch (const std::runtime_error& error) {
    spdlog::debug("igp: {}", error.what());
  }
  const Instant ended = Instant::clock::now();
  read_ospf3_at_ =
      ended + std::clamp(kOspf3RestFactor * (ended - began), kOspf3Interval, kLongestOspf3Interval);
}

void IgpReader::read_database(FrrTerminal& terminal) {
  const std::vector<IgpArea> areas =
      dialect_of(config_).database(std::bind_front(&FrrTerminal::ask, &terminal));
  const IgpArea* const chosen = choose_area(areas, self_, config_.markers);
  other_areas_.clear();
  if (chosen == nullptr) return map_.reset();
  std::vector<IgpArea> used{*chosen};
  for (IgpRouter& router : used.front().routers) {
    if (const auto found = ospf3_prefixes_.find(router.id); found != ospf3_prefixes_.end())
      std::ranges::copy(found->second, std::back_inserter(router.further_prefixes));
  }
  for (const IgpArea& area : areas) {
    if (&area == chosen) continue;
    const bool is_used = area.is_preferred && !used.back().is_preferred;
    is_used ? used.push_back(area) : other_areas_.push_back(area.name);
  }
  if (map_ && used == areas_) return;
  areas_ = std::move(used);
  map_ = std::make_shared<const IgpMap>(areas_[0], config_.markers);
  preferred_ = areas_.size() > 1 ? std::make_unique<const IgpMap>(areas_[1], config_.markers) : nullptr;
}

}  // namespace plantain
