#include "core/forward/exit_choice.hpp"

#include <cmath>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/routing/graph.hpp"

namespace plantain {
namespace {

enum class Grade : std::uint8_t { kSound, kLastResort, kSuspect, kUnreachable };

Grade grade_of(PrefixTable::Way way) {
  if (way.owner == RouterId::kNone) return Grade::kUnreachable;
  if (way.cost >= kSuspectPenalty) return Grade::kSuspect;
  return way.is_last_resort ? Grade::kLastResort : Grade::kSound;
}

// Weighted rendezvous hashing: the highest wins, so when one exit goes, the others' flows stay where they
// are.
float score_of(const Exit& exit, std::uint64_t flow_hash) {
  const std::uint64_t hash =
      XXH3_64bits_withSeed(exit.next_hop.bytes.data(), exit.next_hop.bytes.size(), flow_hash);
  return std::log(static_cast<float>((hash >> 40) + 1) * 0x1p-24F) / static_cast<float>(exit.weight);
}

PrefixTable::Way best_of(std::span<const Exit> exits, const PrefixTable& prefixes, const RouteTable& routes,
                         absl::FunctionRef<std::uint64_t()> flow_hash) {
  const Exit* best = nullptr;
  PrefixTable::Way best_way;
  std::optional<std::uint64_t> hash;
  for (const Exit& exit : exits) {
    if (exit.kind > Exit::Kind::kOwn || (grade_of(best_way) == Grade::kSound && exit.rank != best->rank))
      break;
    const PrefixTable::Way way = exit.kind == Exit::Kind::kOwn
                                     ? PrefixTable::Way{prefixes.self()}
                                     : prefixes.way_to_next_hop(exit.next_hop, routes);
    bool is_better = grade_of(way) < grade_of(best_way);
    if (best != nullptr && grade_of(way) == grade_of(best_way) && exit.rank == best->rank) {
      if (!hash) hash = flow_hash();
      is_better = score_of(exit, *hash) > score_of(*best, *hash);
    }
    if (!is_better) continue;
    best = &exit;
    best_way = way;
  }
  return best_way;
}

}  // namespace

std::optional<ExitChoice> choose_exit(const PrefixTable& prefixes, const RouteTable& routes,
                                      const IpAddress& source, const IpAddress& destination,
                                      ExitTable::Match longest,
                                      absl::FunctionRef<std::uint64_t()> flow_hash) {
  for (auto match = longest; match.exits != nullptr;
       match = prefixes.exits()->find(destination, match.length)) {
    for (std::span<const Exit> rest = *match.exits; !rest.empty();) {
      const IpPrefix& sources = rest.front().sources;
      const std::span exits = rest.first(std::ranges::count(rest, sources, &Exit::sources));
      rest = rest.subspan(exits.size());
      if (sources.length != 0 && !sources.contains(source)) continue;
      const ExitChoice choice{best_of(exits, prefixes, routes, flow_hash), match.length};
      if (choice.way.owner != RouterId::kNone || exits.back().kind == Exit::Kind::kDiscard) return choice;
      if (exits.back().kind == Exit::Kind::kThrow) return std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace plantain
