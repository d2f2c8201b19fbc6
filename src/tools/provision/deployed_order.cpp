#include "tools/provision/deployed_order.hpp"

#include <algorithm>

#include "common/input/input_error.hpp"
#include "tools/provision/numbering.hpp"

namespace plantain {

std::optional<std::filesystem::path> find_numbering(const Topology& topology) {
  for (const char* folder : {"", kDefaultConfigsFolder}) {
    std::filesystem::path file = topology.file().parent_path() / folder / kNumberingFile;
    if (exists(file)) return file;
  }
  return std::nullopt;
}

Topology in_deployed_order(const Topology& topology, const std::filesystem::path& numbering) {
  const NumberedTopology numbered = Numbering::load(numbering).assign(topology);
  Topology ordered(topology.name());
  ordered.set_file(topology.file());
  std::vector<std::vector<LinkIndex>> waiting;  // By router, the lowest port last.
  for (RouterIndex router = 0; router < topology.routers().size(); ++router) {
    ordered.add_router(topology.routers()[router]);
    std::vector<LinkIndex>& links =
        waiting.emplace_back(topology.links_of(router).begin(), topology.links_of(router).end());
    std::ranges::sort(links, std::greater(), [&](LinkIndex link) {
      return (topology.links()[link].a == router ? numbered.links[link].a : numbered.links[link].b).port;
    });
  }
  const auto is_next_at = [&](RouterIndex router, LinkIndex link) {
    return !waiting[router].empty() && waiting[router].back() == link;
  };
  while (ordered.links().size() < topology.links().size()) {
    const std::size_t before = ordered.links().size();
    for (LinkIndex index = 0; index < topology.links().size(); ++index) {
      const TopologyLink& link = topology.links()[index];
      if (!is_next_at(link.a, index) || !is_next_at(link.b, index)) continue;
      for (const RouterIndex end : {link.a, link.b}) waiting[end].pop_back();
      ordered.add_link(link);
    }
    if (ordered.links().size() == before)
      throw InputError(
          numbering,
          "its port numbers were edited, and fit no order of links; plan a copy of the topology elsewhere");
  }
  return ordered;
}

}  // namespace plantain
