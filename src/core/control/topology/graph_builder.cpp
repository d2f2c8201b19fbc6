#include "core/control/topology/graph_builder.hpp"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/routing/edge_penalty.hpp"
#include "core/wire/accusations.hpp"
#include "core/wire/features.hpp"
#include "core/wire/port_labels.hpp"

namespace plantain {
namespace {

// Reshaping takes time in proportion to the network, so a cold start spaces it out in proportion too.
constexpr Duration kReshapeGapPerRouter = 60us;
// A machine that is short of CPU stretches the gap, but a new link must still be in use within 2 s.
constexpr Duration kLongestStretchedGap = 700ms;
constexpr Duration kLongestCatchingUp = 500ms;
// Once no new link has come for this long, there is nothing to wait for.
constexpr Duration kLull = 150ms;
// News of one part in this many, between two turns, is more than 200 changes a second bring.
constexpr std::size_t kTorrentShare = 32;

constexpr Cost penalty_of(LinkCondition condition) {
  if (is_lossy(condition)) return kLossyPenalty << (raw(condition) - raw(LinkCondition::kLossy));
  if (condition == LinkCondition::kSuspect) return kSuspectPenalty;
  return condition == LinkCondition::kDrained ? kDrainedPenalty : 0;
}
static_assert(kMaxHops * (kDrainedPenalty + kMaxLinkCost) < kLossyPenalty);
static_assert(kMaxHops * (penalty_of(lossy_condition(kLossDegrees - 1)) + kMaxLinkCost) < kSuspectPenalty);
static_assert(kSuspectPenalty + kMaxLinkCost < kUnusable / kMaxHops);

// A router counts from zero again when it restarts.
constexpr bool shows_new_alarm(std::uint8_t before, std::uint8_t count) {
  return count != before && (count != 0 || before == UINT8_MAX);
}

// The links that both ends list, and each old one whose ports none of those has taken.
std::vector<Link> links_of(const std::vector<Link>& listed, const GraphShape* old) {
  std::vector<Link> links;
  std::vector<bool> taken(listed.size());
  std::vector<std::uint32_t> starts(listed.empty() ? 0 : raw(listed.back().a.router) + 2);  // By router.
  for (const Link& link : listed) ++starts[raw(link.a.router) + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  const auto find = [&](Address end) -> std::ptrdiff_t {
    const std::size_t router = raw(end.router);
    if (router + 1 >= starts.size()) return -1;
    for (std::uint32_t index = starts[router]; index < starts[router + 1]; ++index) {
      if (listed[index].a == end) return index;
    }
    return -1;
  };
  for (std::size_t i = 0; i < listed.size(); ++i) {
    const auto back = listed[i].a < listed[i].b ? find(listed[i].b) : -1;
    if (back < 0 || listed[back].b != listed[i].a) continue;
    links.push_back(listed[i]);
    taken[i] = taken[back] = true;
  }
  const auto is_free = [&](Address end) {
    const auto index = find(end);
    return index < 0 || !taken[index];
  };
  for (EdgeIndex edge = 0; old != nullptr && edge < old->edges().size(); ++edge) {
    const Link link{old->near_end(edge), old->far_end(edge)};
    if (link.a < link.b && is_free(link.a) && is_free(link.b)) links.push_back(link);
  }
  return links;
}

}  // namespace

GraphBuilder::GraphBuilder(RouterId self, const Lsdb& database, Instant now)
    : self_(self), database_(database), graph_{.features = kFeatures} {
  reshape(now);
}

void GraphBuilder::read(AdvertKey key, Instant now) {
  if (key.part == 0) read_features(*database_.find(key));
  if (key.part == 0) read_accusations(*database_.find(key));
  const GraphShape& shape = *graph_.shape;
  const auto node = shape.node_of(key.origin);
  reads_ += needs_reshape_;
  if (!node) lull_at_ = now + kLull;
  if (!node && needs_reshape_) return;
  const Advert& advert = *database_.find(key);
  if (node) {
    std::vector<EdgeIndex> relisted;
    list(*node, advert, now, &relisted);
    for (const EdgeIndex edge : relisted) reprice_link(edge);
    needs_reshape_ |= advert.is_retired();
  }
  for (const AdvertLink link : advert.links()) {
    const EdgeIndex edge = node ? shape.edge_at(*node, link.port) : kNoEdge;
    if (edge != kNoEdge && shape.far_end(edge) == link.far_end) continue;
    lull_at_ = now + kLull;
    needs_reshape_ = needs_reshape_ || database_.listed_back(key.origin, link);
  }
  // The links of a router that was retired may have come before the part that takes it back.
  for (std::uint16_t part = 1; !node && key.part == 0 && !advert.is_retired() && part < kLinkParts; ++part) {
    const Advert* other = database_.find({key.origin, part});
    if (other == nullptr) continue;
    for (const AdvertLink link : other->links())
      needs_reshape_ = needs_reshape_ || database_.listed_back(key.origin, link);
  }
}

// Rule L16. One that is answered before this router hears of it is an alarm that it has missed (rule R10).
void GraphBuilder::read_accusations(const Advert& first_part) {
  const GraphShape& shape = *graph_.shape;
  const auto for_each_edge = [&](RouterId router, const auto& act) {
    const std::optional<NodeIndex> node = shape.node_of(router);
    for (EdgeIndex edge = node ? shape.first_edge(*node) : 0; node && edge < shape.end_edge(*node); ++edge)
      act(edge);
  };
  if (lost_ != database_.lost()) {
    std::vector<RouterId> changed;
    std::ranges::set_symmetric_difference(lost_, database_.lost(), std::back_inserter(changed));
    lost_ = database_.lost();
    for (const RouterId router : changed)
      for_each_edge(router, [this](EdgeIndex edge) { reprice_link(edge); });
  }
  for (const auto& [router, sequence] : accusations_in(first_part)) {
    if (std::exchange(last_accused_[router], sequence) == sequence || lost_.contains(router)) continue;
    for_each_edge(router, [&](EdgeIndex edge) {
      missed_alarms_.insert(missed_alarms_.end(), {edge, shape.edges()[edge].reverse});
      changed_ = true;
    });
  }
}

void GraphBuilder::read_labels(AdvertKey key) {
  StatedLabels stated = decode_labels(*database_.find(key));
  if (stated == StatedLabels{}) {
    needs_reshape_ |= labels_.erase(key) != 0;
  } else if (StatedLabels& held = labels_[key]; held != stated) {
    held = std::move(stated);
    needs_reshape_ = true;
  }
}

StatedLabels GraphBuilder::all_labels() const {
  StatedLabels all;
  for (const auto& [key, stated] : labels_) {
    all.tags.insert(all.tags.end(), stated.tags.begin(), stated.tags.end());
    all.risk_groups.insert(all.risk_groups.end(), stated.risk_groups.begin(), stated.risk_groups.end());
    std::ranges::copy(stated.stock_routers, std::back_inserter(all.stock_routers));
  }
  return all;
}

// Every router in the database counts, alive or not. Shapes would not do: they keep a dead router only in
// those that saw it alive.
void GraphBuilder::read_features(const Advert& first_part) {
  const std::uint32_t missing = first_part.is_retired() ? 0 : kFeatures & ~features_of(first_part);
  const RouterId origin = first_part.key().origin;
  const auto known = missing_features_.find(origin);
  const std::uint32_t missed = known != missing_features_.end() ? known->second : 0;
  if (missing == missed) return;
  missing == 0 ? void(missing_features_.erase(known)) : void(missing_features_[origin] = missing);
  std::uint32_t common = kFeatures;
  for (unsigned bit = 0; bit < routers_missing_.size(); ++bit) {
    routers_missing_[bit] += static_cast<int>(missing >> bit & 1U) - static_cast<int>(missed >> bit & 1U);
    if (routers_missing_[bit] > 0) common &= ~(1U << bit);
  }
  if (std::exchange(graph_.features, common) == common) return;
  changed_ = true;
  for (EdgeIndex edge = 0; edge < listings_.size(); ++edge) reprice_link(edge);
}

std::vector<RouterId> GraphBuilder::routers_without(std::uint32_t feature) const {
  std::vector<RouterId> routers;
  for (const auto& [router, missing] : missing_features_) {
    if ((missing & feature) != 0) routers.push_back(router);
  }
  return routers;
}

void GraphBuilder::list(NodeIndex node, const Advert& advert, Instant now, std::vector<EdgeIndex>* relisted) {
  const bool was_drained = drained_[node];
  const AdvertKey key = advert.key();
  const GraphShape& shape = *graph_.shape;
  if (key.part == 0) {
    changed_ = changed_ || graph_.modes[node] != advert.mode();
    graph_.modes[node] = advert.mode();
    drained_[node] = advert.is_drained();
  }
  const AdvertLinks links = advert.links();
  const ByteView counts = advert.item(AdvertItem::kAlarmCounts);
  const ByteView standby = advert.item(AdvertItem::kStandby);
  for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
    const PortNumber port = shape.edges()[edge].port;
    // The first part's drain covers the links of all parts.
    if (relisted != nullptr && drained_[node] != was_drained) relisted->push_back(edge);
    if (part_of(port) != key.part) continue;
    const std::optional<AdvertLink> link = links.find(port);
    const bool listed = link && link->far_end == shape.far_end(edge);
    const std::size_t place = raw(port) % kPortsPerPart;
    const std::uint8_t alarms = place < counts.size() ? counts[place] : 0;
    const Listing next =
        listed ? Listing{link->cost, link->condition, alarms, is_standby(standby, port)} : Listing{};
    if (listed && listings_[edge].cost != 0 && shows_new_alarm(listings_[edge].alarms, alarms) &&
        next.condition != LinkCondition::kSuspect) {
      missed_alarms_.insert(missed_alarms_.end(), {edge, shape.edges()[edge].reverse});
      changed_ = true;
    }
    watch_alarm(edge, next, now);
    if (relisted != nullptr && listings_[edge] != next) relisted->push_back(edge);
    listings_[edge] = next;
  }
}

void GraphBuilder::reprice_link(EdgeIndex out) {
  for (const EdgeIndex edge : {out, graph_.shape->edges()[out].reverse}) {
    const Cost cost = price(edge);
    changed_ = changed_ || graph_.costs[edge] != cost;
    graph_.costs.set(edge, cost);
  }
}

void GraphBuilder::watch_alarm(EdgeIndex edge, const Listing& next, Instant now) {
  const bool is_suspect = next.condition == LinkCondition::kSuspect;
  if (is_suspect == (listings_[edge].condition == LinkCondition::kSuspect)) return;
  const Address link = graph_.shape->near_end(edge);
  if (is_suspect) {
    alarms_.raised(link, now);
  } else if (next.cost == 0 || is_lossy(next.condition)) {
    alarms_.confirmed(link);
  } else {
    alarms_.cleared(link, now);
  }
}

Cost GraphBuilder::price(EdgeIndex index) const {
  const Edge& edge = graph_.shape->edges()[index];
  const Listing& near = listings_[index];
  const Listing& far = listings_[edge.reverse];
  const bool is_dearest = std::max(near.cost, far.cost) == kMaxLinkCost;
  const GraphShape& shape = *graph_.shape;
  const bool has_lost_end =
      !lost_.empty() && (lost_.contains(shape.id_of(edge.from)) || lost_.contains(shape.id_of(edge.to)));
  const LinkCondition least = has_lost_end ? LinkCondition::kSuspect
                              : is_dearest ? LinkCondition::kDrained
                                           : LinkCondition::kClean;
  // While an older router is in the database, 0.10.0 goes by its features, and all must price links alike.
  const EdgePenalty penalty{
      .of_link = penalty_of(std::max({near.condition, far.condition, least})),
      .leaves_other_drained_router = drained_[edge.from] && shape.id_of(edge.from) != self_,
      .enters_drained_self = drained_[edge.to] && shape.id_of(edge.to) == self_,
      .is_standby = (near.standby || far.standby) && (graph_.features & kStandbyLinks) != 0,
      .adds_drains = (graph_.features & kAddsDrains) != 0};
  return near.cost != 0 && far.cost != 0 ? near.cost + penalty.total() : kUnusable;
}

void GraphBuilder::reshape(Instant now) {
  std::vector<const Advert*> parts;
  absl::btree_set<RouterId> retired;
  std::vector<Link> listed;  // In order of the near end, as the database is.
  for (const auto& [key, advert] : database_.adverts()) {
    if (!key.holds_links()) continue;
    if (advert.is_retired()) retired.insert(key.origin);
    parts.push_back(&advert);
    for (const AdvertLink link : advert.links()) {
      listed.push_back({{key.origin, link.port}, link.far_end});
    }
  }
  std::vector<Link> links = links_of(listed, graph_.shape.get());
  std::erase_if(links, [&](const Link& link) {
    return retired.contains(link.a.router) || retired.contains(link.b.router);
  });
  std::vector<bool> is_linked(std::size_t{1} << 16);
  std::vector<RouterId> routers;
  const auto add = [&](RouterId id) {
    if (!is_linked[raw(id)]) routers.push_back(id);
    is_linked[raw(id)] = true;
  };
  add(self_);
  for (const Link& link : links) {
    add(link.a.router);
    add(link.b.router);
  }

  graph_.shape = std::make_shared<GraphShape>(std::move(routers), links, all_labels());
  const std::size_t nodes = graph_.shape->node_count();
  graph_.modes.assign(nodes, Mode::kLegacy);
  listings_.assign(graph_.shape->edges().size(), {});
  drained_.assign(nodes, false);
  for (const Advert* advert : parts) {
    if (const auto node = graph_.shape->node_of(advert->key().origin)) list(*node, *advert, now);
  }
  std::vector<Cost> costs(listings_.size());
  for (EdgeIndex edge = 0; edge < costs.size(); ++edge) costs[edge] = price(edge);
  graph_.costs = EdgeCosts(costs);
  changed_ = true;
  needs_reshape_ = false;
  lull_at_ = now + kLull;
  missed_alarms_.clear();
}

// A late router does not build on a database that is still pouring in: it would only get later (rule O5).
bool GraphBuilder::is_catching_up(Instant now, double slowness) {
  const std::size_t parts = database_.adverts().size();
  if (now >= catching_up_until_ && std::exchange(reads_, 0) > parts / kTorrentShare && slowness > 1) {
    catching_up_until_ = now + std::min<Duration>(parts * kReshapeGapPerRouter, kLongestCatchingUp);
  }
  return now < catching_up_until_;
}

GraphPtr GraphBuilder::take_graph(Instant now, double slowness, Pace pace) {
  const auto has_turn = [&] {
    return now >= lull_at_ || (reshapes_.allows(now) && !is_catching_up(now, slowness));
  };
  if (needs_reshape_ && (pace == Pace::kAtOnce || (pace == Pace::kSpaced && has_turn()))) {
    reshape(now);
    const Duration usual = graph_.shape->node_count() * kReshapeGapPerRouter;
    const auto stretched = std::chrono::duration_cast<Duration>(usual * slowness);
    reshapes_.note_turn(std::max(usual, std::min(stretched, kLongestStretchedGap)), now);
  }
  return std::exchange(changed_, false) ? std::make_shared<Graph>(graph_) : nullptr;
}

}  // namespace plantain
