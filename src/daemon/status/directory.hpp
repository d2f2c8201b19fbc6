// What each router in the link-state database says about itself, put together from its parts.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "core/forward/forwarding_table.hpp"
#include "core/wire/advert.hpp"
#include "core/wire/delay_report.hpp"
#include "core/wire/down_links.hpp"
#include "core/wire/load_report.hpp"
#include "core/wire/member_weights.hpp"
#include "core/wire/router_profile.hpp"
#include "daemon/history/names.hpp"
#include "daemon/status/snapshots.hpp"

namespace plantain {

class Directory {
 public:
  struct Entry {
    Sequence sequence{};    // The highest among the parts.
    AdvertContent content;  // It may have only the first of the prefixes.
    std::size_t prefix_count = 0;
    LoadReport prices;
    std::vector<LinkDelay> delays;
    MemberWeights weights;
    std::set<PortNumber> standby;
    std::vector<DownLink> down_links;
    std::optional<RouterProfile> profile;
    bool is_of_0_10 = false;  // That release has no profile, but features of its own.
    bool shares_bundles = false;
    bool reachable = false;
  };

  explicit Directory(const TopologySnapshot& snapshot);

  const std::map<RouterId, Entry>& entries() const { return entries_; }
  // By name or, failing that, by id. Throws InputError unless exactly one router fits. A router that
  // cannot be reached, such as one that was replaced, gives up its name to one that can.
  RouterId resolve(std::string_view text) const;
  // {"id", "name"}; the name is empty while it is unknown. Null for RouterId::kNone.
  nlohmann::json label(RouterId id) const;
  // Valid while this object is.
  Names names() const;
  // As a map needs them. A name that is missing or shared gets the id: "hull#7".
  std::map<RouterId, std::string> unique_names() const;

 private:
  PortDescriptions descriptions_;
  std::map<RouterId, Entry> entries_;
};

}  // namespace plantain
