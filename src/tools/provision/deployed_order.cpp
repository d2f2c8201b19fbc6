#include "tools/provision/deployed_order.hpp"

#include <algorithm>

#include "common/input/input_error.hpp"
#include "tools/provision/numbering.hpp"
#include "tools/topology/port_order.hpp"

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
  for (const TopologyRouter& router : topology.routers()) ordered.add_router(router);
  std::vector<TopologyLink> links = topology.links();
  for (LinkIndex link = 0; link < links.size(); ++link) {
    links[link].port_a = numbered.links[link].a.port;
    links[link].port_b = numbered.links[link].b.port;
  }
  const PortOrder order = order_by_port(links, topology.routers().size());
  if (!order.fits)
    throw InputError(
        numbering,
        "its port numbers were edited, and fit no order of links; plan a copy of the topology elsewhere");
  ordered.add_links_in_order(links, order.links);
  return ordered;
}

}  // namespace plantain
