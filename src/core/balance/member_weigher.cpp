#include "core/balance/member_weigher.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

// TCP's queue comes and goes.
constexpr Duration kSpellGap = 350ms;
constexpr int kReadingsToBeFull = 5;
constexpr double kAimedLoad = 0.8;
constexpr double kDeepestStep = 1.0 / 16;
constexpr double kLeastFactor = 1.0 / 4096;
// A member that loses may get this much less than its rate would give it, since flows differ in size.
constexpr double kLeastPartOfDue = 1.0 / 8;
constexpr double kRateError = 1.15;

constexpr Duration kWeightMemory = 10min;
// Slow enough for a thin member's queue to show before it loses.
constexpr Duration kDoublingTime = 30s;

}  // namespace

void MemberWeigher::Member::note(const LinkReading& reading, Instant now) {
  const Count count{now, reading.delivered_bytes, reading.undelivered_bytes + reading.refused_bytes,
                    reading.refused_bytes};
  if (reading.stated_rate != stated_rate)
    *this = {.stated_rate = reading.stated_rate, .rate = reading.stated_rate};
  const Count before = std::exchange(last, count);
  const bool has_gap = count.delivered < before.delivered || now > before.at + 1s;
  if (has_gap || now > full_at + kSpellGap) {
    from = has_gap ? count : before;
    full_readings = 0;
  }
  if (has_gap) return;
  const double seconds = (now - from.at) / 1.0s;
  delivered = (count.delivered - from.delivered) / seconds;
  offered = delivered + (count.missed - from.missed) / seconds;

  if (count.refused > before.refused || reading.waits_for_pace ||
      (stated_rate > 0 && reading.queued_bytes > 0.01 * stated_rate + 2 * kUsualDatagram)) {
    full_at = now;
    ++full_readings;
    if (is_losing() || full_readings >= kReadingsToBeFull) rate = reading.rate > 0 ? reading.rate : delivered;
  } else if (rate > 0 && offered >= delivered) {
    rate = std::max(rate, delivered);
  }
}

// By more than TCP does, and than a queue's ups and downs.
bool MemberWeigher::Member::is_losing() const {
  return last.missed - from.missed >
         0.01 * (last.delivered - from.delivered) + 0.05 * delivered + 4 * kUsualDatagram;
}

double MemberWeigher::relief_for(Member& member, Members all, Instant now) {
  const bool is_losing = member.is_losing();
  if (member.full_at != now || member.rate <= 0 || member.offered < 0.9 * member.delivered ||
      (!is_losing && member.full_readings < kReadingsToBeFull))
    return 1;
  const bool are_stated = std::ranges::all_of(all, [](const Member* each) { return each->stated_rate > 0; });
  const auto weight = [&](const Member& each) { return each.factor * (are_stated ? each.stated_rate : 1); };
  double weights = 0;
  double rates = 0;
  double offered = 0;
  bool has_room = false;
  for (const Member* each : all) {
    weights += weight(*each);
    rates += each->rate > 0 ? each->rate : std::numeric_limits<double>::infinity();
    offered += each->offered;
    has_room |= now > each->full_at + kSpellGap;
  }
  const double share = weight(member) / weights;
  const bool gives_more = is_losing && has_room && now >= member.held_until;
  const double least = member.rate / rates * (gives_more ? kLeastPartOfDue : 1);
  if (share < kRateError * least) return 1;
  // As full as the bundle, as far as that is known.
  const double aim = std::isinf(rates)
                         ? std::min(kAimedLoad * member.delivered, offered / static_cast<double>(all.size()))
                         : member.rate * offered / rates;
  const double next = std::max(share * std::clamp(aim / member.offered, kDeepestStep, 0.95), least);
  member.aim = member.offered * next / share;
  return next / (1 - next) / (share / (1 - share));
}

void MemberWeigher::review(Ports bundle, absl::FunctionRef<LinkReading(PortNumber)> read, Instant now) {
  absl::InlinedVector<Member*, 8> all;
  Instant full_at = Instant::min();
  Duration passed{};
  for (const PortNumber port : bundle) {
    Member& member = *all.emplace_back(&members_[port]);
    passed = std::min<Duration>(now - member.last.at, 1s);
    member.note(read(port), now);
    full_at = std::max(full_at, member.full_at);
    if (member.offered < std::exchange(member.aim, 0) * 2 / 3) {
      member.large_moves.add(1, now);
      member.held_until = now + member.large_moves.hold(1s, 60s, now);
    }
  }
  if (now > full_at + kWeightMemory) {
    for (Member* member : all) {
      member->rate = member->stated_rate;
      member->factor =
          std::min<double>(member->factor * std::exp2(passed / 1.0s / (kDoublingTime / 1.0s)), 1.0);
    }
    return;
  }

  absl::InlinedVector<double, 8> reliefs;
  for (Member* member : all) reliefs.push_back(relief_for(*member, all, now));
  double most = 0;
  for (std::size_t index = 0; index < all.size(); ++index) {
    Member& member = *all[index];
    most = std::max(most, member.factor *= reliefs[index]);
    // A long spell's mean would hide a surge.
    if (reliefs[index] == 1 && now < member.from.at + 2s) continue;
    member.from = member.last;
    member.full_readings = 0;
  }
  for (Member* member : all) member->factor = std::max(member->factor / most, kLeastFactor);
}

void MemberWeigher::add_weights(Ports bundle, absl::FunctionRef<double(PortNumber)> stated_rate,
                                MemberWeights& weights) const {
  const bool are_stated = std::ranges::all_of(bundle, [&](PortNumber port) { return stated_rate(port) > 0; });
  const auto weight = [&](PortNumber port) {
    const auto member = members_.find(port);
    return (member != members_.end() ? member->second.factor : 1) * (are_stated ? stated_rate(port) : 1);
  };
  const double most = weight(std::ranges::max(bundle, {}, weight));
  for (const PortNumber port : bundle) {
    const double steps = std::round(std::log2(most / weight(port)) * MemberWeight::kStepsPerHalving);
    if (steps > 0) weights.push_back({port, static_cast<std::uint8_t>(std::min<double>(steps, UINT8_MAX))});
  }
}

}  // namespace plantain
