// Which of the links that the routers' files already have is which link of the topology. Between two routers
// there may be several, and their order changes when one is taken out.
#pragma once

#include "tools/provision/inventory.hpp"
#include "tools/provision/numbering.hpp"
#include "tools/provision/present_files.hpp"

namespace plantain {

// A link is known by the addresses and interfaces that the inventory gives it. If links came or went it is
// next known by its costs and capacity, and last by its order. `ids` is by router, and `remembered` has
// removed ports too. Throws InputError if nothing tells which link was removed.
std::map<LinkIndex, Link> recognise_links(const Topology& topology, const Inventory& inventory,
                                          const std::vector<RouterId>& ids, const Numbering& numbering,
                                          const PresentFiles& files, const PresentFiles& remembered);

}  // namespace plantain
