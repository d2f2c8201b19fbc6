#include "core/igp/igp_map.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "core/igp/link_addresses.hpp"
#include "core/igp/unnumbered_links.hpp"

namespace plantain {
namespace {

// So that two, or one and an address, make a label.
constexpr std::size_t kLongestName = (kMaxLabelBytes - std::string_view(" - ").size()) / 2;

bool is_fit_name(std::string_view name) { return is_valid_label(name) && name.size() <= kLongestName; }

// The two ends of one link have the nearest addresses.
std::uint32_t gap_between(const IgpMap::Arc& a, const IgpMap::Arc& b) {
  return a.address && b.address ? ipv4_number(a.address->address) ^ ipv4_number(b.address->address)
                                : UINT32_MAX;
}

// The other address of its advertised subnet or, if that has room for more, the whole subnet.
std::optional<IpPrefix> facing(const std::optional<IpPrefix>& end,
                               const std::map<IpPrefix, std::vector<IgpMap::Advertiser>>& advertised) {
  if (!end || end->length != kHostLength) return std::nullopt;
  for (std::uint8_t length = kHostLength - 1; length >= kWidestSearchedSubnet; --length) {
    const IpPrefix subnet{end->address.masked(length), length};
    if (!advertised.contains(subnet)) continue;
    if (length < kWidestLinkSubnet) return subnet;
    const std::vector<IpAddress> hosts = hosts_in(subnet);
    return IpPrefix{hosts[hosts[0] == end->address ? 1 : 0], kHostLength};
  }
  return std::nullopt;
}

}  // namespace

// Routers must agree on their tunnels, so nothing here depends on the order in which a database is listed.
IgpMap::IgpMap(const IgpArea& area, const IpPrefix& markers) : area_(area.name), kind_(area.kind) {
  std::map<std::string_view, const IgpRouter*> by_id;
  for (const IgpRouter& router : area.routers) by_id[router.id] = &router;
  std::vector<const IgpRouter*> stated;
  Nodes nodes;
  for (const auto& [id, router] : by_id) {
    const Node node = nodes[id] = stated.size();
    stated.push_back(router);
    for (const auto& [prefix, cost] : router->prefixes) prefixes_[prefix].push_back({node, cost});
  }
  name_routers(stated);
  find_upgraded(markers);
  add_links(stated, nodes);
  find_interfaces();
  add_lans(stated);
}

IgpMap IgpMap::with_stock(const std::set<RouterId>& routers) const {
  IgpMap map = *this;
  for (const RouterId id : routers) {
    map.routers_[upgraded_.at(id)].upgraded = RouterId::kNone;
    map.upgraded_.erase(id);
  }
  std::erase_if(map.interfaces_, [&](ArcIndex index) { return !map.is_upgraded(arcs_[index].from); });
  return map;
}

void IgpMap::name_routers(std::span<const IgpRouter* const> stated) {
  std::map<std::string_view, int> bearers;
  for (const IgpRouter* router : stated) {
    ++bearers[router->name];
    ++bearers[router->id];
  }
  for (const IgpRouter* router : stated) {
    std::string name = is_fit_name(router->name) && bearers[router->name] == 1 ? router->name : router->id;
    if (!is_fit_name(name)) name = fmt::format("#{}", routers_.size());
    routers_.push_back({.id = router->id,
                        .name = std::move(name),
                        .is_overloaded = router->is_overloaded,
                        .is_border = router->is_border});
  }
}

void IgpMap::find_upgraded(const IpPrefix& markers) {
  for (const auto& [prefix, owners] : prefixes_) {
    const RouterId id = marked_by(prefix, markers);
    if (id == RouterId::kNone) continue;
    Router& router = routers_[owners.front().node];
    if (owners.front().node != owners.back().node) {
      unusable_.push_back(fmt::format("{} and {} both advertise the marker {}, so neither counts as upgraded",
                                      router.name, routers_[owners.back().node].name, to_string(prefix)));
    } else if (router.upgraded != RouterId::kNone) {
      unusable_.push_back(
          fmt::format("{} advertises a second marker, {}, which is ignored", router.name, to_string(prefix)));
    } else if (router.is_overloaded) {
      unusable_.push_back(
          fmt::format("{} has the overload bit, so it does not count as upgraded", router.name));
    } else {
      router.upgraded = id;
      upgraded_[id] = owners.front().node;
    }
  }
}

IgpMap::ArcIndex IgpMap::add_arc(Node from, Node to, const IgpLink& link) {
  const ArcIndex index = arcs_.size();
  arcs_.push_back({from, to, std::max(link.cost, 1U), index, link.is_lan ? std::nullopt : link.address,
                   link.is_costed_out, link.interface != 0});
  routers_[from].out.push_back(index);
  routers_[to].in.push_back(index);
  return index;
}

void IgpMap::add_links(std::span<const IgpRouter* const> stated, const Nodes& nodes) {
  std::map<std::pair<Node, Node>, std::vector<const IgpLink*>> listed;
  for (Node node = 0; node < stated.size(); ++node) {
    for (const IgpLink& link : stated[node]->links) {
      const auto far = nodes.find(link.to);
      if (!link.is_lan && far != nodes.end() && far->second != node)
        listed[{node, far->second}].push_back(&link);
    }
  }
  std::map<std::pair<Node, Node>, std::vector<ArcIndex>> between;
  for (auto& [ends, links] : listed) {
    if (!listed.contains({ends.second, ends.first})) continue;
    std::ranges::sort(links, {}, [](const IgpLink* link) { return std::tie(link->address, link->cost); });
    for (const IgpLink* link : links) {
      const IgpLink& shown = link->interface != 0 ? *links.front() : *link;
      between[ends].push_back(add_arc(ends.first, ends.second, shown));
      if (link->interface != 0 && !link->is_costed_out)
        routers_[ends.first].surcharges[link->interface] = link->cost - shown.cost;
    }
  }
  // FRR calls a link with a peer address unnumbered. The far end's address and subnet then tell this end's.
  for (const auto& [ends, forth] : between) {
    for (const ArcIndex back : between.at({ends.second, ends.first})) {
      const auto address_of = [this](ArcIndex index) { return arcs_[index].address; };
      const std::optional<IpPrefix> address = facing(address_of(back), prefixes_);
      const auto unnumbered = std::ranges::find(forth, std::optional<IpPrefix>{}, address_of);
      if (unnumbered != forth.end() && std::ranges::count(forth, address, address_of) == 0)
        arcs_[*unnumbered].address = address;
    }
  }
  for (Arc& arc : arcs_) {
    const std::vector<ArcIndex>& backs = between[{arc.to, arc.from}];
    // Links with no address pair off in order.
    const ArcIndex in_order = backs.front() + arc.reverse - between[{arc.from, arc.to}].front();
    arc.reverse = std::ranges::min(backs, {}, [&](ArcIndex back) {
      return std::pair(gap_between(arc, arcs_[back]), !arc.address && back != in_order);
    });
    const bool has_parallel = between[{arc.to, arc.from}].size() + between[{arc.from, arc.to}].size() > 2;
    const Arc& upward = arc.from < arc.to ? arc : arcs_[arc.reverse];
    const Arc& downward = arc.from < arc.to ? arcs_[arc.reverse] : arc;
    const Arc& chooser = is_upgraded(upward.from) ? upward : downward;
    arc.link = has_parallel && is_upgraded(chooser.from) && chooser.address
                   ? fmt::format("{} at {}", routers_[chooser.from].name, to_string(chooser.address->address))
                   : fmt::format("{} - {}", routers_[upward.from].name, routers_[upward.to].name);
  }
}

void IgpMap::find_interfaces() {
  std::map<std::pair<Node, IpPrefix>, int> uses;
  for (const Arc& arc : arcs_) {
    if (arc.address) ++uses[{arc.from, *arc.address}];
  }
  std::map<std::pair<Node, Node>, std::uint32_t> ranks;
  for (ArcIndex index = 0; index < arcs_.size(); ++index) {
    Arc& arc = arcs_[index];
    if (!is_upgraded(arc.from)) continue;
    if (!arc.address || uses[{arc.from, *arc.address}] > 1) {
      // Two borders often have a link in each of their areas.
      arc.alias = alias_of(routers_[arc.from].id,
                           routers_[arc.to].id + (kind_ == AreaKind::kOuter ? ' ' + area_ : ""),
                           ranks[{arc.from, arc.to}]++);
    } else if (arcs_[arc.reverse].reverse != index) {
      continue;  // One of several parallel links can be listed by one end alone, for a moment.
    }
    const char* fault = nullptr;
    if (arc.is_costed_out || arcs_[arc.reverse].is_costed_out) {
      fault = "it has the largest cost";
    } else if (!arc.alias && !is_upgraded(arc.to) && advertisers(*arc.address).empty()) {
      fault = "nobody advertises its subnet";
    } else {
      interfaces_.push_back(index);
      continue;
    }
    unusable_.push_back(fmt::format("no tunnel ends at {}'s link to {}: {}", routers_[arc.from].name,
                                    routers_[arc.to].name, fault));
  }
}

void IgpMap::add_lans(std::span<const IgpRouter* const> stated) {
  std::map<std::string_view, std::map<Node, const IgpLink*>> lans;
  for (Node node = 0; node < stated.size(); ++node) {
    for (const IgpLink& link : stated[node]->links) {
      if (link.is_lan && is_fit_name(link.to)) lans[link.to][node] = &link;
    }
  }
  for (const auto& [id, members] : lans) {
    std::map<std::pair<Node, Node>, ArcIndex> across;
    for (const auto& [from, link] : members) {
      if (is_upgraded(from)) {
        unusable_.push_back(fmt::format("no tunnel ends at {}'s link to the LAN {}: it is not point-to-point",
                                        routers_[from].name, id));
      }
      for (const auto& [to, back] : members) {
        if (to != from) across[{from, to}] = add_arc(from, to, *link);
      }
    }
    for (const auto& [ends, index] : across) {
      arcs_[index].link = fmt::format("LAN {}", id);
      arcs_[index].reverse = across.at({ends.second, ends.first});
    }
  }
}

std::span<const IgpMap::Advertiser> IgpMap::advertisers(const IpPrefix& subnet) const {
  for (int length = subnet.length; length >= 0; --length) {
    const auto found = prefixes_.find({subnet.address.masked(length), static_cast<std::uint8_t>(length)});
    if (found != prefixes_.end()) return found->second;
  }
  return {};
}

const IgpArea* choose_area(std::span<const IgpArea> areas, RouterId self, const IpPrefix& markers) {
  const IgpArea* best = nullptr;
  std::size_t most = 0;
  for (const IgpArea& area : areas) {
    std::set<RouterId> marked{RouterId::kNone};
    for (const IgpRouter& router : area.routers) {
      for (const IgpPrefix& stated : router.prefixes) marked.insert(marked_by(stated.prefix, markers));
    }
    if (!marked.contains(self) || marked.size() <= most) continue;
    most = marked.size();
    best = &area;
  }
  return best;
}

}  // namespace plantain
