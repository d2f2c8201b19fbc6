#include "core/control/prefixes/expected_routers.hpp"

#include <algorithm>

#include "core/linkstate/goodbye.hpp"

namespace plantain {
namespace {

// For news that is on its way. With a dead link's 800 ms it is well within 2 s.
constexpr Duration kGrace = 500ms;
// A link can stay up at one end for good.
constexpr Duration kWorthOfHalfALink = kGrace;
constexpr Duration kLookInterval = kGrace / 5;
// Time to sync a full table over the slowest link.
constexpr Duration kLongestExpectation = 120s;
// For a router whose own advertisement has yet to come.
constexpr Duration kLongestUnheard = 10s;
// A router that stops cannot say whether it will start again.
constexpr Duration kTimeToRestart = 1s;
// Until then a router that is back may not know who is on its other links.
constexpr Duration kLongestHandshake = 1s;

}  // namespace

void ExpectedRouters::read(const Advert& part, Instant now) {
  for (const RouterId router : restarting_in(part))
    restarting_[router] = {part.key().origin, router, now, now + kGrace};
  if (part.key().part == 0)
    part.origin_is_returning() ? void(returning_.insert(part.key().origin))
                               : void(returning_.erase(part.key().origin));
  if (part.key().origin == self_) own_links_changed_ = now;
  if (const Advert* first = database_.find({part.key().origin, 0})) note_presence(*first);
  if (shut_out_.contains(part.key().origin)) next_look_ = now;
}

void ExpectedRouters::note_presence(const Advert& first_part) {
  const RouterId router = first_part.key().origin;
  const Presence presence = presence_of(first_part, database_);
  // A goodbye comes before its neighbours' word.
  presence == Presence::kStopped ? void(stopping_.insert(router)) : void(stopping_.erase(router));
  const bool was_starting = starting_.erase(router) > 0;
  if (std::ranges::count(restarting_in(first_part), router) > 0) starting_.insert(router);
  if (presence != Presence::kShutOut) shut_out_.erase(router);
  if (presence == Presence::kShutOut && was_starting) shut_out_.insert(router);
}

void ExpectedRouters::follow(const std::shared_ptr<const RouteTable>& routes, Instant now) {
  started_ = std::min(started_, now);
  if (routes == routes_ && now < next_wake()) return;
  const std::shared_ptr<const RouteTable> before = std::exchange(routes_, routes);
  absl::erase_if(restarting_, [&](const auto& entry) { return now >= entry.second.until; });
  if (!restarting_.empty() || !stopping_.empty()) expect_those_cut_off(before, now);
  absl::erase_if(stopping_, [this](RouterId router) { return !can_reach(router); });
  const bool looks = now >= next_look_;
  if (looks) next_look_ = now + kLookInterval;
  absl::btree_map<std::pair<RouterId, RouterId>, Duration> verdicts;  // One word may speak for thousands.
  const auto still_stands = [&](Word& word) {
    const auto [verdict, is_new] = verdicts.try_emplace({word.voucher, word.gate});
    if (is_new) verdict->second = worth_of(word);
    const Duration worth = verdict->second;
    if (worth > kWorthOfHalfALink && now < word.since + worth) word.last_due = now;
    return now < (worth == kWorthOfHalfALink ? word.last_due : word.since) + worth;
  };
  for (auto entry = expected_.begin(); entry != expected_.end();) {
    auto& [router, word] = *entry;
    if (word.former_routes && can_reach(word.gate) && !can_reach(router)) hand_on(router, word, now);
    if (looks && !can_reach(word.gate)) {
      if (still_stands(word)) {
        word.until = std::max(word.until, now + kGrace);
      } else if (shut_out_.contains(word.gate)) {
        word.until = now;  // It has waited for better news itself.
      }
    }
    const bool is_over = can_reach(router) || now >= word.until;
    if (is_over) changed_.push_back(router);
    is_expected_[raw(router)] = !is_over;
    entry = is_over ? expected_.erase(entry) : std::next(entry);
  }
}

void ExpectedRouters::expect_those_cut_off(const std::shared_ptr<const RouteTable>& former_routes,
                                           Instant now) {
  const RouteTable& before = *former_routes;
  for (std::size_t id = 0; id < before.size(); ++id) {
    const auto router = static_cast<RouterId>(id);
    if (!reaches(before, router) || can_reach(router)) continue;
    for (RouterId hop = router; hop != RouterId::kNone; hop = before[raw(hop)].via) {
      const RouterId neighbor = before[raw(hop)].via != RouterId::kNone ? before[raw(hop)].via : self_;
      if (const auto gate = restarting_.find(hop); gate != restarting_.end()) {
        // If only it has said so itself, its neighbour's word is still to come.
        expect(router, {gate->second.voucher != hop ? gate->second.voucher : neighbor, hop, now, now + kGrace,
                        former_routes});
      } else if (stopping_.contains(hop) && !can_reach(hop)) {
        expect(router, {neighbor, hop, now, now + kTimeToRestart, former_routes});
      }
    }
  }
}

// The gate is back, so the next router on the old way becomes the gate.
void ExpectedRouters::hand_on(RouterId router, Word& word, Instant now) const {
  word.voucher = router;
  while (!can_reach(word.voucher)) {
    word.gate = word.voucher;
    const RouterId via = (*word.former_routes)[raw(word.gate)].via;
    word.voucher = via != RouterId::kNone ? via : self_;
  }
  word.since = now;
  word.until = now + kLongestHandshake;
}

std::vector<RouterId> ExpectedRouters::expect_beyond(RouterId voucher,
                                                     absl::FunctionRef<bool(RouterId)> is_new, Instant now) {
  std::vector<RouterId> found;
  for (std::size_t next = 0; next <= found.size(); ++next) {
    const RouterId router = next == 0 ? voucher : found[next - 1];
    for (const RouterId neighbor : neighbors_of(router)) {
      if (!is_new(neighbor) || can_reach(neighbor)) continue;
      Word word = expects(router) ? expected_.at(router) : Word{router, neighbor, now, now + kGrace};
      // A starting router has already waited for the far half of its own link.
      if (router == self_) word.last_due = own_links_changed_;
      // Only a word about a gate that is back gives way, to one about a gate that is not.
      if (expects(neighbor) && (!can_reach(expected_.at(neighbor).gate) || can_reach(word.gate))) continue;
      expect(neighbor, word);
      found.push_back(neighbor);
    }
  }
  return found;
}

std::vector<RouterId> ExpectedRouters::expect_behind_returning(std::span<const RouterId> never_reached,
                                                               Instant now) {
  const Instant until = started_ + kLongestHandshake + kGrace;
  if (returning_.empty() || now >= until) return {};
  std::vector<RouterId> found;
  for (const RouterId router : never_reached) {
    for (const RouterId neighbor : neighbors_of(router)) {
      if (neighbor == self_ || !can_reach(neighbor) || !returning_.contains(neighbor)) continue;
      if (expects(router) && !can_reach(expected_.at(router).gate)) continue;
      expect(router, {neighbor, router, now, until});
      found.push_back(router);
    }
  }
  return found;
}

void ExpectedRouters::expect(RouterId router, const Word& word) {
  expected_[router] = word;
  is_expected_.resize(std::max<std::size_t>(is_expected_.size(), raw(router) + 1));
  is_expected_[raw(router)] = true;
  changed_.push_back(router);
}

std::vector<const Advert*> ExpectedRouters::link_parts_of(RouterId router) const {
  std::vector<const Advert*> parts;
  for (std::uint16_t number = 0; number < kLinkParts; ++number) {
    if (const Advert* part = database_.find({router, number})) parts.push_back(part);
  }
  return parts;
}

// Those to which it lists a link, or says that they are restarting.
std::vector<RouterId> ExpectedRouters::neighbors_of(RouterId router) const {
  std::vector<RouterId> neighbors;
  for (const Advert* part : link_parts_of(router)) {
    for (const AdvertLink link : part->links()) neighbors.push_back(link.far_end.router);
    std::ranges::copy(restarting_in(*part), std::back_inserter(neighbors));
  }
  return neighbors;
}

Duration ExpectedRouters::worth_of(const Word& word) const {
  if (!can_reach(word.voucher) || std::ranges::count(neighbors_of(word.voucher), word.gate) == 0) return {};
  const auto says_it_comes = [&](const Advert* part) {
    for (const AdvertLink link : part->links()) {
      if (link.far_end.router == word.gate && database_.listed_back(word.voucher, link)) return true;
    }
    return std::ranges::count(restarting_in(*part), word.gate) > 0;
  };
  const Advert* own = database_.find({word.gate, 0});
  if (std::ranges::any_of(link_parts_of(word.voucher), says_it_comes)) return kLongestExpectation - kGrace;
  if (own == nullptr) return kLongestUnheard - kGrace;
  return says_it_comes(own) ? kLongestExpectation - kGrace : kWorthOfHalfALink;
}

}  // namespace plantain
