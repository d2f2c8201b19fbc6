// What a plan can do without.
#pragma once

#include "tools/topology/topology.hpp"

namespace plantain {

struct Failure {
  std::string_view kind;  // "link", "router" or "risk_group".
  std::string name;       // As failure_named() takes it.
  std::vector<LinkIndex> links;
  std::optional<RouterIndex> router;
};

// A router, else a risk group, else a link: "a,b", "a,b,1" for their second, or "a:2" by its port.
// "group=NAME" is always a risk group. Throws InputError.
Failure failure_named(std::string_view name, const Topology& topology);
// Each link, router and risk group.
std::vector<Failure> single_failures(const Topology& topology);

}  // namespace plantain
