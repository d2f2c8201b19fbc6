// An area as its routers' own route computations see it, and which of them are upgraded (rule I1). Immutable,
// so any thread may read one.
#pragma once

#include <map>
#include <set>
#include <span>

#include "core/igp/igp_database.hpp"
#include "core/routing/graph.hpp"

namespace plantain {

class IgpMap {
 public:
  using Node = std::uint32_t;
  using ArcIndex = std::uint32_t;

  struct Router {
    std::string id;
    std::string name;     // A valid label, and the same for every reader of the database.
    RouterId upgraded{};  // None: it is a stock router.
    bool is_overloaded = false;
    bool is_border = false;
    std::vector<ArcIndex> out;
    std::vector<ArcIndex> in;
    // Only a router itself can tell its unnumbered links to one neighbour apart, so each arc has the least of
    // their costs. This is what each link costs beyond that, by its interface's index. One that is costed out
    // is missing.
    std::map<std::uint32_t, std::uint32_t> surcharges;
  };

  // One direction of a link that both ends list, or a way across a LAN.
  struct Arc {
    Node from = 0;
    Node to = 0;
    std::uint32_t cost = 1;
    ArcIndex reverse = 0;
    std::optional<IpPrefix> address;  // As in IgpLink. None on a LAN.
    bool is_costed_out = false;
    bool is_unnumbered = false;
    std::string link;  // Its risk group. Parallel links between stock routers are one, as nobody can choose.
    std::optional<IpPrefix> alias;  // Of an upgraded router's link that has no address of its own.

    // As the end of a tunnel.
    std::optional<IpPrefix> end() const { return alias ? alias : address; }
  };

  struct Advertiser {
    Node node = 0;
    Cost cost = 0;
  };

  IgpMap(const IgpArea& area, const IpPrefix& markers);
  // In which those upgraded routers are stock ones. Routers and links keep their names.
  IgpMap with_stock(const std::set<RouterId>& routers) const;

  const std::string& area() const { return area_; }
  AreaKind kind() const { return kind_; }
  const std::vector<Router>& routers() const { return routers_; }
  const std::vector<Arc>& arcs() const { return arcs_; }
  const std::map<RouterId, Node>& upgraded() const { return upgraded_; }
  bool is_upgraded(Node node) const { return routers_[node].upgraded != RouterId::kNone; }
  // The arcs from upgraded routers by which tunnels can leave.
  const std::vector<ArcIndex>& interfaces() const { return interfaces_; }
  // Of the longest prefix that holds all of `subnet`.
  std::span<const Advertiser> advertisers(const IpPrefix& subnet) const;
  // What the database has and Plantain cannot use, as sentences for the operator.
  const std::vector<std::string>& unusable() const { return unusable_; }

 private:
  using Nodes = std::map<std::string_view, Node>;  // By id.

  void name_routers(std::span<const IgpRouter* const> stated);
  void find_upgraded(const IpPrefix& markers);
  void add_links(std::span<const IgpRouter* const> stated, const Nodes& nodes);
  void add_lans(std::span<const IgpRouter* const> stated);
  ArcIndex add_arc(Node from, Node to, const IgpLink& link);
  void find_interfaces();

  std::string area_;
  AreaKind kind_;
  std::vector<Router> routers_;  // In order of id.
  std::vector<Arc> arcs_;
  std::map<RouterId, Node> upgraded_;
  std::vector<ArcIndex> interfaces_;
  std::map<IpPrefix, std::vector<Advertiser>> prefixes_;
  std::vector<std::string> unusable_;
};

// Of those in which `self` advertises its marker, the first with the most markers. Null if there is none.
const IgpArea* choose_area(std::span<const IgpArea> areas, RouterId self, const IpPrefix& markers);

}  // namespace plantain
