#include "core/link/health/witness.hpp"

#include "common/base/invariant.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

// Together they last until the timers have spoken.
constexpr unsigned kMostInquiries = 5;
constexpr Duration kInquiryGap = 5ms;
// For each needless case. Where hosts are often late, a link soon waits out their usual lateness.
constexpr Duration kReluctance = 2ms;
// A host that is often somewhat late is now and then this many times later.
constexpr int kRareLateness = 16;
// Hosts are latest when traffic begins, which is before any record shows it.
constexpr Duration kOnset = 300ms;
// However early the inquiry, a shorter silence proves nothing.
constexpr Duration kShortestCut = 6ms;
// A worker that has just woken reads the link's datagrams and the inquiry within this time.
constexpr Duration kOneRound = 1ms;
// For what has come over the link to be read, by any worker.
constexpr Duration kLeastGrace = 500us;
// For the slowest link to carry an acknowledgement and a sign.
constexpr Duration kSignsOnSlowLink = 1500us;
// A direction that is full at the slowest rate still brings a datagram every 12 ms.
constexpr Duration kLongestGapWhenFull = 18ms;

Instant time_of(std::uint64_t stamp) { return Instant(Duration(stamp)); }

}  // namespace

void Witness::close(Instant now) {
  case_.reset();
  needless_.add(1, now);
}

Instant Witness::overdue_at(Instant quiet_at) const {
  return quiet_at == kNever ? kNever : std::min(quiet_at, missed_);
}

Instant Witness::unheard_at(Instant quiet_at) const {
  const Instant overdue = overdue_at(quiet_at);
  return overdue >= heard_ + 2 * kOneRound ? overdue : heard_ + kAcknowledgementDelay;
}

Duration Witness::reluctance(Instant now) const {
  return std::chrono::duration_cast<Duration>(kReluctance * needless_.value(now));
}

// Zero where both ends are known to be punctual.
Duration Witness::rare_lateness(Instant now) const {
  const Duration usual = reluctance(now) + (now < in_use_since_ + kOnset ? kReluctance : 0ns);
  return usual < kReluctance / 2 ? 0ns : kRareLateness * usual;
}

void Witness::prove(Instant at) {
  case_->proved = std::min(case_->proved, std::max(at, heard_ + kShortestCut));
}

Instant Witness::next_inquiry(Instant quiet_at) const {
  if (quiet_at == kNever) return kNever;
  if (case_)
    return case_->inquiries < kMostInquiries && case_->proved == kNever ? case_->next_inquiry : kNever;
  const Instant unheard = unheard_at(quiet_at);
  if (unheard > needed_ + kReviewInterval) return kNever;
  return unheard + reluctance(unheard);
}

std::optional<Inquiry> Witness::take_inquiry(Instant quiet_at, absl::FunctionRef<std::uint64_t()> poll,
                                             Instant now) {
  if (case_ && now < overdue_at(quiet_at) && finding(now) == Finding::kNone) close(now);
  if (now < next_inquiry(quiet_at)) return std::nullopt;
  if (!case_)
    case_ = Case{.opened = now,
                 .last_direct = poll(),
                 .so_far = now < checked_ + kReviewInterval ? Finding::kUnanswered : Finding::kNone,
                 .beyond_lateness = now + rare_lateness(now),
                 .first_testimony = missed_};
  PLANTAIN_INVARIANT(heard_ < case_->opened);
  case_->next_inquiry = now + kInquiryGap;
  last_inquiry_ = now;
  return Inquiry{static_cast<std::uint64_t>(now.time_since_epoch().count()), ++case_->inquiries > 1,
                 case_->last_direct};
}

// An inquiry is a testimony too: the neighbour runs, and has sent something over the link. So where both ends
// ask at once, the proof takes only half the trip round.
Testimony Witness::testify(const Inquiry& inquiry, std::uint64_t last_direct, Duration round_trip,
                           Instant now) {
  if (last_direct >= inquiry.last_direct || now < heard_ + kOneRound) return {inquiry.stamp, false};
  missed_ = std::min(missed_, now + round_trip / 2 + kLeastGrace);
  if (case_)
    prove(std::max({missed_, case_->opened + round_trip + kLeastGrace, heard_ + kLongestGapWhenFull}));
  return {inquiry.stamp, true};
}

// Ends that ask at the same time both hear nothing, which one full direction does not explain.
bool Witness::may_take_up_fence(Instant now) const {
  return now >= heard_ + kLongestGapWhenFull || (case_ && case_->opened < missed_);
}

bool Witness::is_of_this_case(std::uint64_t stamp) const {
  return case_ && time_of(stamp) >= case_->opened && time_of(stamp) <= last_inquiry_;
}

// A neighbour that still hears us may have filled the way here. One that is often late may stall before its
// signs have left its host. So those must testify once more.
void Witness::hear(const Testimony& testimony, Duration round_trip, Instant now) {
  if (!is_of_this_case(testimony.stamp)) return;
  const Instant asked = time_of(testimony.stamp);
  // The way round is taken to be as long back as there.
  const Instant testified = asked + (now - asked) / 2;
  const auto signs_due = [&](Instant sent) {
    return std::max(now + kLeastGrace, sent + round_trip / 2 + kSignsOnSlowLink);
  };
  // An inquiry that was quicker than the link has overtaken the report that it names.
  const Instant report_due = case_->opened + round_trip / 2;
  const bool is_second = asked >= case_->first_testimony;
  const bool have_signs_left =
      is_second || now - round_trip / 2 > case_->first_testimony || case_->beyond_lateness == case_->opened;
  if (testimony.is_deaf && have_signs_left && testified + kLeastGrace / 2 >= report_due) {
    prove(signs_due(std::clamp(case_->first_testimony, case_->opened, testified)));
  } else if (is_second) {
    prove(std::max(signs_due(testified), heard_ + kLongestGapWhenFull));
  } else if (case_->first_testimony == kNever) {
    case_->next_inquiry = std::max(now, report_due);
  }
  case_->first_testimony = std::min(case_->first_testimony, now);
}

void Witness::note_turned_back(std::uint64_t stamp) {
  if (is_of_this_case(stamp)) case_->is_turned_back = true;
}

Finding Witness::finding(Instant now) const {
  if (!case_) return Finding::kNone;
  if (now >= case_->proved) return Finding::kCut;
  if (!case_->is_turned_back) return case_->so_far;
  return now >= case_->beyond_lateness ? Finding::kLostByOthers : Finding::kTurnedBack;
}

Instant Witness::next_change(Instant quiet_at, Instant now) const {
  return std::min(next_inquiry(quiet_at), case_ && case_->proved > now ? case_->proved : kNever);
}

}  // namespace plantain
