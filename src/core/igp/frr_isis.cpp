// It reads the text form, since the JSON form of FRR 8 holds only one LSP.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/input/input_error.hpp"
#include "core/igp/frr_output.hpp"
#include "core/igp/link_addresses.hpp"

namespace plantain {
namespace {

using Words = std::vector<std::string>;

// RFC 5305 keeps a link of the largest metric out of the routes.
constexpr std::uint32_t kUnroutedMetric = 0xff'ffff;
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
    return Heading{words[0].substr(0, split), words[0].substr(split), from_end[3] + from_end[2],
                   from_end[1].starts_with('('), from_end[0].ends_with('1')};
  }

  std::string system;  // Its id, or the start of its name.
  std::string number;  // Pseudonode and fragment.
  std::string version;
  bool is_purged = false;
  bool is_overloaded = false;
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

void read_neighbor(const Words& words, IgpRouter& router) {
  const std::string& node = words[2];
  const std::uint32_t metric = metric_in(words);
  const bool is_lan = !node.ends_with(kNoPseudonode);
  router.links.push_back({.to = is_lan ? node : node.substr(0, node.size() - kNoPseudonode.size()),
                          .cost = metric,
                          .is_lan = is_lan,
                          .is_costed_out = metric == kUnroutedMetric - 1});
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
      read_neighbor(words, lsp.wide);
    } else if (begins(words, {"IS", "Reachability:"})) {
      read_neighbor(words, lsp.narrow);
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

  void begin_level() { last_ = {}; }

  const std::string& next(const Lsp& lsp) {
    const std::string& number = lsp.heading.number;
    const std::set<std::string>& ids =
        by_name_.contains(lsp.wide.name) ? by_name_[lsp.wide.name] : by_start_[lsp.heading.system];
    const auto id = number > last_.second ? ids.lower_bound(last_.first) : ids.upper_bound(last_.first);
    last_ = {id != ids.end() ? *id : lsp.heading.system, number};
    return last_.first;
  }

 private:
  std::map<std::string, std::set<std::string>> by_name_;
  std::map<std::string, std::set<std::string>> by_start_;
  std::pair<std::string, std::string> last_;  // System id and number.
};

using Routers = std::map<std::string, IgpRouter>;

void add_fragment(const IgpRouter& fragment, IgpRouter& router) {
  std::ranges::copy_if(fragment.links, std::back_inserter(router.links),
                       [](const IgpLink& link) { return link.cost < kUnroutedMetric; });
  std::ranges::copy(fragment.prefixes, std::back_inserter(router.prefixes));
}

Routers join_fragments(const std::vector<Lsp>& lsps, SystemIds& ids) {
  Routers routers;
  Routers narrow;
  ids.begin_level();
  for (const Lsp& lsp : lsps) {
    const std::string& id = ids.next(lsp);
    if (lsp.heading.is_purged || !lsp.heading.number.starts_with(kNoPseudonode)) continue;
    if (lsp.heading.number == kFirstLsp) routers[id] = {id, lsp.wide.name, lsp.heading.is_overloaded};
    if (!routers.contains(id)) continue;  // No fragment counts without the first.
    add_fragment(lsp.wide, routers[id]);
    add_fragment(lsp.narrow, narrow[id]);
  }
  for (auto& [id, router] : routers) {
    if (router.links.empty()) add_fragment(narrow[id], router);
  }
  return routers;
}

// Without traffic engineering an LSP has no addresses. A link's subnet is then one that both its ends
// advertise, as a rule at the link's own cost.
void infer_subnets(Routers& routers) {
  std::map<IpPrefix, std::set<std::string>> owners;
  for (const auto& [id, router] : routers) {
    for (const auto& [prefix, cost] : router.prefixes) {
      if (prefix.length >= kWidestLinkSubnet && prefix.length < kHostLength) owners[prefix].insert(id);
    }
  }
  for (auto& [id, router] : routers) {
    std::map<std::string, std::map<IpPrefix, std::uint32_t>> shared;  // By neighbour.
    for (const auto& [prefix, cost] : router.prefixes) {
      const auto both = owners.find(prefix);
      if (both == owners.end() || both->second.size() != 2) continue;
      shared[*both->second.begin() == id ? *both->second.rbegin() : *both->second.begin()][prefix] = cost;
    }
    for (IgpLink& link : router.links) {
      std::map<IpPrefix, std::uint32_t>& unused = shared[link.to];
      if (link.address || unused.empty()) continue;
      const auto alike =
          std::ranges::find_if(unused, [&](const auto& subnet) { return subnet.second == link.cost; });
      link.address = unused.extract(alike != unused.end() ? alike : unused.begin()).key();
    }
  }
}

std::string version(const AskFrr& ask) {
  std::string text;
  for_each_line(ask("show isis database"), [&](const Words& words, bool is_indented) {
    const std::optional<Heading> heading = Heading::of(words, is_indented);
    if (heading && !heading->is_purged) text.append(words[0]).append(heading->version);
  });
  return text;
}

std::vector<IgpArea> database(const AskFrr& ask) {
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
    Routers routers = join_fragments(lsps, ids);
    infer_subnets(routers);
    areas.push_back({name});
    for (auto& [id, router] : routers) areas.back().routers.push_back(std::move(router));
  }
  return areas;
}

}  // namespace

const FrrDialect kFrrIsis{"isisd", version, database};

}  // namespace plantain
