// The sending half of one class of one link (rules L1, L2 and L8). It owns each record from when it is queued
// until the neighbour has accepted all its pieces, and is the only place that hands a record back.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "core/link/arq/bundler.hpp"
#include "core/link/arq/burst_loss_detector.hpp"
#include "core/link/arq/delay_gauge.hpp"
#include "core/link/arq/lag_detector.hpp"
#include "core/link/arq/mtu_black_hole_detector.hpp"
#include "core/link/arq/strand_delays.hpp"
#include "core/link/arq/strand_moves.hpp"
#include "core/link/base/delivery.hpp"
#include "core/link/base/link_terms.hpp"
#include "core/wire/link_report.hpp"

namespace plantain {

// A record as it was queued, with this router's hop in its trail.
struct ReturnedRecord {
  // Only so much is left of one that is given up, since an overload gives up thousands at once.
  static constexpr std::size_t kStartBytes = sizeof(RecordHeader) + 4;

  Bytes bytes;
  Duration kept{};
  bool is_undelivered =
      false;          // Proved so. Otherwise the neighbour may have it, and it must go nowhere else.
  PortNumber port{};  // Of the link. The trail may name its bundle.
  std::uint8_t packets = 1;
};

class OutboundStream {
 public:
  OutboundStream(std::size_t datagram_size, std::size_t block_bytes, std::vector<ReturnedRecord>& returned,
                 PortNumber port, StrandUse strands)
      : buffer_(block_bytes),
        bundler_(buffer_, datagram_size),
        returned_(returned),
        port_(port),
        strand_use_(strands) {}

  Bundler& bundler() { return bundler_; }
  MtuBlackHoleDetector& sizes() { return sizes_; }
  bool has_strands() const { return strand_use_ == StrandUse::kAlways || lag_.has_strands(); }
  bool do_strands_lose(Instant now) const { return has_strands() && strands_.is_losing(now); }
  // For the records that are added from now on.
  void use_strand(Strand strand) { bundler_.use_strand(has_strands() ? strand : Strand::kOwn); }

  struct Burst {
    MutableByteView datagrams;
    std::size_t count = 0;
    std::size_t segment_size = 0;
    std::uint8_t ecn = 0;
    bool is_repair = false;
    std::uint64_t first = 0;
    Strand strand{};
  };
  // With `closed_only`, the block that is still being filled does not count.
  bool has_work(bool closed_only);
  // Since when its work has waited, if it has any.
  Instant waits_since();
  // Lost datagrams first. Takes one, and more up to `most_bytes`. `seal` finishes each where it lies.
  Burst take_burst(double most_bytes, bool closed_only, Instant now,
                   absl::FunctionRef<void(std::uint64_t counter, const KeptDatagram&)> seal);

  // Calls send(datagrams, count) for each part of the burst that may leave in one call.
  void for_each_part(const Burst& burst, bool has_late_end, Instant now,
                     absl::FunctionRef<void(ByteView, std::size_t)> send);

  // The link's odometer stood at `before`, and counts `overhead` more than each datagram.
  void note_odometer(const Burst& burst, std::uint32_t before, std::size_t overhead);

  struct Progress {
    std::size_t arrived = 0;
    std::size_t late = 0;  // Of those, accepted before their repair can have come.
    Delivery delivery;
    std::optional<Instant> answered;  // When the latest of what is newly accepted was sent.
    std::optional<Transit> transit;
    bool has_found_lag = false;  // What one port sent before is not all settled.
  };
  Progress acknowledge(const Acknowledgement& ack, Duration round_trip, Instant now);
  // The counter that ends in these bits, among those that may be acknowledged.
  std::uint64_t widen(std::uint32_t low_bits) const;
  bool is_news(std::uint64_t settled) const { return settled >= unresolved_; }

  // The answer to a full-size one, or to a later one, says whether datagrams must still be kept small.
  Poll poll(Instant now, bool is_full_size);
  struct PollOutcome {
    Instant sent;
    std::uint32_t arrived;
    std::uint32_t lost;
    std::uint32_t late;  // Counted as lost before.
    Delivery delivery;   // The data that it shows to be missing.
  };
  // After the acknowledgement that came with it. Null unless it is the newest.
  std::optional<PollOutcome> note_answer(const PollAnswer& answer, const Acknowledgement& ack);
  // Returns how many more datagrams were only late when they were sent again.
  std::uint32_t note_duplicates(std::uint32_t in_all);
  Instant last_poll() const { return last_poll_; }

  struct Review {
    std::size_t lost = 0;
    bool is_too_large = false;    // Datagrams keep being lost, and none of their size gets through.
    bool drops_bursts = false;    // Likewise bursts of a size that used to get through.
    bool has_lost_again = false;  // A repair was lost too.
    Instant next = kNever;        // When to call again,
    Instant unanswered = kNever;  // and since when something has had no answer at all.
  };
  // A datagram is lost `wait` after it was sent, if something sent later has been answered. Unless a
  // report has come since then, the one that tells of its arrival may be held for `hold` more.
  Review review(Duration wait, Duration hold, Duration lifetime, bool repairs, Instant now);

  // The stream bytes of the datagram that was lost most often, if any was lost twice.
  Bytes& specimen() { return specimen_; }
  bool has_unresolved() const { return unresolved_ < next_queued_; }

  void take_back_queued(Instant now);
  // Whether the egress of some record that has not left `is_wanted`.
  bool has_queued_for(absl::FunctionRef<bool(RouterId)> is_wanted);
  void give_up_queued(Duration longest_wait, Instant now);
  void give_up_repairs(Duration greatest_age, Instant now);
  // Nothing that has left so far is sent again. The neighbour's answer decides what is taken back.
  void fence() { fence_ = next_queued_ - 1; }
  // The neighbour may take it up or not. If it does, all that it lacks is taken back, in order.
  Limits offer_fence() { return {unresolved_ - 1, offered_fence_ = next_queued_ - 1}; }
  bool awaits_fence() const { return unresolved_ <= fence_; }
  // Null while the neighbour needs to hear none.
  std::optional<Limits> limits() const;

  std::size_t queued_bytes() const { return bundler_.bytes_closed() - bytes_dequeued_; }
  Duration queue_delay(Instant now) const;
  std::size_t datagrams_kept() const { return buffer_.end() - buffer_.first(); }
  SendBuffer& buffer() { return buffer_; }
  // Frees what has lain unused since the last call.
  void trim();

 private:
  using State = KeptDatagram::State;

  bool is_unresolved(std::uint64_t counter) const {
    return counter >= unresolved_ && !buffer_[counter].is_resolved();
  }
  void note_lost(const KeptDatagram& datagram, Review& review, Instant now);
  void note_accepted(std::uint64_t counter, Progress& progress, Instant now);
  void note_examined(bool is_missing, Delivery& delivery);
  void count_fate(std::uint64_t counter, bool is_missing, Delivery& delivery);
  Strand port_for(std::uint64_t counter) const;
  void count_overtaken(Delivery& delivery);
  void look_for_lag(Progress& progress, Instant now);
  Duration lag_of(const KeptDatagram& datagram) const {
    return delays_ ? delays_->lag_of(datagram.port) : 0ns;
  }
  void withdraw(std::uint64_t counter, bool is_undelivered, Instant now);
  void hand_back(ByteView record, Duration kept, bool is_undelivered);
  void return_spanning(std::uint64_t first, bool is_undelivered, Instant now);
  void drop_resolved();

  SendBuffer buffer_;
  Bundler bundler_;
  std::vector<ReturnedRecord>& returned_;
  PortNumber port_;
  StrandUse strand_use_;

  // unresolved_ <= examined_ + 1 <= next_queued_ <= buffer_.end().
  std::uint64_t unresolved_ = 1;
  std::uint64_t examined_ = 0;  // The neighbour has said of all up to this whether it has them.
  std::uint64_t next_queued_ = 1;
  std::vector<std::uint64_t> missing_;  // Those that it had not, in order.
  // Or, in order too, those that only other ports' datagrams have passed, and whose fate is still open.
  std::vector<std::uint64_t> overtaken_;
  std::deque<std::uint64_t> lost_;
  Instant answered_{};  // When the latest datagram or poll that is known to have arrived was sent.
  Instant reported_{};
  bool is_count_blurred_ = false;
  bool was_repairing_ = false;

  MtuBlackHoleDetector sizes_;
  BurstLossDetector bursts_;
  StrandMoves strands_;
  LagDetector lag_;
  std::unique_ptr<StrandDelays> delays_;  // While it uses several ports.
  std::uint32_t duplicates_ = 0;
  std::uint32_t duplicates_foreseen_ = 0;  // Already taken for late, and yet to be reported.
  Bytes specimen_;
  int specimen_attempts_ = 0;

  std::uint64_t first_in_strands_ = 0;  // Since it found a LAG.
  std::uint64_t fence_ = 0;
  std::uint64_t offered_fence_ = 0;
  std::uint64_t neighbor_settled_ = 0;
  std::uint64_t bytes_dequeued_ = 0;

  std::vector<std::uint32_t> full_size_polls_;  // The numbers of those whose fate is not known.
  std::uint32_t polls_sent_ = 0;
  PollAnswer last_answer_;
  Instant last_poll_{};
  Instant unanswered_poll_ = kNever;
};

}  // namespace plantain
