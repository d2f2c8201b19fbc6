// It reads the text form, since the JSON form of FRR 8 holds only one LSP.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "common/input/input_error.hpp"
#include "core/igp/frr_output.hpp"
#include "core/igp/largest_costs.hpp"
#include "core/igp/link_addresses.hpp"
#include "core/igp/reachable.hpp"

namespace plantain {
namespace {

using Words = std::vector<std::string>;

constexpr std::uint32_t kLargestNarrowMetric = 63;
constexpr std::size_t kSystemIdSize = std::string_view("0000.0000.0000").size();
constexpr std::string_view kNoPseudonode = ".00";
constexpr std::string_view kFirstLsp = ".00-00";

template <typename Read>
void for_each_line(const std::string& text, const Read& read) {
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const Words words = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (!words.empty()) read(words, line.front() == ' ');
  }
}

bool begins(const Words& words, std::initializer_list<std::string_view> start) {
  return words.size() > start.size() && std::equal(start.begin(), start.end(), words.begin());
}

// Such as "core-1.00-00 * 140 0x00000004 0xe6cc 1156 0/0/0". A purged one has its lifetime in brackets.
struct Heading {
  static std::optional<Heading> of(const Words& words, bool is_indented) {
    if (is_indented || words.size() < 6 || words[0].size() <= kFirstLsp.size()) return std::nullopt;
    const auto from_end = words.rbegin();
    if (!from_end[2].starts_with("0x")) return std::nullopt;
    const std::size_t split = words[0].size() - kFirstLsp.size();
    return Heading{words[0].substr(0, split),
                   words[0].substr(split),
                   from_end[3] + from_end[2],
                   from_end[1].starts_with('('),
                   from_end[0].ends_with('1'),
                   from_end[0].starts_with('1'),
                   words[1] == "*"};
  }

  std::string system;  // Its id, or the start of its name.
  std::string number;  // Pseudonode and fragment.
  std::string version;
  bool is_purged = false;
  bool is_overloaded = false;
  bool is_attached = false;
  bool is_own = false;
};

struct Lsp {
  Heading heading;
  IgpRouter wide;
  IgpRouter narrow;
};

// From "... (Metric: 10)".
std::uint32_t metric_in(const Words& words) {
  const auto label = std::find(words.begin(), words.end() - 1, "(Metric:");
  std::uint32_t metric = 0;
  if (label == words.end() - 1 || !absl::SimpleAtoi(label[1].substr(0, label[1].find(')')), &metric))
    throw InputError("an LSP's entry has no metric");
  return metric;
}

void read_neighbor(const Words& words, std::uint32_t largest_metric, IgpRouter& router) {
  const std::string& node = words[2];
  const std::uint32_t metric = metric_in(words);
  const bool is_lan = !node.ends_with(kNoPseudonode);
  router.links.push_back({.to = is_lan ? node : node.substr(0, node.size() - kNoPseudonode.size()),
                          .cost = metric,
                          .is_lan = is_lan,
                          .is_costed_out = metric >= largest_metric});
}

void read_prefix(const std::string& text, const Words& words, IgpRouter& router) {
  const std::optional<IpPrefix> prefix = IpPrefix::parse(text);
  if (prefix && prefix->address.family == IpFamily::kV4)
    router.prefixes.push_back({*prefix, metric_in(words)});
}

class LspReader {
 public:
  void read(const Words& words, Lsp& lsp) {
    const bool is_reachability = std::ranges::count(words, "Reachability:") > 0;
    if (is_reachability) is_in_link_ = begins(words, {"Extended", "Reachability:"});
    if (is_reachability && is_in_link_) {
      read_neighbor(words, kLargestIsisCost, lsp.wide);
    } else if (begins(words, {"IS", "Reachability:"})) {
      read_neighbor(words, kLargestNarrowMetric, lsp.narrow);
    } else if (begins(words, {"Extended", "IP", "Reachability:"})) {
      read_prefix(words[3], words, lsp.wide);
    } else if (begins(words, {"IP", "Reachability:"})) {
      read_prefix(words[2], words, lsp.narrow);
    } else if (begins(words, {"Hostname:"})) {
      lsp.wide.name = words[1];
    } else if (begins(words, {"Local", "Interface", "IP", "Address(es):"}) && is_in_link_ &&
               !lsp.wide.links.empty()) {
      const std::optional<IpAddress> address = IpAddress::parse(words.back());
      if (address && address->family == IpFamily::kV4)
        lsp.wide.links.back().address = {*address, kHostLength};
    }
  }

 private:
  bool is_in_link_ = false;  // Of the IPv4 topology.
};

bool is_system_id(std::string_view text) {
  return text.size() == kSystemIdSize &&
         text.find_first_not_of("0123456789abcdef.") == std::string_view::npos;
}

// Headings give only the start of a name, which many routers may share. But they come in order of system id.
class SystemIds {
 public:
  explicit SystemIds(const std::string& hostnames) {
    for_each_line(hostnames, [&](const Words& words, bool /*is_indented*/) {
      if (words.size() == 3 && words[1].size() == kSystemIdSize) {
        by_name_[words[2]].insert(words[1]);
        by_start_[words[2].substr(0, kSystemIdSize)].insert(words[1]);
      }
    });
  }

  // The name itself, unless just one router has it.
  std::string named(const std::string& name) const {
    const auto found = by_name_.find(name);
    return found != by_name_.end() && found->second.size() == 1 ? *found->second.begin() : name;
  }

  void begin_level() { last_ = {}; }

  const std::string& next(const Lsp& lsp) {
    const std::string& number = lsp.heading.number;
    // A purge bears the name of the router that made it (RFC 6232).
    const bool is_named = !lsp.heading.is_purged && by_name_.contains(lsp.wide.name);
    const std::set<std::string>& ids = is_named ? by_name_[lsp.wide.name] : by_start_[lsp.heading.system];
    const auto id = number > last_.second ? ids.lower_bound(last_.first) : ids.upper_bound(last_.first);
    if (id == ids.end() && !is_system_id(lsp.heading.system)) return lsp.heading.system;
    last_ = {id != ids.end() ? *id : lsp.heading.system, number};
    return last_.first;
  }

 private:
  std::map<std::string, std::set<std::string>> by_name_;
  std::map<std::string, std::set<std::string>> by_start_;
  std::pair<std::string, std::string> last_;  // System id and number.
};

void add_fragment(const IgpRouter& fragment, IgpRouter& router) {
  std::ranges::copy(fragment.links, std::back_inserter(router.links));
  std::ranges::copy(fragment.prefixes, std::back_inserter(router.prefixes));
}

// A router in transition states both kinds, and keeps to the narrow ones' range.
void add_narrow(const IgpRouter& narrow, IgpRouter& router) {
  if (router.links.empty()) return add_fragment(narrow, router);
  if (narrow.links.empty()) return;
  for (IgpLink& link : router.links) link.is_costed_out |= link.cost == kLargestNarrowMetric;
}

std::vector<IgpRouter> living_routers(const std::vector<Lsp>& lsps, SystemIds& ids) {
  std::map<std::string, Lsp> joined;
  LanMembers lans;
  std::string self;
  ids.begin_level();
  for (const Lsp& lsp : lsps) {
    const Heading& heading = lsp.heading;
    const std::string& id = ids.next(lsp);
    if (heading.is_purged) continue;
    if (!heading.number.starts_with(kNoPseudonode)) {
      std::set<std::string>& members = lans[id + heading.number.substr(0, kNoPseudonode.size())];
      for (const IgpRouter* kind : {&lsp.wide, &lsp.narrow}) {
        for (const IgpLink& link : kind->links) members.insert(link.to);
      }
      continue;
    }
    if (heading.is_own) self = id;
    if (heading.number == kFirstLsp)
      joined[id].wide = {.id = id,
                         .name = lsp.wide.name,
                         .is_overloaded = heading.is_overloaded,
                         .is_border = heading.is_attached && !heading.is_overloaded};
    if (!joined.contains(id)) continue;  // No fragment counts without the first.
    add_fragment(lsp.wide, joined[id].wide);
    add_fragment(lsp.narrow, joined[id].narrow);
  }
  std::vector<IgpRouter> routers;
  routers.reserve(joined.size());
  for (auto& [id, whole] : joined) add_narrow(whole.narrow, routers.emplace_back(std::move(whole.wide)));
  keep_reachable(routers, std::move(lans), self);
  return routers;
}

using Subnets = std::map<IpPrefix, std::uint32_t>;  // With the costs at which a router advertises them.

// `links` lead to one neighbour, which advertises `subnets` too. A link's is as a rule at its own cost. One
// that has lost its adjacency keeps its subnet, so a link is repeated for each spare one that it may be on.
void deal_subnets(Subnets subnets, std::vector<IgpLink>& links) {
  std::map<std::uint32_t, IgpLink> matched;  // By cost.
  std::optional<IgpLink> unmatched;
  for (IgpLink& link : links) {
    const auto alike = std::ranges::find(subnets, link.cost, &Subnets::value_type::second);
    if (link.address || alike == subnets.end()) continue;
    link.address = subnets.extract(alike).key();
    matched[link.cost] = link;
  }
  for (IgpLink& link : links) {
    if (link.address || subnets.empty()) continue;
    link.address = subnets.extract(subnets.begin()).key();
    unmatched = link;
  }
  for (const auto& [subnet, cost] : subnets) {
    if (const auto twin = matched.contains(cost) ? matched[cost] : unmatched)
      links.emplace_back(*twin).address = subnet;
  }
}

// Without traffic engineering an LSP has no addresses. A link's subnet is then one that both its ends
// advertise.
void infer_subnets(std::vector<IgpRouter>& routers) {
  std::map<IpPrefix, std::set<std::string>> owners;
  for (const IgpRouter& router : routers) {
    for (const auto& [prefix, cost] : router.prefixes) {
      if (prefix.length >= kWidestLinkSubnet && prefix.length < kHostLength) owners[prefix].insert(router.id);
    }
  }
  for (IgpRouter& router : routers) {
    std::map<std::string, Subnets> shared;  // Both are by neighbour.
    std::map<std::string, std::vector<IgpLink>> parallel;
    for (const auto& [prefix, cost] : router.prefixes) {
      const auto both = owners.find(prefix);
      if (both == owners.end() || both->second.size() != 2) continue;
      shared[*both->second.begin() == router.id ? *both->second.rbegin() : *both->second.begin()][prefix] =
          cost;
    }
    for (const IgpLink& link : std::exchange(router.links, {})) parallel[link.to].push_back(link);
    for (auto& [neighbor, links] : parallel) {
      deal_subnets(std::move(shared[neighbor]), links);
      std::ranges::move(links, std::back_inserter(router.links));
    }
  }
}

std::string isis_version(const AskFrr& ask) {
  std::string text;
  for_each_line(ask("show isis database"), [&](const Words& words, bool is_indented) {
    const std::optional<Heading> heading = Heading::of(words, is_indented);
    if (heading && !heading->is_purged) text.append(words[0]).append(heading->version);
  });
  return text;
}

std::vector<IgpArea> isis_database(const AskFrr& ask) {
  std::vector<std::pair<std::string, std::vector<Lsp>>> levels;
  LspReader reader;
  for_each_line(ask("show isis database detail"), [&](const Words& words, bool is_indented) {
    if (begins(words, {"IS-IS"})) levels.emplace_back().first = printable(words[1]);
    if (levels.empty()) return;
    std::vector<Lsp>& lsps = levels.back().second;
    if (const std::optional<Heading> heading = Heading::of(words, is_indented)) lsps.push_back({*heading});
    if (is_indented && !lsps.empty()) reader.read(words, lsps.back());
  });
  SystemIds ids(ask("show isis hostname"));
  std::vector<IgpArea> areas;
  for (const auto& [name, lsps] : levels) {
    areas.push_back(
        {name, living_routers(lsps, ids), name == "Level-1" ? AreaKind::kLevelOne : AreaKind::kBackbone});
    infer_subnets(areas.back().routers);
    for (IgpRouter& router : areas.back().routers)
      std::erase_if(router.links, [](const IgpLink& link) { return link.cost > kLargestIsisCost; });
  }
  return areas;
}

std::string before_comma(const std::string& word) { return word.substr(0, word.find(',')); }

std::vector<IgpAdjacency> isis_adjacencies(const AskFrr& ask) {
  std::map<std::string, std::vector<std::uint32_t>> costs;  // By interface.
  std::string interface;
  for_each_line(ask("show isis interface detail"), [&](const Words& words, bool /*is_indented*/) {
    if (begins(words, {"Interface:"})) interface = before_comma(words[1]);
    if (std::uint32_t cost = 0; begins(words, {"Metric:"}) && absl::SimpleAtoi(before_comma(words[1]), &cost))
      costs[interface].push_back(cost);
  });
  const SystemIds ids(ask("show isis hostname"));
  std::vector<IgpAdjacency> all;
  std::optional<IgpAdjacency> next;
  Words last;
  for_each_line(ask("show isis neighbor detail"), [&](const Words& words, bool /*is_indented*/) {
    const Words before = std::exchange(last, words);
    if (begins(words, {"Interface:"})) {
      next.reset();
      if (!before.empty() && std::ranges::count(words, "Up,") > 0)
        next = {ids.named(before[0]), before_comma(words[1]), {}, costs[before_comma(words[1])]};
    }
    const std::optional<IpAddress> address = IpAddress::parse(words[0]);
    if (!next || !begins(before, {"IPv4"}) || !address || address->family != IpFamily::kV4) return;
    next->address = *address;
    all.push_back(*next);
  });
  return all;
}

}  // namespace

const FrrDialect kFrrIsis{"isisd", isis_version, isis_database, isis_adjacencies};

}  // namespace plantain
