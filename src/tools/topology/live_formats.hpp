// A running network, as its routers tell of it with `show links --json` and `show demands --json`. Members
// that are not known here get only a notice, since a later release may add some. All throw InputError.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "tools/topology/formats.hpp"

namespace plantain {

bool is_live_map(const nlohmann::json& document);
// Failed links are left out.
Topology read_live_map(const nlohmann::json& document, Notices& notices);

struct MeasuredDemands {
  // Adds one router's answer, or several, one after another or as a list.
  void read(std::string_view text, const Topology& topology, Notices& notices);

  std::vector<Demand> demands;
  std::set<RouterIndex> sources;
};

}  // namespace plantain
