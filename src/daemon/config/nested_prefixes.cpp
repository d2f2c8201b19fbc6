#include "daemon/config/nested_prefixes.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

struct Claim {
  IpPrefix prefix;
  const ConfigFile* owner;

  auto operator<=>(const Claim&) const = default;
};

using Claims = std::span<const Claim>;  // All those to one prefix.

bool share_an_owner(Claims one, Claims other) {
  return std::ranges::any_of(one, [&](const Claim& claim) {
    return std::ranges::binary_search(other, claim.owner, {}, &Claim::owner);
  });
}

struct Theft {
  Claim first;
  std::size_t count = 0;
};

std::string describe(const Claim& outer, const Theft& theft) {
  return fmt::format(
      "{0}: prefix {1} lies inside {2} of {3}, and would take its traffic{4}; if that is meant, give config "
      "check "
      "--aggregate {2}",
      printable(theft.first.owner->path.native()), to_string(theft.first.prefix), to_string(outer.prefix),
      printable(outer.owner->path.native()),
      theft.count > 1 ? fmt::format(", as would {} more", theft.count - 1) : "");
}

}  // namespace

std::vector<std::string> find_nested_prefixes(std::span<const ConfigFile> files,
                                              std::span<const IpPrefix> aggregates) {
  std::vector<Claim> claims;
  for (const ConfigFile& file : files) {
    for (const IpPrefix& prefix : file.config.router.prefixes.sorted()) claims.push_back({prefix, &file});
  }
  std::ranges::sort(claims);  // A prefix then comes just before those inside it.

  std::map<Claim, Theft> thefts;
  std::vector<Claims> enclosing;
  for (Claims rest = claims; !rest.empty();) {
    const IpPrefix prefix = rest.front().prefix;
    const Claims inner(rest.begin(), std::ranges::upper_bound(rest, prefix, {}, &Claim::prefix));
    rest = rest.subspan(inner.size());
    while (!enclosing.empty() && !enclosing.back().front().prefix.contains(prefix.address))
      enclosing.pop_back();
    if (!enclosing.empty() && !share_an_owner(inner, enclosing.back()))
      ++thefts.try_emplace(enclosing.back().front(), Theft{inner.front()}).first->second.count;
    enclosing.push_back(inner);
  }

  std::vector<std::string> problems;
  for (const auto& [outer, theft] : thefts) {
    if (outer.prefix.length > 0 && std::ranges::find(aggregates, outer.prefix) == aggregates.end())
      problems.push_back(describe(outer, theft));
  }
  return problems;
}

}  // namespace plantain
