#include "core/forward/pair_ledger.hpp"

#include <algorithm>

namespace plantain {
namespace {

// Two clocks part by no more than one in so many.
constexpr Micros kDriftPart = 10'000;
// Timed packets leave 250 ms apart.
constexpr Duration kShortWay = 200ms;
// The mean of fewer takes in those of the block before.
constexpr int kEnoughDelays = 4;

// A count falls when a link hands a packet back.
std::uint64_t rise(std::uint64_t from, std::uint64_t to) { return to - std::min(from, to); }

}  // namespace

PairLedger::PairLedger(PairPeer& peer, Micros born, std::uint32_t first_block)
    : peer_(peer), born_(born), block_(first_block & ~1U) {}

std::uint64_t PairLedger::sent(std::size_t index, std::size_t colour) const {
  std::uint64_t sum = 0;
  for (const PairTally& tally : peer_.tallies) sum += tally.sent[index][colour].value();
  return sum;
}

std::uint64_t PairLedger::refused(std::size_t index) const {
  std::uint64_t sum = 0;
  for (const PairTally& tally : peer_.tallies) sum += tally.refused[index].value();
  return sum;
}

void PairLedger::Class::add(PacketFates fates) {
  fates.lost += refused_at_close - std::exchange(refused, refused_at_close);
  stats.total += fates;
  stats.pending = rise(fates.sent(), stats.pending);
  if (fates.sent() == 0) return;
  stats.latest = fates;
  if (fates.delivered == 0) stats.delay.reset();
}

// Packets that are alike can be told apart by their order if none was lost, and else by their times if the
// way is shorter than their spacing.
void PairLedger::Class::match(std::vector<TimedPacket> arrived, const Timing& timing) {
  if (timed.empty()) return;
  const bool is_lossless = stats.latest.delivered == stats.latest.sent();
  Delays fresh;
  for (auto left = timed.begin(); left != timed.end(); ++left) {
    const auto is_alike = [&](const TimedPacket& other) { return other.print == left->print; };
    std::erase_if(arrived, [&](const TimedPacket& other) {
      return is_alike(other) && other.at - timing.least_lead < left->at;
    });
    const auto found = std::ranges::find_if(arrived, is_alike);
    if (found == arrived.end()) continue;
    const bool is_unique =
        std::ranges::count_if(timed, is_alike) + std::ranges::count_if(arrived, is_alike) == 2;
    const Micros next_left = left + 1 != timed.end() ? left[1].at : timing.closed_at;
    if (!is_lossless && !is_unique && !(timing.is_short && found->at - timing.least_lead < next_left))
      continue;
    fresh = {fresh.sum + std::max<Micros>(found->at - timing.lead - left->at, 0), fresh.count + 1};
    arrived.erase(found);
  }
  const Delays all =
      fresh.count < kEnoughDelays ? Delays{fresh.sum + delays.sum, fresh.count + delays.count} : fresh;
  delays = fresh;
  timed = std::vector<TimedPacket>();
  stats.delay = all.count > 0 ? std::optional(static_cast<double>(all.sum) / all.count / 1e6) : std::nullopt;
}

std::uint64_t PairLedger::count_pending(Micros since) {
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    Class& each = classes_[index];
    sum += each.stats.pending = refused(index) - each.refused + rise(each.colours[0].sent, sent(index, 0)) +
                                rise(each.colours[1].sent, sent(index, 1));
  }
  if (sum == 0 || oldest_ == kNoTime) oldest_ = sum == 0 ? kNoTime : since;
  return sum;
}

void PairLedger::write_off() {
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    Class& each = classes_[index];
    PacketFates fates;
    for (const std::size_t colour : {0, 1}) {
      Colour& last = each.colours[colour];
      const std::uint64_t packets = rise(last.sent, sent(index, colour));
      if (packets > 0) last = {last.sent + packets, 0, Proof::kNothing};
      fates.unknown += packets;
    }
    each.refused_at_close = refused(index);
    each.add(fates);
    each.timed.clear();
  }
  is_closed_ = false;
  oldest_ = kNoTime;
}

void PairLedger::settle_refused() {
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    classes_[index].refused_at_close = refused(index);
    classes_[index].add({});
  }
}

void PairLedger::note_timed(TrafficClass traffic_class, TimedPacket packet) {
  std::vector<TimedPacket>& timed = classes_[raw(traffic_class)].timed;
  timed.push_back(packet);
  oldest_ = std::min(oldest_, packet.at);
  if (!is_closed_ && timed.size() < PairNote::kMostTimed)
    peer_.orders[raw(traffic_class)] |= PairPeer::kTimeNext;
}

void PairLedger::close(Micros now) {
  ++block_;
  is_closed_ = true;
  closed_at_ = now;
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    classes_[index].open_at_close = sent(index, block_ & 1);
    classes_[index].refused_at_close = refused(index);
    peer_.orders[index] = block_ & 1;
  }
}

// If the two times of day cannot both be right, each way is taken to be as long as the other.
Micros PairLedger::clock_lead(const PairNote& answer, Micros came, Micros wall_lead) {
  const ClockBounds fresh{answer.head.sent - came, answer.answer.heard - answer.answer.asked, came};
  const Micros drift = (came - clock_.found) / kDriftPart;
  // An exchange that met a queue says little, and an earlier one may say more.
  const Micros least = std::max(fresh.least, clock_.least - drift);
  const Micros most = std::min(fresh.most, clock_.most + drift);
  clock_ = answer.answer.born == egress_born_ && least <= most ? ClockBounds{least, most, came} : fresh;
  const Micros by_time_of_day = wall_lead - answer.answer.wall_lead;
  const bool is_possible = clock_.least <= by_time_of_day && by_time_of_day <= clock_.most;
  return is_possible ? by_time_of_day : (clock_.least + clock_.most) / 2;
}

// The egress's counts may include what an earlier life of this router sent, and lack what its own received.
void PairLedger::meet_new_life(const PairNote& answer, Micros lead) {
  const PairNote::Answer& times = answer.answer;
  const bool is_all_ours = egress_born_ != kNoTime || times.first_packet - lead > born_;
  const bool was_start_seen = times.absent_from - lead < oldest_ && times.absent_until - lead > born_;
  const Proof proof = !is_all_ours && !was_start_seen ? Proof::kNothing
                      : times.born - lead > oldest_   ? Proof::kOnlyDelivery
                                                      : Proof::kLoss;
  egress_born_ = times.born;
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    for (const std::size_t colour : {0, 1}) {
      Colour& each = classes_[index].colours[colour];
      each.delivered = is_all_ours ? 0 : answer.classes[index].before_absence[colour];
      each.proof = std::max(each.proof, proof);
    }
  }
}

// A surplus came too late for an earlier block, and stays lost.
PacketFates PairLedger::Colour::settle(std::uint64_t now_sent, std::uint64_t now_delivered) {
  const std::uint64_t packets = rise(sent, now_sent);
  PacketFates fates{proof == Proof::kNothing ? 0 : std::min(rise(delivered, now_delivered), packets)};
  (proof == Proof::kLoss ? fates.lost : fates.unknown) = packets - fates.delivered;
  *this = {sent + packets, now_delivered};
  return fates;
}

void PairLedger::settle(const PairNote& answer, Micros came, Micros wall_lead) {
  if (!is_closed_ || answer.head.block != block_ - 1) return;
  count_pending(closed_at_);
  const Micros lead = clock_lead(answer, came, wall_lead);
  if (answer.answer.born != egress_born_) meet_new_life(answer, lead);
  const Timing timing{lead, clock_.least - micros(behind(came)) / kDriftPart, closed_at_,
                      answer.answer.heard - lead - answer.answer.asked < micros(kShortWay)};
  const std::size_t open = block_ & 1;
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    Class& each = classes_[index];
    const PairNote::Counts& counts = answer.classes[index];
    PacketFates fates = each.colours[1 - open].settle(sent(index, 1 - open), counts.delivered[1 - open]);
    // With no packet since, the other colour is at rest too.
    if (sent(index, open) == each.open_at_close)
      fates += each.colours[open].settle(each.open_at_close, counts.delivered[open]);
    each.add(fates);
    each.match(counts.timed, timing);
    peer_.orders[index] |= PairPeer::kTimeNext;
  }
  is_closed_ = false;
  oldest_ = kNoTime;
  count_pending(closed_at_);
}

void PairLedger::add_stats_to(std::vector<PairStats>& stats, Micros now) const {
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    PairStats row = classes_[index].stats;
    row.to = peer_.id;
    row.traffic_class = TrafficClass(index);
    row.behind = row.pending > 0 ? behind(now) : 0ns;
    if (row.total.sent() + row.pending > 0) stats.push_back(row);
  }
}

}  // namespace plantain
