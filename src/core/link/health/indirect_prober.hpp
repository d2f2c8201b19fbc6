// Finds out why one worker's link has gone quiet (rule L11). Silence alone may be a neighbour that is late,
// so timers must be long. This asks the neighbour by an alternate path. It answers over the link and then by
// an alternate path, so an indirect reply that comes alone proves that the neighbour runs and the link does
// not.
//
// It only decides: DataLink sends, and the control plane chooses whether to believe a finding.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "common/base/decaying_penalty.hpp"
#include "core/link/base/lane_status.hpp"
#include "core/wire/link_report.hpp"

namespace plantain {

class IndirectProber {
 public:
  // Only a link that matters now is worth an indirect probe.
  void note_traffic(Instant now) {
    if (now > needed_ + kMemory) in_use_since_ = now;
    needed_ = now;
  }
  void note_check(Instant now) { note_traffic(checked_ = now); }
  // Something came over the link at that time, to any worker. That closes the case.
  void note_heard(Instant at) {
    if (at <= heard_) return;
    if (at - heard_ >= kLongSilence && heard_ != Instant{}) [[unlikely]]
      silence_ = {at, std::min(silence_before(heard_) + (at - heard_), kLongestRepair)};
    heard_ = at;
    missed_ = kNever;
    if (case_ && at >= case_->opened) close(at);
  }
  // For how long the neighbour was not heard just before then. What it sent meanwhile is missed only
  // afterwards.
  Duration silence_before(Instant time) const {
    return time < silence_.first + kLongSilence ? silence_.second : 0ns;
  }

  // Answers are overdue from `quiet_at` on, which is kNever while that has other explanations. Returns from
  // when nothing else has come either.
  Instant unheard_at(Instant quiet_at) const;
  // A new case calls `poll`, which returns the counter of a report that has just left over the link.
  std::optional<IndirectProbe> take_probe(Instant quiet_at, absl::FunctionRef<std::uint64_t()> poll,
                                          Instant now);
  // `last_direct` is the highest counter of the reports that have come over the link. The round trips are the
  // link's, with its jitter.
  IndirectReply reply_to_probe(const IndirectProbe& indirect_probe, std::uint64_t last_direct,
                               Duration round_trip, Instant now);
  void hear(const IndirectReply& indirect_reply, Duration round_trip, Instant now);
  // For a deaf end. On a link that is only full, a fence would waste all that its queue holds.
  bool may_take_up_fence(Instant now) const;
  // Another of the neighbour's neighbours could not pass that indirect probe on.
  void note_turned_back(std::uint64_t stamp);

  Finding finding(Instant now) const;
  // When to ask either again.
  Instant next_change(Instant quiet_at, Instant now) const;

 private:
  static constexpr Duration kLongSilence = 150ms;  // An idle link is polled more often.
  static constexpr Duration kLongestRepair = 1s;

  static constexpr Duration kMemory = 5s;

  struct Case {
    Instant opened;
    std::uint64_t last_direct = 0;
    Instant next_probe;
    unsigned indirect_probes = 0;
    Finding so_far{};
    Instant beyond_lateness;  // Before then, a neighbour that others miss too may be as late as it often is.
    bool is_turned_back = false;
    Instant first_reply = kNever;
    Instant proved = kNever;
  };

  bool is_of_this_case(std::uint64_t stamp) const;
  Instant overdue_at(Instant quiet_at) const;
  Instant next_probe(Instant quiet_at) const;
  Duration reluctance(Instant now) const;
  Duration rare_lateness(Instant now) const;
  void prove(Instant at);
  void close(Instant now);

  std::optional<Case> case_;
  Instant needed_ = Instant::min();
  Instant in_use_since_{};
  Instant checked_ = Instant::min();
  std::pair<Instant, Duration> silence_;  // Its end, and its length.
  Instant heard_{};
  Instant last_probe_{};
  Instant missed_ = kNever;  // When a report was due that the neighbour named, if nothing has come since.
  DecayingPenalty needless_{kMemory};  // A point for each case that the link itself closed.
};

}  // namespace plantain
