#include "core/link/health/indirect_prober.hpp"

#include "common/base/invariant.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

// Together they last until the timers have spoken.
constexpr unsigned kMostProbes = 5;
constexpr Duration kProbeGap = 5ms;
// For each needless case. Where hosts are often late, a link soon waits out their usual lateness.
constexpr Duration kReluctance = 2ms;
// A host that is often somewhat late is now and then this many times later.
constexpr int kRareLateness = 16;
// Hosts are latest when traffic begins, which is before any record shows it.
constexpr Duration kOnset = 300ms;
// However early the indirect probe, a shorter silence proves nothing.
constexpr Duration kShortestCut = 6ms;
// A worker that has just woken reads the link's datagrams and the indirect probe within this time.
constexpr Duration kOneRound = 1ms;
// For what has come over the link to be read, by any worker.
constexpr Duration kLeastGrace = 500us;
// For the slowest link to carry an acknowledgement and a sign.
constexpr Duration kSignsOnSlowLink = 1500us;
// A direction that is full at the slowest rate still brings a datagram every 12 ms.
constexpr Duration kLongestGapWhenFull = 18ms;

Instant time_of(std::uint64_t stamp) { return Instant(Duration(stamp)); }

}  // namespace

void IndirectProber::close(Instant now) {
  case_.reset();
  needless_.add(1, now);
}

Instant IndirectProber::overdue_at(Instant quiet_at) const {
  return quiet_at == kNever ? kNever : std::min(quiet_at, missed_);
}

Instant IndirectProber::unheard_at(Instant quiet_at) const {
  const Instant overdue = overdue_at(quiet_at);
  return overdue >= heard_ + 2 * kOneRound ? overdue : heard_ + kAcknowledgementDelay;
}

Duration IndirectProber::reluctance(Instant now) const {
  return std::chrono::duration_cast<Duration>(kReluctance * needless_.value(now));
}

// Zero where both ends are known to be punctual.
Duration IndirectProber::rare_lateness(Instant now) const {
  const Duration usual = reluctance(now) + (now < in_use_since_ + kOnset ? kReluctance : 0ns);
  return usual < kReluctance / 2 ? 0ns : kRareLateness * usual;
}

void IndirectProber::prove(Instant at) {
  case_->proved = std::min(case_->proved, std::max(at, heard_ + kShortestCut));
}

Instant IndirectProber::next_probe(Instant quiet_at) const {
  if (quiet_at == kNever) return kNever;
  if (case_)
    return case_->indirect_probes < kMostProbes && case_->proved == kNever ? case_->next_probe : kNever;
  const Instant unheard = unheard_at(quiet_at);
  if (unheard > needed_ + kReviewInterval) return kNever;
  return unheard + reluctance(unheard);
}

std::optional<IndirectProbe> IndirectProber::take_probe(Instant quiet_at,
                                                        absl::FunctionRef<std::uint64_t()> poll,
                                                        Instant now) {
  if (case_ && now < overdue_at(quiet_at) && finding(now) == Finding::kNone) close(now);
  if (now < next_probe(quiet_at)) return std::nullopt;
  if (!case_)
    case_ = Case{.opened = now,
                 .last_direct = poll(),
                 .so_far = now < checked_ + kReviewInterval ? Finding::kUnanswered : Finding::kNone,
                 .beyond_lateness = now + rare_lateness(now),
                 .first_reply = missed_};
  PLANTAIN_INVARIANT(heard_ < case_->opened);
  case_->next_probe = now + kProbeGap;
  last_probe_ = now;
  return IndirectProbe{static_cast<std::uint64_t>(now.time_since_epoch().count()),
                       ++case_->indirect_probes > 1, case_->last_direct};
}

// A probe counts as a reply too: the neighbour runs, and has sent something over the link. So where both ends
// ask at once, the proof takes only half the trip round.
IndirectReply IndirectProber::reply_to_probe(const IndirectProbe& indirect_probe, std::uint64_t last_direct,
                                             Duration round_trip, Instant now) {
  if (last_direct >= indirect_probe.last_direct || now < heard_ + kOneRound)
    return {indirect_probe.stamp, false};
  missed_ = std::min(missed_, now + round_trip / 2 + kLeastGrace);
  if (case_)
    prove(std::max({missed_, case_->opened + round_trip + kLeastGrace, heard_ + kLongestGapWhenFull}));
  return {indirect_probe.stamp, true};
}

// Ends that ask at the same time both hear nothing, which one full direction does not explain.
bool IndirectProber::may_take_up_fence(Instant now) const {
  return now >= heard_ + kLongestGapWhenFull || (case_ && case_->opened < missed_);
}

bool IndirectProber::is_of_this_case(std::uint64_t stamp) const {
  return case_ && time_of(stamp) >= case_->opened && time_of(stamp) <= last_probe_;
}

// A neighbour that still hears us may have filled the way here. One that is often late may stall before its
// signs have left its host. So those must reply once more.
void IndirectProber::hear(const IndirectReply& indirect_reply, Duration round_trip, Instant now) {
  if (!is_of_this_case(indirect_reply.stamp)) return;
  const Instant asked = time_of(indirect_reply.stamp);
  // The alternate path is taken to be as long back as there.
  const Instant replied = asked + (now - asked) / 2;
  const auto signs_due = [&](Instant sent) {
    return std::max(now + kLeastGrace, sent + round_trip / 2 + kSignsOnSlowLink);
  };
  // An indirect probe that was quicker than the link has overtaken the report that it names.
  const Instant report_due = case_->opened + round_trip / 2;
  const bool is_second = asked >= case_->first_reply;
  const bool have_signs_left =
      is_second || now - round_trip / 2 > case_->first_reply || case_->beyond_lateness == case_->opened;
  if (indirect_reply.is_deaf && have_signs_left && replied + kLeastGrace / 2 >= report_due) {
    prove(signs_due(std::clamp(case_->first_reply, case_->opened, replied)));
  } else if (is_second) {
    prove(std::max(signs_due(replied), heard_ + kLongestGapWhenFull));
  } else if (case_->first_reply == kNever) {
    case_->next_probe = std::max(now, report_due);
  }
  case_->first_reply = std::min(case_->first_reply, now);
}

void IndirectProber::note_turned_back(std::uint64_t stamp) {
  if (is_of_this_case(stamp)) case_->is_turned_back = true;
}

Finding IndirectProber::finding(Instant now) const {
  if (!case_) return Finding::kNone;
  if (now >= case_->proved) return Finding::kCut;
  if (!case_->is_turned_back) return case_->so_far;
  return now >= case_->beyond_lateness ? Finding::kLostByOthers : Finding::kTurnedBack;
}

Instant IndirectProber::next_change(Instant quiet_at, Instant now) const {
  return std::min(next_probe(quiet_at), case_ && case_->proved > now ? case_->proved : kNever);
}

}  // namespace plantain
