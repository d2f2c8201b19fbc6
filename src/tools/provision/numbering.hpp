// Every router id and port number that a network was ever given. A path ID names ports by number, so a
// number that came to mean another neighbour would send a packet along another path.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/topology/topology.hpp"

namespace plantain {

inline constexpr const char* kNumberingFile = "network.numbering";
inline constexpr const char* kDefaultConfigsFolder = "configs";

struct NumberedTopology {
  std::vector<RouterId> ids;  // By router.
  std::vector<Link> links;    // By link.
};

class Numbering {
 public:
  static Numbering load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;

  // Routers seen before keep their ids, and the rest get the next. By router.
  std::vector<RouterId> assign_ids(const Topology& topology);
  // A link that is not `recognised` gets the first numbers that once joined its routers and are spare, or
  // else the lowest never given.
  NumberedTopology assign(const Topology& topology, const std::map<LinkIndex, Link>& recognised = {});

  const std::map<std::string, RouterId>& routers() const { return ids_; }
  // In the order that the topology last had them, then those that are gone. Each from `a` to `b`.
  std::vector<Link> links_between(RouterId a, RouterId b) const;
  std::optional<Address> far_end(Address port) const;

 private:
  using PortPair = std::pair<PortNumber, PortNumber>;
  using RouterIds = std::pair<RouterId, RouterId>;  // The lower first.

  bool has_given(Address port) const { return far_ends_.contains(port); }
  bool record_router(const std::string& name, RouterId id);
  bool record_link(Link link);
  void list_first(Link link);
  RouterId assign_router(const std::string& name);
  PortNumber unused_port(const std::string& router) const;

  std::map<std::string, RouterId> ids_;
  std::set<RouterId> given_ids_;
  std::map<Address, Address> far_ends_;
  std::map<RouterIds, std::vector<PortPair>> between_;
};

}  // namespace plantain
