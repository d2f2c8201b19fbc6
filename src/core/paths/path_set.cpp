#include "core/paths/path_set.hpp"

#include <algorithm>

#include "common/base/invariant.hpp"
#include "core/paths/shared_risk.hpp"

namespace plantain {

PathSet::Held& PathSet::hold(const EdgePath& path, PathContext& context) {
  needs_choice_ = true;
  for (Held& held : held_) {
    if (held.edges == path) return held;
  }
  held_.emplace_back().edges = path;
  held_.back().split_and_encode(context);
  return held_.back();
}

template <typename Predicate>
void PathSet::drop_if(StretchBook& stretches, const Predicate& unwanted) {
  const std::size_t dropped = std::erase_if(held_, [&](const Held& path) {
    if (!unwanted(path)) return false;
    path.release(stretches);
    edited_ |= path.slot != kNoPath;
    needs_choice_ = true;
    return true;
  });
  if (dropped == 0) return;
  for (Held& path : held_) path.compared = path.overlapping = 0;
}

void PathSet::replace(std::span<const EdgePath> paths, PathContext& context) {
  drop_if(context.stretches, [&](const Held& path) {
    return !path.in_pair && std::find(paths.begin(), paths.end(), path.edges) == paths.end();
  });
  for (Held& path : held_) path.is_spare = true;
  needs_choice_ = true;
  held_.reserve(paths.size());
  for (const EdgePath& path : paths) hold(path, context).is_spare = false;
  held_.shrink_to_fit();
}

void PathSet::add_spares(std::span<const EdgePath> paths, PathContext& context) {
  if (held_.size() + paths.size() > kMaxHeld) {
    drop_if(context.stretches, [](const Held& path) { return path.is_spare && !path.in_pair; });
  }
  held_.reserve(held_.size() + paths.size());
  for (const EdgePath& path : paths) hold(path, context);
  held_.shrink_to_fit();
}

void PathSet::drop_idle_spares(StretchBook& stretches) {
  if (!uses_pair_) return;
  drop_if(stretches, [](const Held& path) { return path.is_spare && path.is_idle; });
  held_.shrink_to_fit();
  for (Held& path : held_) path.is_idle = path.slot == kNoPath;
}

void PathSet::split_again(PathContext& context) {
  for (Held& path : held_) path.split_and_encode(context);
  edited_ = needs_choice_ = true;
}

void PathSet::rename_bundle(EdgeIndex old_name, EdgeIndex name, PathContext& context) {
  std::vector<EdgePath> renamed;
  for (const Held& path : held_) {
    if (std::ranges::count(path.edges, old_name) > 0)
      std::ranges::replace(renamed.emplace_back(path.edges), old_name, name);
  }
  drop_if(context.stretches, [&](const Held& path) { return std::ranges::count(renamed, path.edges) > 0; });
  for (Held& path : held_) {
    path.compared = path.overlapping = 0;
    const auto hop = std::ranges::find(path.edges, old_name);
    if (hop == path.edges.end()) continue;
    *hop = name;
    path.split_and_encode(context);
    edited_ = needs_choice_ = true;
  }
}

void PathSet::clear(StretchBook& stretches) {
  drop_if(stretches, [](const Held&) { return true; });
}

bool PathSet::drop_lost(const Renumbering& renumber, StretchBook& stretches) {
  const std::size_t before = held_.size();
  drop_if(stretches, [&](const Held& path) { return !renumber.keeps(path.edges); });
  return held_.size() != before;
}

void PathSet::renumber(const Renumbering& renumber) {
  for (Held& path : held_) renumber.apply(path.edges);
}

void PathSet::prefetch(Depth depth) const {
  const auto fetch = [](const auto& range) {
    constexpr std::size_t kCacheLine = 64;
    const std::span bytes = std::as_bytes(std::span(range));
    for (std::size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at]);
    if (!bytes.empty()) __builtin_prefetch(&bytes.back());
  };
  if (depth == Depth::kItself) return fetch(std::span(this, 1));
  if (depth == Depth::kPaths) return fetch(held_);
  for (const Held& path : held_) {
    fetch(path.edges);
    fetch(path.stretches);
    fetch(path.id);
  }
}

bool PathSet::choose(const PathContext& context) {
  const bool is_settled = context.views[kSettled] == context.views[kLatest];
  Indexes expected;
  Indexes usable;
  bool costs_changed = false;
  bool is_news = std::exchange(needs_choice_, false);
  for (std::size_t index = 0; index < held_.size(); ++index) {
    Held& path = held_[index];
    const Cost cost = path.carriable_cost(kLatest, context);
    costs_changed |= path.slot != kNoPath && cost != path.cost && cost != kUnusable;
    const bool is_usable =
        cost != kUnusable && (is_settled || path.carriable_cost(kSettled, context) != kUnusable);
    is_news |= std::exchange(path.cost, cost) != cost;
    is_news |= std::exchange(path.is_usable, is_usable) != is_usable;
    if (cost != kUnusable) expected.push_back(index);
    if (is_usable) usable.push_back(index);
  }
  if (!is_news) return false;
  const bool changed = seat(pick_carriers(usable, context), costs_changed, context.settings);
  expects_pair_ = uses_pair_;
  if ((!uses_pair_ || shared_risks_ > 0) && expected != usable) {
    const Pair pair = best_pair(expected, *context.views[kLatest]->shape);
    expects_pair_ = !pair.paths.empty();
    shared_risks_ = pair.shared_risks;
  }
  appraise(context.settings);
  return changed;
}

bool PathSet::overlap(std::uint8_t earlier, std::uint8_t later, const GraphShape& shape) {
  PLANTAIN_INVARIANT(earlier < later && later < kMaxHeld);
  Held& path = held_[earlier];
  const std::uint16_t bit = 1U << later;
  if ((path.compared & bit) == 0 && share_link(shape, path.edges, held_[later].edges))
    path.overlapping |= bit;
  path.compared |= bit;
  return (path.overlapping & bit) != 0;
}

// The cheapest of those that share the fewest risk groups. Among equals the pair in use stays.
PathSet::Pair PathSet::best_pair(const Indexes& candidates, const GraphShape& shape) {
  const auto rank = [this](std::uint8_t index) {
    return 4 * held_[index].cost - (held_[index].in_pair ? 1 : 0);
  };
  std::vector<RiskSet> risks(shape.risk_groups().empty() ? 0 : held_.size());
  const auto risks_of = [&](std::uint8_t index) -> const RiskSet& {
    if (risks[index].empty()) risks[index] = risks_on(shape, held_[index].edges);
    return risks[index];
  };
  Pair pair;
  Cost best = kUnusable;
  for (const auto* a = candidates.begin(); a != candidates.end(); ++a) {
    for (const auto* b = a + 1; b != candidates.end(); ++b) {
      const bool is_cheaper = rank(*a) + rank(*b) < best;
      if ((!is_cheaper && pair.shared_risks == 0) || overlap(*a, *b, shape)) continue;
      const std::size_t shared = risks.empty() ? 0 : in_both(risks_of(*a), risks_of(*b)).size();
      if (!pair.paths.empty() && shared >= pair.shared_risks + (is_cheaper ? 1 : 0)) continue;
      best = rank(*a) + rank(*b);
      pair = {held_[*a].cost <= held_[*b].cost ? Indexes{*a, *b} : Indexes{*b, *a}, shared};
    }
  }
  return pair;
}

// The pair first, if there is one.
PathSet::Indexes PathSet::pick_carriers(const Indexes& usable, const PathContext& context) {
  Pair pair = best_pair(usable, *context.views[kLatest]->shape);
  shared_risks_ = pair.shared_risks;
  Indexes carriers = std::move(pair.paths);
  uses_pair_ = !carriers.empty();
  is_content_ = uses_pair_ && shared_risks_ == 0;
  Cost shortest = kUnusable;
  for (const std::uint8_t index : usable) shortest = std::min(shortest, held_[index].cost);
  for (const std::uint8_t index : usable) {
    const Held& path = held_[index];
    const bool is_wanted =
        path.cost == shortest || (!path.is_spare && path.cost <= context.settings.cost_limit(shortest));
    if (is_wanted && carriers.size() < context.settings.max_paths &&
        std::find(carriers.begin(), carriers.end(), index) == carriers.end()) {
      carriers.push_back(index);
    }
  }
  return carriers;
}

bool PathSet::seat(const Indexes& carriers, bool costs_changed, const PathSettings& settings) {
  std::array<std::uint8_t, kMaxPaths> new_slots{};
  new_slots.fill(kNoPath);
  absl::InlinedVector<Carrier, kMaxPaths> seated;
  bool changed = std::exchange(edited_, false) || costs_changed;
  bool rebalance = std::exchange(has_new_settings_, false) || costs_changed;
  for (const std::uint8_t index : carriers) {
    const Held& path = held_[index];
    rebalance |= path.slot == kNoPath;
    if (path.slot != kNoPath) new_slots[path.slot] = seated.size();
    seated.push_back({path.cost, uses_pair_ && seated.size() < 2});
  }
  for (std::size_t index = 0; index < held_.size(); ++index) {
    const std::size_t place = std::find(carriers.begin(), carriers.end(), index) - carriers.begin();
    const std::uint8_t slot = place < carriers.size() ? place : kNoPath;
    const bool in_pair = uses_pair_ && place < 2;
    held_[index].is_idle &= slot == kNoPath;
    changed |= std::exchange(held_[index].slot, slot) != slot;
    changed |= std::exchange(held_[index].in_pair, in_pair) != in_pair;
  }
  if (!changed) return false;

  for (std::uint8_t& slot : buckets_) slot = slot == kNoPath ? kNoPath : new_slots[slot];
  if (seated.empty()) return true;
  // When paths have only been lost, the survivors keep their flows unless the pair needs some.
  const BucketCounts quotas = bucket_quotas(seated, settings);
  BucketCounts floors;
  for (const Carrier& carrier : seated) floors.push_back(carrier.in_pair ? kPairBuckets : 0);
  deal_buckets(buckets_, quotas, rebalance ? quotas : floors);
  return true;
}

void PathSet::appraise(const PathSettings& settings) {
  Cost shortest = kUnusable;
  Cost longest = 0;
  std::size_t planned = 0;
  for (const Held& path : held_) {
    if (path.is_spare) continue;
    shortest = std::min(shortest, path.cost);
    longest = std::max(longest, path.cost);
    ++planned;
  }
  has_spares_ = planned < held_.size();
  if (planned == 0 || longest == kUnusable) {
    cost_to_beat_ = kUnusable;
  } else {
    cost_to_beat_ =
        planned < settings.max_paths ? std::max(longest, settings.cost_limit(shortest) + 1) : longest;
  }
}

std::shared_ptr<const PathGroup> PathSet::group(PairStatus status) const {
  std::array<PathGroup::Member, kMaxPaths> members;
  std::size_t carriers = 0;
  for (const Held& path : held_) {
    if (path.slot == kNoPath) continue;
    members[path.slot] = {path.id, path.cost, path.in_pair};
    ++carriers;
  }
  return std::make_shared<const PathGroup>(status, std::span(members).first(carriers), buckets_);
}

bool PathSet::uses(EdgeIndex edge) const {
  return std::any_of(held_.begin(), held_.end(), [edge](const Held& path) {
    return std::find(path.edges.begin(), path.edges.end(), edge) != path.edges.end();
  });
}

EdgeUsers::Rows PathSet::rows_in(const EdgeUsers& users) const {
  EdgeUsers::Rows rows{};
  for (const Held& path : held_) users.add_rows(path.edges, rows);
  return rows;
}

}  // namespace plantain
