#include "tools/provision/parallel_links.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

// The links between two routers, and the numbers that they may have.
class Bundle {
 public:
  Bundle(const Topology& topology, const Inventory& inventory, const PresentFiles& files,
         std::array<RouterIndex, 2> routers, std::vector<Link> recorded)
      : topology_(topology),
        inventory_(inventory),
        files_(files),
        routers_(routers),
        links_(topology.links_between(routers[0], routers[1])),
        spare_(std::move(recorded)) {}

  // `remembered` are the files with their removed ports too.
  std::map<LinkIndex, Link> recognise(const PresentFiles& remembered) {
    pair_where_one_fits_best();
    Bundle removed(topology_, inventory_, remembered, routers_, {});
    std::ranges::copy_if(spare_, std::back_inserter(removed.spare_), [&](const Link& each) {
      return ends_in_files(each) == 0 && removed.ends_in_files(each) > 0;
    });
    removed.links_ = links_;
    removed.pair_where_one_fits_best();
    for (const auto& [link, ports] : removed.recognised_) pair(link, ports);
    // A run that was cut short leaves a link in one file only, and a retired router's file does too.
    std::vector<Link> halves;
    std::ranges::copy_if(spare_, std::back_inserter(halves),
                         [&](const Link& each) { return ends_in_files(each) > 0 && !is_whole(each); });
    std::erase_if(spare_, [&](const Link& each) { return !is_whole(each); });
    if (links_.size() != spare_.size()) pair_by_costs();
    if (!links_.empty() && links_.size() < spare_.size()) require_spares_alike();
    spare_.insert(spare_.end(), halves.begin(), halves.end());
    while (!links_.empty() && !spare_.empty()) pair(links_.front(), spare_.front());
    removed.links_ = links_;
    removed.pair_returning();
    recognised_.merge(removed.recognised_);
    return recognised_;
  }

 private:
  static Address end_of(const Link& link, unsigned side) { return side == 0 ? link.a : link.b; }

  std::size_t ends_in_files(const Link& link) const {
    return std::ranges::count_if(std::array{link.a, link.b},
                                 [&](Address end) { return find_port(files_, end) != nullptr; });
  }

  bool is_whole(const Link& link) const {
    const std::size_t ends = ends_in_files(link);
    return ends > 0 && ends == files_.count(link.a.router) + files_.count(link.b.router);
  }

  std::string interface_at(Address end) const {
    const std::map<PortNumber, std::string>& interfaces = files_.at(end.router)->interfaces;
    return interfaces.contains(end.port) ? interfaces.at(end.port) : "";
  }

  // How many of the link's addresses and interfaces those ports have.
  int likeness(LinkIndex link, const Link& ports) const {
    int same = 0;
    for (const unsigned side : {0U, 1U}) {
      const auto given = inventory_.link_ends.find({link, routers_[side]});
      const PortSettings* port = find_port(files_, end_of(ports, side));
      if (given == inventory_.link_ends.end() || port == nullptr) continue;
      same += given->second.address && given->second.address == port->outlet.address ? 1 : 0;
      same += given->second.interface == interface_at(end_of(ports, side)) ? 1 : 0;
    }
    return same;
  }

  bool has_costs_of(LinkIndex index, const Link& ports) const {
    const TopologyLink& link = topology_.links()[index];
    return std::ranges::all_of(std::array{0U, 1U}, [&](unsigned side) {
      const PortSettings* port = find_port(files_, end_of(ports, side));
      return port == nullptr || (port->cost == link.cost_from(routers_[side]) &&
                                 port->capacity_mbps == link.capacity_mbps.value_or(port->capacity_mbps));
    });
  }

  void pair(LinkIndex link, Link ports) {
    recognised_.emplace(link, ports);
    std::erase(links_, link);
    std::erase_if(spare_, [&](const Link& each) { return each.a == ports.a; });
  }

  void pair_where_one_fits_best() {
    for (const LinkIndex link : std::vector(links_)) {
      const auto best =
          std::ranges::max_element(spare_, {}, [&](const Link& each) { return likeness(link, each); });
      const int most = best == spare_.end() ? 0 : likeness(link, *best);
      if (most > 0 &&
          std::ranges::count_if(spare_, [&](const Link& each) { return likeness(link, each) == most; }) ==
              1 &&
          std::ranges::count_if(links_, [&](LinkIndex each) { return likeness(each, *best) >= most; }) == 1)
        pair(link, *best);
    }
  }

  // Only where as many links have some costs as had them before.
  void pair_by_costs() {
    for (const LinkIndex link : std::vector(links_)) {
      const auto fits = [&](const Link& each) { return has_costs_of(link, each); };
      const auto first = std::ranges::find_if(spare_, fits);
      if (first != spare_.end() &&
          std::ranges::count_if(spare_, fits) ==
              std::ranges::count_if(links_, [&](LinkIndex each) { return has_costs_of(each, *first); }))
        pair(link, *first);
    }
  }

  bool are_alike(Address one, Address other) const {
    const PortSettings* first = find_port(files_, one);
    const PortSettings* second = find_port(files_, other);
    if (first == nullptr || second == nullptr) return first == second;
    PortSettings renumbered = *first;
    renumbered.number = second->number;
    renumbered.neighbor_port = second->neighbor_port;
    return renumbered == *second && interface_at(one) == interface_at(other);
  }

  void require_spares_alike() const {
    if (std::ranges::all_of(spare_, [&](const Link& each) {
          return are_alike(each.a, spare_.front().a) && are_alike(each.b, spare_.front().b);
        }))
      return;
    throw InputError(fmt::format(
        "nothing tells which of the links between {} and {} was removed; give those that stay their "
        "`addresses` or `interfaces` in the inventory, or take the removed one's port out of both files",
        in_quotes(topology_.routers()[routers_[0]].name), in_quotes(topology_.routers()[routers_[1]].name)));
  }

  bool is_encrypted(const Link& link) const {
    return std::ranges::any_of(std::array{link.a, link.b}, [&](Address end) {
      const PortSettings* port = find_port(files_, end);
      return port != nullptr && port->encrypt;
    });
  }

  bool is_on_another_wire(LinkIndex link, const Link& ports) const {
    return likeness(link, ports) == 0 && std::ranges::any_of(std::array{0U, 1U}, [&](unsigned side) {
             const auto given = inventory_.link_ends.find({link, routers_[side]});
             const PortSettings* port = find_port(files_, end_of(ports, side));
             return given != inventory_.link_ends.end() && port != nullptr &&
                    ((given->second.address && port->outlet.address) ||
                     (given->second.interface && !interface_at(end_of(ports, side)).empty()));
           });
  }

  // With removed ports, which no link has been found to have by its wire.
  void pair_returning() {
    std::erase_if(links_, [&](LinkIndex link) {
      return std::ranges::all_of(spare_, [&](const Link& each) { return is_on_another_wire(link, each); });
    });
    pair_by_costs();
    if (!links_.empty() && links_.size() != spare_.size()) require_same_secrecy();
    while (!links_.empty() && !spare_.empty()) pair(links_.front(), spare_.front());
  }

  // A link that gets none of these ports is not encrypted.
  void require_same_secrecy() const {
    const std::size_t encrypted =
        std::ranges::count_if(spare_, [&](const Link& each) { return is_encrypted(each); });
    if (encrypted == 0 || (encrypted == spare_.size() && links_.size() <= encrypted)) return;
    throw InputError(fmt::format(
        "nothing tells which of the links between {} and {} has returned, and only some were encrypted; give "
        "it its "
        "`addresses` or `interfaces` in the inventory, or take ports out of both .removed-ports "
        "files",
        in_quotes(topology_.routers()[routers_[0]].name), in_quotes(topology_.routers()[routers_[1]].name)));
  }

  const Topology& topology_;
  const Inventory& inventory_;
  const PresentFiles& files_;
  std::array<RouterIndex, 2> routers_;
  std::vector<LinkIndex> links_;  // Those that are still to be recognised.
  std::vector<Link> spare_;       // From routers_[0].
  std::map<LinkIndex, Link> recognised_;
};

}  // namespace

std::map<LinkIndex, Link> recognise_links(const Topology& topology, const Inventory& inventory,
                                          const std::vector<RouterId>& ids, const Numbering& numbering,
                                          const PresentFiles& files, const PresentFiles& remembered) {
  std::map<LinkIndex, Link> recognised;
  for (LinkIndex index = 0; index < topology.links().size(); ++index) {
    if (topology.ordinal_of(index) != 0) continue;
    const TopologyLink& link = topology.links()[index];
    Bundle bundle(topology, inventory, files, {link.a, link.b},
                  numbering.links_between(ids[link.a], ids[link.b]));
    recognised.merge(bundle.recognise(remembered));
  }
  return recognised;
}

}  // namespace plantain
