#include "core/link/witness.hpp"

#include "common/base/invariant.hpp"
#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

// Together they last until the timers have spoken.
constexpr unsigned kMostInquiries = 5;
constexpr Duration kInquiryGap = 5ms;
// For each needless case. Where hosts are often late, a link soon waits out their usual lateness.
constexpr Duration kReluctance = 2ms;
// A worker that has just woken reads the link's datagrams and the inquiry within this time.
constexpr Duration kOneRound = 1ms;
// For what it sends over the link as it testifies, beyond the link's own delay.
constexpr Duration kLeastGrace = 500us;
// A direction that is full at the slowest rate still brings a datagram every 12 ms.
constexpr Duration kLongestGapWhenFull = 18ms;

Instant time_of(std::uint64_t stamp) { return Instant(Duration(stamp)); }

}  // namespace

void Witness::close(Instant now) {
  case_.reset();
  needless_.add(1, now);
}

Instant Witness::unheard_at(Instant quiet_at) const {
  return std::max(quiet_at, heard_ + kAcknowledgementDelay);
}

Instant Witness::next_inquiry(Instant quiet_at) const {
  if (quiet_at == kNever) return kNever;
  if (case_)
    return case_->inquiries < kMostInquiries && case_->proved == kNever ? case_->next_inquiry : kNever;
  const Instant unheard = unheard_at(quiet_at);
  if (unheard > needed_ + kReviewInterval) return kNever;
  return unheard + std::chrono::duration_cast<Duration>(kReluctance * needless_.value(unheard));
}

std::optional<Inquiry> Witness::take_inquiry(Instant quiet_at, std::uint64_t last_direct, Instant now) {
  if (case_ && now < quiet_at && finding(now) == Finding::kNone) close(now);
  if (now < next_inquiry(quiet_at)) return std::nullopt;
  if (!case_)
    case_ = Case{.opened = now,
                 .last_direct = last_direct,
                 .so_far = now < checked_ + kReviewInterval ? Finding::kUnanswered : Finding::kNone};
  PLANTAIN_INVARIANT(heard_ < case_->opened);
  case_->next_inquiry = now + kInquiryGap;
  last_inquiry_ = now;
  return Inquiry{static_cast<std::uint64_t>(now.time_since_epoch().count()), ++case_->inquiries > 1,
                 case_->last_direct};
}

Testimony Witness::testify(const Inquiry& inquiry, std::uint64_t last_direct, Instant now) const {
  return {inquiry.stamp, last_direct < inquiry.last_direct && now >= heard_ + kOneRound};
}

bool Witness::is_of_this_case(std::uint64_t stamp) const {
  return case_ && time_of(stamp) >= case_->opened && time_of(stamp) <= last_inquiry_;
}

// A neighbour that still hears us may have filled the way here, or only just have woken and stall again
// before its signs have left its host. So it must testify once more, to an inquiry made since.
void Witness::hear(const Testimony& testimony, Duration round_trip, Instant now) {
  if (!is_of_this_case(testimony.stamp)) return;
  const Instant signs_due = now + round_trip / 2 + kLeastGrace;
  // An inquiry that was quicker than the link has overtaken the report that it names.
  if (testimony.is_deaf && now + kLeastGrace >= case_->opened + round_trip) {
    case_->proved = std::min(case_->proved, signs_due);
  } else if (time_of(testimony.stamp) >= case_->first_testimony) {
    case_->proved = std::min(case_->proved, std::max(signs_due, heard_ + kLongestGapWhenFull));
  }
  case_->first_testimony = std::min(case_->first_testimony, now);
}

void Witness::note_turned_back(std::uint64_t stamp) {
  if (is_of_this_case(stamp)) case_->so_far = Finding::kLostByOthers;
}

Finding Witness::finding(Instant now) const {
  if (!case_) return Finding::kNone;
  return now >= case_->proved ? Finding::kCut : case_->so_far;
}

Instant Witness::next_change(Instant quiet_at, Instant now) const {
  return std::min(next_inquiry(quiet_at), case_ && case_->proved > now ? case_->proved : kNever);
}

}  // namespace plantain
