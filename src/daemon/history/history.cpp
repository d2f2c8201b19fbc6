#include "daemon/history/history.hpp"

#include <algorithm>
#include <utility>

#include "core/linkstate/goodbye.hpp"
#include "core/wire/down_links.hpp"
#include "core/wire/load_report.hpp"
#include "core/wire/prefix_groups.hpp"

namespace plantain {
namespace {

using Kind = RouterNews::Kind;

// A router counts up by ones. A new life begins beyond its reservation, at its clock, or with a leap (rule
// R3).
constexpr std::uint64_t kLeastStepToNewLife = 1 << 19;
// A change that no route has followed by then is hidden by a worse one.
constexpr Duration kLongestInstall = 2s;
constexpr Duration kAftermath = 1s;
// Routers that are lost or regained within this time make one event.
constexpr Duration kComparisonInterval = 200ms;

Cost cost_in(const Graph& graph, Address link) {
  const EdgeIndex edge = graph.shape->edge_at(link);
  return edge != kNoEdge ? graph.costs[edge] : kUnusable;
}

bool awaits_restart_of(const Advert& part, RouterId neighbor) {
  for (ByteReader reader(part.item(AdvertItem::kRestarting)); !reader.at_end();) {
    if (reader.read<RouterId>() == neighbor) return true;
  }
  return false;
}

std::optional<AdvertLink> first_link_in_use(const Advert& part, const Lsdb& database) {
  for (const AdvertLink link : part.links()) {
    if (database.listed_back(part.key().origin, link)) return link;
  }
  return std::nullopt;
}

}  // namespace

History::History(RouterId self, Instant now) : self_(self) { note(Kind::kStarted, now); }

void History::add(NetworkEvent::News news, Instant heard) {
  events_.push_back({heard, news});
  ++added_;
}

void History::await(Address link, const Source& source) {
  std::erase_if(awaited_, [&](const Awaited& earlier) { return earlier.link == link; });
  awaited_.push_back({added_, link, cost_in(source.installed, link), source.now});
}

// What a starting router is told of the network as it stands is no change.
void History::read(const Advert& advert, const Lsdb& database, const Graph& installed, Instant now) {
  const AdvertKey key = advert.key();
  const Advert* held = database.find(key);
  if (begins_new_life(advert) && !advert.is_retired() && key.origin != self_) {
    add(RouterNews{key.origin, Kind::kRestarted}, now);
    returns_[key.origin] = now;
  }
  if (key.part == kLoadPart) return read_load(advert, database, now);
  if (key.holds_prefixes()) return has_joined_ ? prefixes_.read(held, advert, now) : void();
  if (held == nullptr && key.part == 0 && has_joined_) add(RouterNews{key.origin, Kind::kJoined}, now);
  if (held == nullptr) return;
  const Source source{*held, advert, database, installed, now};
  if (advert.is_retired())
    return held->is_retired() ? void() : add(RouterNews{key.origin, Kind::kRetired}, now);
  if (key.origin != self_ && advert.lists_nothing() && !held->lists_nothing() &&
      is_goodbye(advert, database)) {
    // One that was cut off and has lost its ports says the same, but no link is in use, and it lifts no
    // drain.
    const std::optional<AdvertLink> link = first_link_in_use(*held, database);
    if (link || (held->is_drained() && !advert.is_drained())) {
      add(RouterNews{key.origin, Kind::kStopped}, now);
      return link ? await({key.origin, link->port}, source) : void();
    }
  }
  if (key.part == 0 && !held->is_retired()) read_router(source);
  read_links(source);
}

bool History::begins_new_life(const Advert& advert) {
  const std::size_t router = raw(advert.key().origin);
  if (router >= sequences_.size()) sequences_.resize(router + 1);
  const Sequence sequence = advert.version().sequence;
  Sequence& highest = sequences_[router];
  if (highest != Sequence{} && compare_sequences(sequence, highest) <= 0) return false;
  const Sequence before = std::exchange(highest, sequence);
  return has_joined_ && before != Sequence{} && raw(sequence) - raw(before) >= kLeastStepToNewLife;
}

bool History::is_just_back(RouterId router, Instant now) const {
  if (raw(router) < reach_.size() && reach_[raw(router)] == Reach::kLost) return true;
  const auto latest = returns_.find(router);
  return latest != returns_.end() && now < latest->second + kAftermath;
}

void History::read_router(const Source& source) {
  const RouterId router = source.advert.key().origin;
  const auto compare = [&](bool was, bool is, Kind if_set, Kind if_cleared) {
    if (was != is) add(RouterNews{router, is ? if_set : if_cleared}, source.now);
    return was != is;
  };
  compare(source.held.mode() == Mode::kMultipath, source.advert.mode() == Mode::kMultipath, Kind::kUpgraded,
          Kind::kMadeLegacy);
  if (compare(source.held.is_drained(), source.advert.is_drained(), Kind::kDrained, Kind::kUndrained)) {
    if (const auto link = first_link_in_use(source.advert, source.database))
      await(router == self_ ? link->far_end : Address{router, link->port}, source);
  }
  const GroupStates was = GroupStates::of(source.held);
  const GroupStates is = GroupStates::of(source.advert);
  compare(was.last_resort, is.last_resort, Kind::kPrefixesDrained, Kind::kPrefixesUndrained);
  compare(was.withholding, is.withholding, Kind::kPrefixesWithheld, Kind::kPrefixesReleased);
  if ((is.withdrawn & ~was.withdrawn).any()) add(RouterNews{router, Kind::kCircuitDown}, source.now);
  if ((was.withdrawn & ~is.withdrawn).any()) add(RouterNews{router, Kind::kCircuitUp}, source.now);
}

void History::read_links(const Source& source) {
  const AdvertLinks before = source.held.links();
  const AdvertLinks after = source.advert.links();
  for (const AdvertLink link : before) {
    if (const std::optional<AdvertLink> next = after.find(link.port); next != link) {
      const bool is_rewired = next && next->far_end != link.far_end;
      read_link(link, is_rewired ? std::nullopt : next, source);
      if (is_rewired) read_link(std::nullopt, next, source);
    }
  }
  for (const AdvertLink link : after) {
    if (!before.find(link.port)) read_link(std::nullopt, link, source);
  }
}

// A link is as bad as its worse end says, so of two ends that tell of one change only one makes an event.
void History::read_link(const std::optional<AdvertLink>& was, const std::optional<AdvertLink>& is,
                        const Source& source) {
  const AdvertLink link = is ? *is : *was;
  const Address near{source.advert.key().origin, link.port};
  if (was && is && was->cost != is->cost) {
    add(CostNews{near, link.far_end, was->cost, is->cost}, source.now);
    await(near, source);
  }
  const LinkGrade back = grade_of(source.database.listed_back(near.router, link));
  LinkNews news{near, link.far_end, std::max(grade_of(was), back), std::max(grade_of(is), back)};
  if (news.was == news.is) return;
  if (grade_of(is) == LinkGrade::kLossy) news.loss_degree = raw(link.condition) - raw(LinkCondition::kLossy);
  if (is) news.proof = is->proof;
  if (!is && awaits_restart_of(source.advert, link.far_end.router))
    news.cause = LinkCause::kNeighborRestarted;
  if (near.router == self_) news.cause = causes_[raw(near.port)];
  news.is_late = is_just_back(grade_of(is) < back ? link.far_end.router : near.router, source.now);
  add(news, source.now);
  await(std::min(near, link.far_end), source);
}

void History::read_load(const Advert& advert, const Lsdb& database, Instant now) {
  const RouterId router = advert.key().origin;
  const auto tell = [&](const LinkPrice& load) {
    const Advert* part = database.find({router, part_of(load.port)});
    if (const auto link = part != nullptr ? part->links().find(load.port) : std::nullopt)
      add(LoadNews{{router, load.port}, link->far_end, load.is_full, load.fullness_percent, load.rate}, now);
  };
  LoadReport report = decode_load_report(advert.content());
  for (auto full = full_links_.lower_bound({router}); full != full_links_.end() && full->router == router;
       ++full) {
    if (std::ranges::count(report, full->port, &LinkPrice::port) == 0) report.push_back({full->port});
  }
  for (const LinkPrice& load : report) {
    const Address link{router, load.port};
    if (load.is_full ? full_links_.insert(link).second : full_links_.erase(link) != 0) tell(load);
  }
}

void History::note_table(const ForwardingTable& table, const Graph& installed, Instant now) {
  if (routes_ != table.routes) {
    if (routes_changed_ != kNever && hides_a_change(*table.routes)) compare_reach();
    routes_ = table.routes;
    routes_changed_ = now;
  }
  if (std::exchange(prefix_table_, table.prefixes) != table.prefixes) prefixes_.note_installed(now);
  note_installed(installed, now);
}

void History::note_installed(const Graph& installed, Instant now) {
  std::erase_if(awaited_, [&](const Awaited& each) {
    const std::uint64_t later = added_ - each.number;
    if (later >= events_.size() || now > each.heard + kLongestInstall) return true;
    if (cost_in(installed, each.link) == each.cost) return false;
    events_[events_.size() - 1 - later].installed_after_ms = (now - each.heard) / 1.0ms;
    return true;
  });
}

void History::note_losses(std::uint64_t dropped, std::uint64_t downgraded, Instant now) {
  const Instant from = std::exchange(losses_noted_, now) - kAftermath;
  if (dropped == 0 && downgraded == 0) return;
  const auto charge = [&](NetworkEvent& event) {
    if (event.heard <= from) return;
    event.dropped += dropped;
    event.downgraded += downgraded;
  };
  prefixes_.for_each_open(charge);
  for (auto event = events_.rbegin(); event != events_.rend() && event->heard > from - PrefixTally::kLongest;
       ++event)
    charge(*event);
}

std::vector<ReachNews> History::advance(Instant now) {
  for (const NetworkEvent& event : prefixes_.take_finished(now)) {
    events_.push_back(event);
    ++added_;
  }
  if (routes_changed_ != kNever && now >= next_comparison_) {
    next_comparison_ = now + kComparisonInterval;
    compare_reach();
  }
  return std::exchange(untold_, {});
}

// Whether a router has been lost or regained since the last comparison, and `next` takes that back.
bool History::hides_a_change(const RouteTable& next) const {
  for (std::size_t id = 0; id < reach_.size(); ++id) {
    const auto router = static_cast<RouterId>(id);
    const bool was_reachable = reach_[id] == Reach::kReached;
    if (reach_[id] != Reach::kNotYet && reaches(*routes_, router) != was_reachable &&
        reaches(next, router) == was_reachable)
      return true;
  }
  return false;
}

void History::compare_reach() {
  std::vector<ReachNews> found{{.is_reachable = false}, {.is_reachable = true}};
  reach_.resize(std::max(reach_.size(), routes_->size()));
  for (std::size_t id = 0; id < reach_.size(); ++id) {
    const bool is_reachable = reaches(*routes_, static_cast<RouterId>(id));
    if (is_reachable == (reach_[id] == Reach::kReached)) continue;
    has_joined_ = true;
    if (std::exchange(reach_[id], is_reachable ? Reach::kReached : Reach::kLost) == Reach::kNotYet) continue;
    if (is_reachable) returns_[static_cast<RouterId>(id)] = routes_changed_;
    ReachNews& news = found[is_reachable];
    if (news.count < news.first.size()) news.first[news.count] = static_cast<RouterId>(id);
    ++news.count;
  }
  for (const ReachNews& news : found) {
    if (news.count == 0) continue;
    add(news, routes_changed_);
    untold_.push_back(news);
  }
  routes_changed_ = kNever;
}

std::vector<NetworkEvent> History::since(Instant time, std::size_t most) const {
  auto first = events_.end();
  // News of prefixes is added late, so it may be older than what lies before it.
  while (first != events_.begin() && most > 0) most -= !std::holds_alternative<PrefixNews>((--first)->news);
  std::vector<NetworkEvent> found;
  const auto is_wanted = [&](const NetworkEvent& event) { return event.heard >= time; };
  std::copy_if(first, events_.end(), std::back_inserter(found), is_wanted);
  std::ranges::copy_if(prefixes_.unfinished(), std::back_inserter(found), is_wanted);
  return found;
}

}  // namespace plantain
