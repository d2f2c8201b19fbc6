#include "core/forward/pair_meter.hpp"

#include <algorithm>
#include <cmath>

namespace plantain {
namespace {

// Waits are counted in ticks, so that a pause of the whole router does not use them up.
constexpr Duration kTick = 250ms;
constexpr unsigned kRound = 16;
// No packet waits for over a second, except in links' queues.
constexpr unsigned kWaitForStragglers = 6;
constexpr unsigned kWaitForAnswer = 3;
constexpr unsigned kQuickQuestions = 4;  // Then one a round.
constexpr std::size_t kMostQuestionsInATick = 512;
// Notes to thousands of egresses would outweigh thin traffic. So a round closes so many blocks, and one more
// for so many packets.
constexpr double kFreeBlocks = 8;
constexpr double kPacketsForABlock = 1000;
// A pair that has had each of its turns is not so far behind.
constexpr Duration kMissedTurn = 7s;

std::array<std::uint64_t, 2> delivered_from(const PairPeer& peer, std::size_t index) {
  std::array<std::uint64_t, 2> sums{};
  for (const PairTally& tally : peer.tallies) {
    for (const std::size_t colour : {0, 1}) sums[colour] += tally.delivered[index][colour].value();
  }
  return sums;
}

}  // namespace

// Routers that start together must not all ask at once.
PairMeter::PairMeter(PairBook& book, std::function<bool(RouterId)> counts_pairs, std::uint32_t random,
                     Instant now)
    : book_(book),
      counts_pairs_(std::move(counts_pairs)),
      random_(random),
      born_(micros(now)),
      next_tick_(now + kTick * (random % 256) / 256),
      ticks_(random / 256 % kRound),
      last_round_(born_) {}

void PairMeter::note_routes(std::shared_ptr<const RouteTable> routes, Instant now) {
  const std::shared_ptr<const RouteTable> before = std::exchange(routes_, std::move(routes));
  const auto review = [&](RouterId router) {
    const bool is_back = reaches(*routes_, router);
    if (is_back != reaches(*before, router) && pairs_.contains(router))
      note_reach(pairs_.at(router), is_back, micros(now));
  };
  if (pairs_.empty() || before->size() != routes_->size()) {
    for (const auto& [router, pair] : pairs_) review(router);
  } else {
    for (const std::size_t id : routes_->differences_from(*before)) review(static_cast<RouterId>(id));
  }
}

// An ingress that restarts goes out of reach, and the counts at that moment are its next life's zero.
void PairMeter::note_reach(Pair& pair, bool is_back, Micros now) {
  pair.arrivals.absent_until = is_back ? now : INT64_MAX;
  if (is_back) {
    if (std::exchange(pair.questions, 0) > 0) pair.ask_at = ticks_;
    return;
  }
  pair.arrivals.absent_from = now;
  for (std::size_t index = 0; index < kTrafficClasses; ++index)
    pair.arrivals.classes[index].before_absence = delivered_from(pair.peer, index);
}

std::vector<AddressedNote> PairMeter::tick(Instant now, Duration time_of_day) {
  next_tick_ = std::max(next_tick_ + kTick, now + kTick / 2);
  std::vector<AddressedNote> notes;
  PairBook::News news = book_.take_news();
  for (PairPeer* peer : news.peers) pairs_.emplace(peer->id, Pair{*peer, {*peer, born_, random_}});
  for (const PairBook::Event& event : news.events)
    hear(event, micros(now), micros(time_of_day) - micros(now), notes);
  std::erase_if(closed_, [](const Pair* pair) { return !pair->ledger.is_closed(); });
  if (++ticks_ % kRound == 0) begin_round(micros(now));
  const std::size_t most = notes.size() + kMostQuestionsInATick;
  for (Pair* pair : closed_) {
    if (ticks_ < pair->ask_at || !pair->ledger.is_closed() || !reaches(*routes_, pair->peer.id)) continue;
    if (!counts_pairs_(pair->peer.id)) continue;  // It was rolled back. The next round writes the block off.
    if (notes.size() == most) break;
    pair->ask_at = ticks_ + (++pair->questions < kQuickQuestions ? kWaitForAnswer : kRound);
    notes.emplace_back(pair->peer.id, encode_pair_note(pair->ledger.question()));
  }
  return notes;
}

void PairMeter::hear(const PairBook::Event& event, Micros now, Micros wall_lead,
                     std::vector<AddressedNote>& notes) {
  Pair& pair = pairs_.at(event.peer->id);
  if (event.kind == PairBook::Event::Kind::kSent)
    return pair.ledger.note_timed(event.traffic_class, event.packet);
  if (event.kind == PairBook::Event::Kind::kDelivered) {
    pair.arrivals.first_packet = std::min(pair.arrivals.first_packet, event.packet.at);
    std::vector<TimedPacket>& timed = pair.arrivals.classes[raw(event.traffic_class)].timed;
    if (timed.size() < PairNote::kMostTimed) timed.push_back(event.packet);
    return;
  }
  const std::optional<PairNote> note = decode_pair_note(event.note);
  if (!note) return;
  if (note->head.is_answer != 0) return pair.ledger.settle(*note, event.packet.at, wall_lead);
  PairNote reply = answer(pair, *note, event.packet.at, now);
  reply.answer.wall_lead = wall_lead;
  notes.emplace_back(pair.peer.id, encode_pair_note(reply));
}

// Until the ingress takes the closed colour up again, it gives that only to the packets that it times.
PairNote PairMeter::answer(Pair& pair, const PairNote& question, Micros heard, Micros now) {
  Arrivals& arrivals = pair.arrivals;
  PairNote reply{{.block = question.head.block, .is_answer = 1},
                 {.asked = question.head.sent,
                  .heard = heard,
                  .born = born_,
                  .first_packet = std::min(arrivals.first_packet, now),
                  .absent_from = std::min(arrivals.absent_from, now),
                  .absent_until = std::min(arrivals.absent_until, now)},
                 arrivals.classes};
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    reply.classes[index].delivered = delivered_from(pair.peer, index);
    arrivals.classes[index].timed = std::vector<TimedPacket>();
    for (const std::size_t colour : {0, 1})
      pair.peer.to_time[index][colour] = colour == (question.head.block & 1) ? PairNote::kMostTimed : 0;
  }
  return reply;
}

// The pairs with the most packets that have waited longest go first, so each gets a turn in the end.
void PairMeter::begin_round(Micros now) {
  std::vector<std::pair<double, Pair*>> waiting;
  for (auto& [router, pair] : pairs_) {
    const std::uint64_t pending = pair.ledger.count_pending(last_round_);
    if (pending == 0) continue;
    if (!counts_pairs_(router)) {
      pair.ledger.write_off();
    } else if (pair.ledger.is_closed()) {
      if (!reaches(*routes_, router) || pair.questions >= kQuickQuestions) pair.ledger.settle_refused();
    } else {
      waiting.emplace_back(std::sqrt(pending) * (pair.ledger.behind(now) / 1.0s), &pair);
    }
  }
  std::uint64_t packets = 0;
  for (const PairStats& row : stats(Instant(1us * now))) packets += row.total.sent() + row.pending;
  const std::uint64_t fresh = packets - std::min(packets, std::exchange(packets_so_far_, packets));
  allowance_ =
      std::min(allowance_, kFreeBlocks) + kFreeBlocks + static_cast<double>(fresh) / kPacketsForABlock;
  std::ranges::stable_sort(waiting, std::greater(), &std::pair<double, Pair*>::first);
  waiting.resize(std::min(waiting.size(), static_cast<std::size_t>(allowance_)));
  allowance_ -= static_cast<double>(waiting.size());
  for (const auto& [urgency, pair] : waiting) close(*pair, now);
  last_round_ = now;
}

void PairMeter::close(Pair& pair, Micros now) {
  pair.ledger.close(now);
  pair.ask_at = ticks_ + kWaitForStragglers;
  pair.questions = 0;
  pair.is_awaited = false;
  closed_.push_back(&pair);
}

void PairMeter::catch_up(std::optional<RouterId> egress, Instant now) {
  for (auto& [router, pair] : pairs_) {
    if (egress.value_or(router) != router || pair.ledger.behind(micros(now)) < kMissedTurn ||
        !counts_pairs_(router))
      continue;
    if (!pair.ledger.is_closed()) close(pair, micros(now));
    pair.is_awaited = true;
  }
}

bool PairMeter::is_catching_up() const {
  return std::ranges::any_of(closed_, [this](const Pair* pair) {
    return pair->is_awaited && pair->questions < kQuickQuestions && reaches(*routes_, pair->peer.id);
  });
}

std::vector<PairStats> PairMeter::stats(Instant now) const {
  std::vector<PairStats> stats;
  for (const auto& [router, pair] : pairs_) pair.ledger.add_stats_to(stats, micros(now));
  return stats;
}

}  // namespace plantain
