// Every router id and port number that a network was ever given. A path ID names ports by number, so a
// number that came to mean another neighbour would send a packet along another path.
#pragma once

#include <bitset>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "tools/topology/topology.hpp"

namespace plantain {

struct NumberedTopology {
  std::vector<RouterId> ids;  // By router.
  std::vector<Link> links;    // By link.
};

class Numbering {
 public:
  static Numbering load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;

  // Routers and links seen before keep their numbers, and the rest get the lowest never given. Parallel
  // links are told apart by their order.
  NumberedTopology assign(const Topology& topology);

  const std::map<std::string, RouterId>& routers() const { return ids_; }
  bool has_given(Address port) const;

 private:
  using PortPair = std::pair<PortNumber, PortNumber>;

  bool record_router(const std::string& name, RouterId id);
  bool record_link(Link link);
  RouterId assign_router(const std::string& name);
  PortNumber unused_port(const std::string& router) const;

  std::map<std::string, RouterId> ids_;
  std::map<RouterId, std::bitset<kPortSlots>> given_ports_;                 // Has an entry for every id.
  std::map<std::pair<RouterId, RouterId>, std::vector<PortPair>> between_;  // The lower id first.
};

}  // namespace plantain
