#include "core/linkstate/proof_trust.hpp"

#include "core/linkstate/settings.hpp"

namespace plantain {
namespace {

// The whole network's doubt, for each link or router that has lately stalled.
constexpr Duration kDoubtForEach = 10s;
// That one's own.
constexpr Duration kOwnDoubt = 60s;

// A link is known by its lower end, and a router by no port.
Address accused_by(RouterId origin, const AdvertLink& link) {
  if (link.proof == FailureProof::kRouterLost) return {link.far_end.router};
  return std::min(Address{origin, link.port}, link.far_end);
}

}  // namespace

void ProofTrust::read(const Advert& part, Duration patience, Instant now) {
  const RouterId origin = part.key().origin;
  for (auto entry = alarms_.lower_bound({origin}); entry != alarms_.end() && entry->first.router == origin;) {
    const auto& [end, alarm] = *entry;
    const std::optional<AdvertLink> link = part.links().find(end.port);
    const bool is_back = link && link->condition != LinkCondition::kSuspect;
    if (is_back && now <= alarm.raised + kLongestFalseAlarm) {
      last_stall_ = now;
      // A link that stayed silent for longer would have been left by the timers too, only later.
      if (alarm.proof != FailureProof::kCut || now <= alarm.raised + patience) refute(alarm, now);
    }
    const bool is_over = is_back || (!link && part_of(end.port) == part.key().part);
    entry = is_over ? alarms_.erase(entry) : std::next(entry);
  }
  for (const AdvertLink link : part.links()) {
    if (link.proof == FailureProof::kNone || alarms_.contains({origin, link.port})) continue;
    Alarm alarm{link.proof, accused_by(origin, link), now};
    // A second alarm changes no route, so it comes late, and alone would seem to have been short.
    for (const auto& [end, other] : alarms_) {
      if (other.accused == alarm.accused) alarm.raised = std::min(alarm.raised, other.raised);
    }
    alarms_.try_emplace({origin, link.port}, alarm);
  }
}

// One that keeps stalling says nothing of the others.
void ProofTrust::refute(const Alarm& alarm, Instant now) {
  absl::erase_if(refuted_, [now](const auto& entry) { return now >= entry.second + kOwnDoubt; });
  if (!refuted_.insert_or_assign(alarm.accused, now).second) return;
  Record& record = records_[raw(alarm.proof)];
  record.refutations.add(1, now);
  record.doubted_until =
      now + std::chrono::duration_cast<Duration>(kDoubtForEach * record.refutations.value(now));
}

bool ProofTrust::has_seen_stalls(Instant now) const { return now < last_stall_ + kOwnDoubt; }

bool ProofTrust::believes(RouterId self, const AdvertLink& link, Instant now) const {
  return link.proof != FailureProof::kNone && believes_any(link.proof, now) &&
         !has_stalled(accused_by(self, link), now);
}

bool ProofTrust::has_stalled(Address accused, Instant now) const {
  const auto last = refuted_.find(accused);
  return last != refuted_.end() && now < last->second + kOwnDoubt;
}

}  // namespace plantain
