#include "tools/plan/failure.hpp"

#include <fmt/core.h>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

constexpr std::string_view kGroupLead = "group=";

std::string name_of(LinkIndex link, RouterIndex first, char joint, const Topology& topology) {
  const std::size_t nth = topology.ordinal_of(link);
  return fmt::format("{}{}{}{}", topology.routers()[first].name, joint,
                     topology.routers()[topology.links()[link].other(first)].name,
                     nth > 0 ? fmt::format(",{}", nth) : "");
}

// Names may hold any character, so a link's are written out and compared, and never taken apart.
bool is_named(const Failure& failure, std::string_view name, const Topology& topology) {
  if (failure.kind != "link")
    return name == failure.name || (!failure.router && name == fmt::format("{}{}", kGroupLead, failure.name));
  const LinkIndex link = failure.links.front();
  return std::ranges::any_of(
      std::array{topology.links()[link].a, topology.links()[link].b}, [&](RouterIndex end) {
        const std::string usual = name_of(link, end, ',', topology);
        return name == usual || name == usual + ",0" || name == name_of(link, end, '-', topology) ||
               name ==
                   fmt::format("{}:{}", topology.routers()[end].name, raw(topology.running_port(link, end)));
      });
}

}  // namespace

std::vector<Failure> single_failures(const Topology& topology) {
  std::vector<Failure> failures;
  for (RouterIndex router = 0; router < topology.routers().size(); ++router) {
    const std::span<const LinkIndex> links = topology.links_of(router);
    failures.push_back({"router", topology.routers()[router].name, {links.begin(), links.end()}, router});
  }
  for (const auto& [name, links] : topology.risk_groups())
    failures.push_back(
        {"risk_group", fmt::format("{}{}", topology.find_router(name) ? kGroupLead : "", name), links});
  for (LinkIndex link = 0; link < topology.links().size(); ++link)
    failures.push_back({"link", name_of(link, topology.links()[link].a, ',', topology), {link}});
  return failures;
}

Failure failure_named(std::string_view name, const Topology& topology) {
  const std::vector<Failure> all = single_failures(topology);
  std::vector<std::string_view> names;
  for (const Failure& failure : all) {
    if (is_named(failure, name, topology)) return failure;
    names.push_back(failure.name);
  }
  throw InputError(unknown_name("router, risk group or link", name, names));
}

}  // namespace plantain
