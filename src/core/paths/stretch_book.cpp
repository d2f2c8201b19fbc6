#include "core/paths/stretch_book.hpp"

#include <xxhash.h>

#include <algorithm>

namespace plantain {
namespace {

// The floor is forgotten when more than one stretch in this many is carried but not firm.
constexpr std::size_t kStaleFloorRatio = 3;

constexpr std::size_t kFewChanges = 16;

std::uint64_t bloom_bits(EdgeIndex edge) {
  const std::uint64_t hash = edge * 0x9E37'79B9'7F4A'7C15;
  return std::uint64_t{1} << edge % 64 | std::uint64_t{1} << (hash >> 58U) |
         std::uint64_t{1} << (hash >> 52U) % 64;
}

std::uint64_t bloom(EdgeSpan edges) {
  std::uint64_t bits = 0;
  for (const EdgeIndex edge : edges) bits |= bloom_bits(edge);
  return bits;
}

GraphPtr cheaper_of(const Graph& a, const Graph& b) {
  auto graph = std::make_shared<Graph>(a);
  for (const EdgeIndex edge : edges_with_other_cost(a, b)) {
    graph->costs.set(edge, std::min(a.costs[edge], b.costs[edge]));
  }
  return graph;
}

std::uint32_t hash_of(EdgeSpan edges) { return XXH3_64bits(edges.data(), edges.size_bytes()); }

}  // namespace

StretchBook::Id StretchBook::acquire(EdgeSpan edges) {
  const std::uint32_t hash = hash_of(edges);
  auto entry = ids_.lower_bound(hash);
  for (; entry != ids_.end() && entry->first == hash; ++entry) {
    Stretch& held = stretches_[entry->second];
    if (!std::equal(edges.begin(), edges.end(), held.edges.begin(), held.edges.end())) continue;
    ++held.users;
    return entry->second;
  }
  if (free_.empty()) {
    free_.push_back(stretches_.size());
    stretches_.emplace_back();
    for (std::vector<SweepVerdict>& layer : verdicts_) layer.emplace_back();
  }
  const Id id = free_.back();
  free_.pop_back();
  stretches_[id].edges.assign(edges.begin(), edges.end());
  stretches_[id].users = 1;
  for (const EdgeIndex edge : edges) watch(edge);
  infirm_.reset();
  ids_.insert(entry, {hash, id});
  new_.push_back(id);
  return id;
}

void StretchBook::release(Id id) {
  if (--stretches_[id].users != 0) return;
  auto entry = ids_.lower_bound(hash_of(stretches_[id].edges));
  while (entry->second != id) ++entry;
  ids_.erase(entry);
  for (std::vector<SweepVerdict>& layer : verdicts_) layer[id] = {};
  stretches_[id].edges.clear();
  stretches_[id].rivals.clear();
  free_.push_back(id);
  infirm_.reset();
}

void StretchBook::watch(EdgeIndex edge) {
  was_watched_.resize(std::max<std::size_t>(was_watched_.size(), edge + 1));
  was_watched_[edge] = true;
}

// Most changes stay above the floor, on links that no stretch has to do with.
std::vector<StretchBook::Id> StretchBook::concerned_by(const Views& views, const ViewChanges& changed) {
  for (const View view : kViews) {
    for (const EdgeIndex edge : changed[view]) {
      if ((edge < was_watched_.size() && was_watched_[edge]) ||
          views[view]->costs[edge] < floor_->costs[edge])
        return held();
    }
  }
  if (!infirm_) {
    infirm_ = held();
    std::erase_if(*infirm_, [this](Id id) {
      return std::ranges::all_of(kViews,
                                 [&](View view) { return !is_carried(id, view) || is_firm(id, view); });
    });
  }
  return infirm_->size() * kStaleFloorRatio > ids_.size() ? held() : *infirm_;
}

void StretchBook::judge_new(const Views& views, const Graph* carried_in) {
  std::erase_if(new_, [this](Id id) { return stretches_[id].users == 0; });
  if (new_.empty()) return;
  if (!floor_) floor_ = cheaper_of(*views[kLatest], *views[kSettled]);
  for (const Layer layer : {kFloor, Layer{kLatest}, Layer{kSettled}}) {
    const Graph& graph = layer == kFloor ? *floor_ : *views[layer];
    if (carried_in == nullptr) {
      for (const Id id : new_) judge(id, layer, graph);
    } else {
      for (const Id id : new_) verdicts_[layer][id] = if_carried(*carried_in, id);
      follow_layer(new_, layer, *carried_in, graph, edges_with_other_cost(*carried_in, graph));
    }
  }
  new_.clear();
  flipped_.clear();
}

std::vector<StretchBook::Flip> StretchBook::follow(const Views& before, const Views& after,
                                                   const ViewChanges& changed) {
  if (!floor_) return {};
  const std::vector<Id> ids = concerned_by(after, changed);
  follow_floor(ids, after, changed);
  follow_layer(ids, kLatest, *before[kLatest], *after[kLatest], changed[kLatest]);
  if (after[kSettled] != after[kLatest]) {
    follow_layer(ids, kSettled, *before[kSettled], *after[kSettled], changed[kSettled]);
  } else {
    for (const Id id : ids) {
      if (is_carried(id, kSettled) != is_carried(id, kLatest)) flipped_.emplace_back(id, kSettled);
      verdicts_[kSettled][id] = verdicts_[kLatest][id];
    }
  }
  return std::exchange(flipped_, {});
}

void StretchBook::follow_floor(std::span<const Id> ids, const Views& views, const ViewChanges& changed) {
  const std::size_t infirm = std::count_if(
      ids.begin(), ids.end(), [this](Id id) { return is_carried(id, kLatest) && !is_firm(id, kLatest); });
  GraphPtr floor =
      infirm * kStaleFloorRatio > ids_.size() ? cheaper_of(*views[kLatest], *views[kSettled]) : floor_;
  for (const View view : kViews) {
    const auto is_below = [&](EdgeIndex edge) { return views[view]->costs[edge] < floor->costs[edge]; };
    if (std::any_of(changed[view].begin(), changed[view].end(), is_below))
      floor = cheaper_of(*floor, *views[view]);
  }
  const GraphPtr before = std::exchange(floor_, floor);
  follow_layer(ids, kFloor, *before, *floor, edges_with_other_cost(*before, *floor));
}

std::vector<StretchBook::Flip> StretchBook::renumber(const Renumbering& renumber, const Views& views) {
  if (!floor_) return {};
  floor_ = renumber.apply(*floor_, *views[kLatest]);
  ids_.clear();
  was_watched_.clear();
  infirm_.reset();
  for (const Id id : held()) {
    for (EdgeIndex& edge : stretches_[id].edges) watch(edge = renumber(edge));
    ids_.emplace(hash_of(stretches_[id].edges), id);
    stretches_[id].rivals.clear();
    for (const Layer layer : {kFloor, Layer{kLatest}, Layer{kSettled}}) {
      const Graph& graph = layer == kFloor ? *floor_ : *views[layer];
      if (verdicts_[layer][id].is_carried()) {
        verdicts_[layer][id] = if_carried(graph, id);
      } else {
        judge(id, layer, graph);
      }
    }
  }
  return std::exchange(flipped_, {});
}

StretchBook::SweepVerdict StretchBook::if_carried(const Graph& graph, Id id) const {
  const EdgeSpan edges = stretches_[id].edges;
  const Cost cost = clean_cost(graph, edges);
  return {bloom(edges), cost == kUnusable ? 0 : static_cast<std::uint32_t>(cost),
          graph.shape->edges()[edges.front()].from, graph.shape->edges()[edges.back()].to};
}

bool StretchBook::is_firm(Id id, Layer layer) const {
  return layer != kFloor && verdicts_[layer][id].cost == verdicts_[kFloor][id].cost;
}

void StretchBook::judge(Id id, Layer layer, const Graph& graph) {
  const EdgeSpan edges = stretches_[id].edges;
  SweepVerdict& verdict = verdicts_[layer][id];
  const bool was_carried = verdict.is_carried();
  const std::uint32_t cost_before = verdict.cost;
  const auto carries = [id](const std::vector<SweepVerdict>& verdicts) { return verdicts[id].is_carried(); };
  if (std::all_of(verdicts_.begin(), verdicts_.end(), carries)) stretches_[id].rivals.clear();
  verdict = if_carried(graph, id);
  if (verdict.is_carried() && !is_firm(id, layer)) {
    to_centre_.fill(graph, verdict.last, Ball::Direction::kToCentre, verdict.cost,
                    Ball::Enough{verdict.first});
    std::size_t hop = 0;
    for (NodeIndex node = verdict.first; node != verdict.last; ++hop) {
      const EdgeIndex edge = to_centre_.next_hop(graph, node);
      if (hop >= edges.size() || edge != edges[hop]) verdict.cost = 0;
      verdict.watched |= bloom_bits(edge);
      watch(edge);
      FewEdges& rivals = stretches_[id].rivals;
      if (!verdict.is_carried() && std::count(rivals.begin(), rivals.end(), edge) == 0)
        rivals.push_back(edge);
      node = graph.shape->edges()[edge].to;
    }
  }
  if (verdict.cost != cost_before) infirm_.reset();
  if (layer != kFloor && verdict.is_carried() != was_carried)
    flipped_.emplace_back(id, static_cast<View>(layer));
}

void StretchBook::follow_layer(std::span<const Id> ids, Layer layer, const Graph& before, const Graph& after,
                               EdgeSpan changed) {
  if (changed.empty()) return;
  // A few edges are tried one by one, which lets far fewer stretches through than all their bits at once.
  absl::InlinedVector<std::uint64_t, kFewChanges> few;
  for (std::size_t index = 0; changed.size() <= kFewChanges && index < changed.size(); ++index)
    few.push_back(bloom_bits(changed[index]));
  const auto may_be_touched = [&, any = bloom(changed)](std::uint64_t watched) {
    return (watched & any) != 0 && (few.empty() || std::ranges::any_of(few, [&](std::uint64_t bits) {
                                      return (watched & bits) == bits;
                                    }));
  };
  const auto any_changed = [&](EdgeSpan edges) {
    return std::any_of(edges.begin(), edges.end(),
                       [&](EdgeIndex edge) { return before.costs[edge] != after.costs[edge]; });
  };
  std::vector<Id> exposed;
  for (const Id id : ids) {
    const SweepVerdict& verdict = verdicts_[layer][id];
    const Stretch& stretch = stretches_[id];
    if (may_be_touched(verdict.watched) && (any_changed(stretch.edges) || any_changed(stretch.rivals))) {
      judge(id, layer, after);
    } else if (verdict.is_carried() && !is_firm(id, layer)) {
      exposed.push_back(id);
    }
  }
  EdgePath cheaper;
  for (const EdgeIndex edge : changed) {
    if (after.costs[edge] < before.costs[edge]) cheaper.push_back(edge);
  }
  if (exposed.size() > cheaper.size()) {
    std::vector<Id> suspects;
    for (const EdgeIndex edge : cheaper) add_suspects(exposed, layer, after, edge, suspects);
    std::sort(suspects.begin(), suspects.end());
    exposed.assign(suspects.begin(), std::unique(suspects.begin(), suspects.end()));
  }
  for (const Id id : exposed) judge(id, layer, after);
}

// A cheaper edge breaks a stretch only if the way round by that edge costs no more than the stretch. Two
// balls about the edge tell that for all stretches at once. One end of such a stretch is within half its
// cost, so the balls start at that size and grow only as far as the stretches found in them need.
void StretchBook::add_suspects(std::span<const Id> ids, Layer layer, const Graph& graph, EdgeIndex cheaper,
                               std::vector<Id>& suspects) {
  const std::vector<SweepVerdict>& verdicts = verdicts_[layer];
  const Edge& edge = graph.shape->edges()[cheaper];
  const Cost cost = graph.costs[cheaper];
  Cost longest = 0;
  for (const Id id : ids) longest = std::max<Cost>(longest, verdicts[id].cost);
  if (cost > longest) return;

  const Cost half = (longest - cost) / 2;
  to_centre_.fill(graph, edge.from, Ball::Direction::kToCentre, half);
  from_centre_.fill(graph, edge.to, Ball::Direction::kFromCentre, half);
  Cost to_radius = half;
  Cost from_radius = half;
  const auto spare = [cost](Cost stretch, Cost end) {
    return stretch - std::min(stretch, add_costs(end, cost));
  };
  for (const Id id : ids) {
    from_radius = std::max(from_radius, spare(verdicts[id].cost, to_centre_.distance(verdicts[id].first)));
    to_radius = std::max(to_radius, spare(verdicts[id].cost, from_centre_.distance(verdicts[id].last)));
  }
  if (to_radius > half) to_centre_.fill(graph, edge.from, Ball::Direction::kToCentre, to_radius);
  if (from_radius > half) from_centre_.fill(graph, edge.to, Ball::Direction::kFromCentre, from_radius);
  std::copy_if(ids.begin(), ids.end(), std::back_inserter(suspects), [&](Id id) {
    const Cost ends =
        add_costs(to_centre_.distance(verdicts[id].first), from_centre_.distance(verdicts[id].last));
    return add_costs(ends, cost) <= verdicts[id].cost;
  });
}

std::vector<StretchBook::Id> StretchBook::held() const {
  std::vector<Id> ids;
  ids.reserve(stretches_.size());
  for (Id id = 0; id < stretches_.size(); ++id) {
    if (verdicts_[kLatest][id].watched != 0) ids.push_back(id);
  }
  return ids;
}

}  // namespace plantain
