// The receiving half of one class of one lane: datagrams become records, and the sender is owed an answer.
#pragma once

#include <tuple>
#include <utility>

#include "core/link/arq/arrivals.hpp"
#include "core/link/arq/needless_repairs.hpp"
#include "core/link/arq/reassembler.hpp"
#include "core/link/base/link_constants.hpp"
#include "core/wire/authenticator.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {

// Its port, session, and the kind of its datagrams.
using StreamName = std::tuple<PortNumber, decltype(DatagramHeader::to_session), DatagramKind>;

struct StreamProgress {
  StreamName stream;
  std::uint64_t settled = 0;  // No datagram up to this is missed.
};

// What a link did to a record on its way.
struct Crossing {
  PortNumber port{};
  Duration repair_delay{};  // Since it was missed, which after a silence is long after it was first sent.
  Duration unseen_delay{};  // For a repair: at most how much longer it was awaited than that shows.
  bool is_repair = false;
  // The outer ECN field was CE or ECT(1). The other two say which, unless the link's marks mean nothing.
  bool has_signal = false;
  bool is_congested = false;
  bool is_ect1 = false;
  bool is_joined = false;       // From several datagrams.
  std::uint8_t marks = 1;       // How many of them were CE, if any was.
  std::uint64_t begins_in = 0;  // The counter of its first.
  StreamProgress progress;

  bool has_passed_a_gap() const { return begins_in > progress.settled; }
};

class InboundStream {
 public:
  // `socket_dropped` is the worker's, and outlives this: when it last read past a drop.
  explicit InboundStream(const Instant& socket_dropped) : socket_dropped_(socket_dropped) {}

  // How many datagrams this one would show to be missing.
  std::uint64_t gap_before(std::uint64_t counter) const {
    return counter - std::min(counter, arrivals_.highest() + 1);
  }
  // Null if the datagram is refused.
  std::optional<Duration> accept(std::uint64_t counter, Transmission transmission, Instant arrived,
                                 Instant now) {
    const bool is_next = counter == arrivals_.highest() + 1;
    // The sender needs news of a gap at once, and so does one that repeats what has come.
    const bool is_urgent =
        (!is_next && now >= interleaved_until_) || ++unacknowledged_ >= kMostUnacknowledged;
    // A worker that is back from a stall must not sit on its answer, since it may stall again.
    report_due_ = std::min(report_due_, is_urgent ? now : arrived + kAcknowledgementDelay);
    if (gap_before(counter) > 0) note_overtaken(counter - 1);
    if (counter > arrivals_.highest()) last_advance_ = now;
    const bool is_overtaken = counter < arrivals_.highest();
    const std::optional<Duration> delay = arrivals_.accept(counter, arrived);
    is_latest_a_repair_ = transmission == Transmission::kRepair;
    if (is_overtaken && delay && !is_latest_a_repair_) note_interleaved(now);
    if (!delay || is_latest_a_repair_) note_copy(counter, transmission, delay.has_value());
    return delay;
  }

  // For an accepted datagram whose place is sound. Calls handle(bytes, crossing) for each record that it
  // completes. False if the rest of it makes no sense.
  template <typename Handle>
  bool unpack(std::uint64_t counter, ByteView body, const Crossing& crossing, Handle handle) {
    const StreamPiece place = piece_in(body);
    const ByteView stream = place.bytes;
    const auto add_piece = [&](std::uint64_t first, std::size_t offset, ByteView piece) {
      const Reassembler::Partial* whole = pieces_.add(first, offset, piece, crossing.is_congested);
      if (whole == nullptr) return;
      Crossing joined = crossing;
      joined.is_joined = true;
      joined.begins_in = first;
      joined.has_signal |= joined.is_congested = whole->marks > 0;
      joined.marks = whole->marks;
      handle(ByteView(whole->bytes).first(whole->size), joined);
    };
    if (place.continued > 0) add_piece(counter - place.back, place.offset, stream.first(place.continued));
    for (ByteView rest = stream.subspan(place.continued); rest.size() >= sizeof(RecordHeader);) {
      const std::size_t size = load<std::uint16_t>(rest.data());
      if (size < sizeof(RecordHeader) ||
          (size > kMaxRecordSize && !load<RecordHeader>(rest.data()).is_frame()))
        return false;
      if (size > rest.size()) return add_piece(counter, 0, rest), true;
      handle(rest.first(size), crossing);
      rest = rest.subspan(size);
    }
    return true;
  }

  void apply(const Limits& limits) { arrivals_.apply(limits); }
  void note_poll(const Poll& poll, Instant now);
  // Returns how many packets were given up.
  std::size_t drop_hopeless_pieces() { return pieces_.give_up(arrivals_.settled(), arrivals_.fence()); }
  void trim() {
    arrivals_.trim();
    needless_.forget_old();
  }

  bool is_latest_a_repair() const { return is_latest_a_repair_; }
  // Since a poll showed that this one was missing, which leaves no gap if nothing later has come.
  Duration missed_by_polls(std::uint64_t counter, Instant now) const {
    return counter > polled_after_ && counter <= polled_until_ ? now - polled_at_ : 0ns;
  }
  std::uint64_t settled() const { return arrivals_.settled(); }
  Instant report_due() const { return report_due_; }
  Acknowledgement describe(Instant now) const {
    RoomForGaps room;
    return arrivals_.describe(room, now);
  }
  ClassReport take_report(RoomForGaps& room, Instant now) {
    note_acknowledged();
    return {.acknowledgement = arrivals_.describe(room, now),
            .answer = std::exchange(is_polled_, false) ? std::optional(answer_) : std::nullopt,
            .duplicates = needless_.count(),
            .dropped_here = dropped_here_};
  }
  // For returning data. It cannot tell of gaps, so a report is still due while there are any.
  void acknowledge_in(DataPrefix& prefix, Instant now) {
    prefix.acknowledged = static_cast<std::uint32_t>(arrivals_.settled());
    if (arrivals_.has_gaps()) return;
    prefix.arrival = arrivals_.arrival(now);
    if (!is_polled_) note_acknowledged();
  }

 private:
  // Keeps what a fast sender must hold within its cache.
  static constexpr unsigned kMostUnacknowledged = 192;

  void note_overtaken(std::uint64_t last);
  void note_interleaved(Instant now);
  void note_copy(std::uint64_t counter, Transmission transmission, bool is_accepted);
  void note_acknowledged() {
    report_due_ = kNever;
    unacknowledged_ = 0;
  }

  bool is_latest_a_repair_ = false;
  const Instant& socket_dropped_;
  Arrivals arrivals_;
  Reassembler pieces_;
  Instant report_due_ = kNever;
  unsigned unacknowledged_ = 0;
  NeedlessRepairs needless_;
  std::uint64_t overtaken_ = 0;  // The highest counter that was ever missed.
  Instant last_advance_{};       // When the stream was last known to have come so far.
  Instant last_poll_{};
  // The last counters that polls have shown to be missing, and since when.
  std::uint64_t polled_after_ = 0;
  std::uint64_t polled_until_ = 0;
  Instant polled_at_{};
  // Gaps are no news while a LAG's members keep overtaking each other (rule L14).
  Instant interleaved_until_{};
  Instant counted_from_{};
  unsigned interleaved_ = 0;
  std::uint32_t dropped_here_ = 0;
  PollAnswer answer_;
  bool is_polled_ = false;
};

}  // namespace plantain
