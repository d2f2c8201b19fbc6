#include "core/link/arq/outbound_stream.hpp"

#include <algorithm>
#include <utility>

#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMostDatagramsInBurst = 64;  // The kernel's limit for UDP_SEGMENT.
// Chance does not lose so many datagrams in a row.
constexpr std::size_t kCrowd = 16;
// An egress allows for shorter waits without being told.
constexpr Duration kLongWait = 50ms;
// Only a pace keeps a datagram so long.
constexpr Duration kBacklog = 10ms;

// A crowd that has overflowed a short queue would do so in every round trip, so its next try is spread over
// one.
Duration scatter_of(std::uint64_t counter, const KeptDatagram& datagram, Duration round_trip) {
  return datagram.was_repaired_in_a_crowd ? round_trip * static_cast<int>(counter * 37 % 101) / 101 : 0ns;
}

StreamPlace place_of(const KeptDatagram& datagram) {
  // The size of one that is still open is not yet set.
  const StreamPiece piece = piece_in({datagram.bytes + kHeaderSize, sizeof(DataPrefix) + sizeof(LongPlace)});
  return {std::uint16_t(piece.continued), std::uint16_t(piece.offset), std::uint16_t(piece.back)};
}

bool continues_a_frame(const KeptDatagram& datagram) {
  return load<DataPrefix>(datagram.bytes + kHeaderSize).place.unpacked().offset == LongPlace::kMark;
}

ByteView stream_of(const KeptDatagram& datagram) { return piece_in(body_of(datagram.view())).bytes; }

// Calls visit(record) for each that lies wholly in the datagram. Returns the start of one that goes on.
template <typename Visit>
ByteView for_each_whole_record(const KeptDatagram& datagram, Visit visit) {
  ByteView rest = stream_of(datagram).subspan(place_of(datagram).continued);
  while (rest.size() >= sizeof(RecordHeader)) {
    const std::size_t size = load<std::uint16_t>(rest.data());
    if (size > rest.size()) return rest;
    visit(rest.first(size));
    rest = rest.subspan(size);
  }
  return {};
}

// Rule P3. Only before it first leaves, since a repair must have the same bytes.
void add_delay(const KeptDatagram& datagram, Duration delay) {
  const auto flag = [&](ByteView record) {
    if (record.empty()) return;
    auto header = load<RecordHeader>(record.data());
    header.add_delay(delay);
    store(datagram.bytes + (record.data() - datagram.bytes), header);
  };
  flag(for_each_whole_record(datagram, flag));
}

// Tells what an acknowledgement says of counters that are asked about in rising order.
class Verdicts {
 public:
  enum Verdict { kAccepted, kMissing, kRefused, kUnknown };

  explicit Verdicts(const Acknowledgement& ack) : ack_(ack), gap_(ack.gaps.begin()) {}

  void rewind() { gap_ = ack_.gaps.begin(); }

  Verdict of(std::uint64_t counter) {
    if (counter < ack_.highest && counter >= ack_.highest - ack_.undescribed) return kUnknown;
    while (gap_ != ack_.gaps.end() && gap_->last < counter) ++gap_;
    if (counter <= ack_.highest && (gap_ == ack_.gaps.end() || gap_->first > counter)) return kAccepted;
    return counter <= ack_.fence ? kRefused : kMissing;
  }

 private:
  const Acknowledgement& ack_;
  std::vector<CounterRange>::const_iterator gap_;
};

}  // namespace

bool OutboundStream::has_work(bool closed_only) {
  while (!lost_.empty() && (lost_.front() <= fence_ || !is_unresolved(lost_.front()))) lost_.pop_front();
  if (!lost_.empty()) return true;
  if (!closed_only || !bundler_.is_open()) return next_queued_ < buffer_.end();
  // A frame runs far into the next block, whose start would otherwise leave as a burst of its own.
  const std::uint64_t open = buffer_.end() - 1;
  return next_queued_ < (continues_a_frame(buffer_[open]) ? buffer_.first_of_newest_block() : open);
}

Instant OutboundStream::waits_since() {
  if (!has_work(false)) return kNever;
  return buffer_[lost_.empty() ? next_queued_ : lost_.front()].begun;
}

Strand OutboundStream::port_for(std::uint64_t counter) const {
  const KeptDatagram& datagram = buffer_[counter];
  if (datagram.attempts == 0) return strands_.place_of(datagram.strand);
  // What overflowed one member would do so again.
  if (counter < first_in_strands_ && has_strands()) return strand_of(counter + datagram.attempts);
  // Some repairs take the way of the polls, which is known to work. Fewer need to where scouts have passed.
  return datagram.attempts % (lag_.has_strands() ? 4 : 2) == 0 ? Strand::kOwn
                                                               : strands_.place_of(datagram.strand);
}

OutboundStream::Burst OutboundStream::take_burst(
    double most_bytes, bool closed_only, Instant now,
    absl::FunctionRef<void(std::uint64_t counter, const KeptDatagram&)> seal) {
  // Only first attempts tell of the rate, so they take turns with repairs behind a pace.
  const bool yields = was_repairing_ && !lost_.empty() && next_queued_ + 1 < buffer_.end();
  Burst burst{.ecn = kEcnBits, .is_repair = !lost_.empty() && !yields};
  was_repairing_ = burst.is_repair && most_bytes != kUnpaced;
  for (std::uint64_t counter = burst.is_repair ? lost_.front() : next_queued_;; ++counter) {
    if (counter + 1 == buffer_.end()) bundler_.close();
    KeptDatagram& datagram = buffer_[counter];
    const Strand strand = port_for(counter);
    if (burst.count == 0) {
      burst.datagrams = {datagram.bytes, 0};
      burst.segment_size = datagram.size;
      burst.first = counter;
      burst.strand = strand;
    } else if (datagram.size > burst.segment_size || strand != burst.strand) {
      return burst;
    }
    if (datagram.attempts == 0 && now - datagram.begun >= kLongWait)
      add_delay(datagram, now - datagram.begun);
    seal(counter, datagram);
    if (strand != Strand::kOwn && !delays_) delays_ = std::make_unique<StrandDelays>();
    datagram.port = strand;
    datagram.state = State::kInFlight;
    datagram.sent = now;
    ++datagram.attempts;
    if (burst.is_repair) {
      lost_.pop_front();
    } else {
      ++next_queued_;
      bytes_dequeued_ += datagram.size;
    }
    burst.datagrams = {burst.datagrams.data(), burst.datagrams.size() + datagram.size};
    burst.ecn &= datagram.ecn;

    // A filter on a virtual link sees a burst as one large datagram.
    const bool goes_on = !yields && !bundler_.is_kept_small() && has_work(closed_only) &&
                         (burst.is_repair ? !lost_.empty() && lost_.front() == counter + 1 : true) &&
                         !buffer_[counter + 1].starts_block && datagram.size == burst.segment_size;
    if (++burst.count == kMostDatagramsInBurst || !goes_on ||
        static_cast<double>(burst.datagrams.size()) >= most_bytes) {
      return burst;
    }
  }
}

// What has been lost twice goes alone, in case its company was the cause.
void OutboundStream::for_each_part(const Burst& burst, bool has_late_end, Instant now,
                                   absl::FunctionRef<void(ByteView, std::size_t)> send) {
  for (std::size_t index = 0; index < burst.count && burst.is_repair; ++index)
    buffer_[burst.first + index].was_repaired_in_a_crowd = burst.count >= kCrowd;
  bursts_.note_late_end(has_late_end);
  for (std::size_t done = 0, count = 0; done < burst.count; done += count) {
    const std::uint64_t first = burst.first + done;
    count = buffer_[first].attempts > 2 ? 1 : bursts_.take(burst.count - done, burst.is_repair, now);
    if (count > 1 && !burst.is_repair) buffer_[first + 1].witnesses = count;
    const ByteView rest = burst.datagrams.subspan(done * burst.segment_size);
    send(rest.first(std::min(rest.size(), count * burst.segment_size)), count);
  }
}

void OutboundStream::note_odometer(const Burst& burst, std::uint32_t before, std::size_t overhead) {
  for (std::uint64_t counter = burst.first; counter < burst.first + burst.count; ++counter)
    buffer_[counter].odometer = before += buffer_[counter].size + overhead;
}

std::uint64_t OutboundStream::widen(std::uint32_t low_bits) const {
  const std::uint64_t last = next_queued_ - 1;
  return last - std::min<std::uint64_t>(static_cast<std::uint32_t>(last - low_bits), last);
}

OutboundStream::Progress OutboundStream::acknowledge(const Acknowledgement& ack, Duration round_trip,
                                                     Instant now) {
  Progress progress;
  if (ack.highest >= next_queued_ || ack.fence > std::max(fence_, offered_fence_)) return progress;
  const bool takes_up_offer = ack.fence > fence_;
  fence_ = std::max(fence_, ack.fence);
  reported_ = now;
  progress.delivery.is_behind = std::exchange(is_count_blurred_, ack.undescribed > 0) || is_count_blurred_;
  const std::uint64_t described = ack.highest - ack.undescribed - (ack.undescribed > 0);
  neighbor_settled_ = std::max(neighbor_settled_, ack.gaps.empty() ? described : ack.gaps.front().first - 1);

  // Which copy of a repaired datagram arrived is not known, so it tells no time.
  if (is_unresolved(ack.highest) && buffer_[ack.highest].attempts == 1) {
    const Instant sent = buffer_[ack.highest].sent;
    answered_ = std::max(answered_, sent);
    if (ack.arrival.is_known() && !lag_.is_scout(ack.highest))
      progress.transit = {sent, ack.arrival.microseconds, ack.arrival.held_microseconds * 1us,
                          buffer_[ack.highest].odometer};
  }
  Verdicts verdicts(ack);
  bool was_missing = true;
  const auto resolve = [&](std::uint64_t counter) {
    if (!is_unresolved(counter)) return true;
    const Verdicts::Verdict verdict = verdicts.of(counter);
    if (verdict == Verdicts::kRefused) withdraw(counter, true, now);
    if (verdict != Verdicts::kAccepted) return verdict == Verdicts::kRefused;
    KeptDatagram& datagram = buffer_[counter];
    note_accepted(counter, progress, now);
    if (datagram.attempts == 1 && was_missing) {
      ++progress.delivery.overtaken;
      lag_.note_reordering(counter, now);
    }
    if (datagram.attempts > 1 && now - datagram.sent < round_trip / 2) {
      ++progress.late;
      ++progress.delivery.overtaken;
      ++duplicates_foreseen_;
    }
    return true;
  };
  std::erase_if(missing_, resolve);
  was_missing = false;
  if (!overtaken_.empty()) verdicts.rewind();
  std::erase_if(overtaken_, [&](std::uint64_t counter) {
    if (!is_unresolved(counter)) return true;
    if (!resolve(counter)) return false;
    count_fate(counter, false, progress.delivery);
    return true;
  });
  for (const std::uint64_t last = ack.undescribed > 0 ? described : std::max(ack.highest, ack.fence);
       examined_ < last;) {
    const bool is_missing = !resolve(++examined_);
    note_examined(is_missing, progress.delivery);
  }
  if (ack.undescribed > 0) resolve(ack.highest);
  if (delays_) count_overtaken(progress.delivery);
  if (strand_use_ == StrandUse::kOverLag) look_for_lag(progress, now);
  if (takes_up_offer) take_back_queued(now);
  drop_resolved();
  return progress;
}

void OutboundStream::note_accepted(std::uint64_t counter, Progress& progress, Instant now) {
  KeptDatagram& datagram = buffer_[counter];
  datagram.state = State::kAccepted;
  progress.delivery.bytes += datagram.size;
  ++progress.arrived;
  ++progress.delivery.datagrams;
  progress.answered = std::max(progress.answered.value_or(Instant{}), datagram.sent);
  sizes_.note_accepted(datagram.size);
  if (datagram.attempts != 1) return;
  if (datagram.witnesses > 0) bursts_.note_accepted(datagram.witnesses, datagram.sent);
  if (!delays_) return;
  delays_->note_accepted(datagram.port, counter, datagram.sent, now);
  lag_.is_scout(counter) ? lag_.note_scout_accepted(counter, now)
                         : lag_.note_accepted(datagram.strand, datagram.port, counter, datagram.size, now);
}

void OutboundStream::note_examined(bool is_missing, Delivery& delivery) {
  if (buffer_[examined_].attempts == 0) return;  // It was withdrawn from the queue.
  is_missing&& delays_ ? overtaken_.push_back(examined_) : count_fate(examined_, is_missing, delivery);
}

void OutboundStream::count_overtaken(Delivery& delivery) {
  std::erase_if(overtaken_, [&](std::uint64_t counter) {
    if (!is_unresolved(counter)) return true;
    const KeptDatagram& datagram = buffer_[counter];
    if (lag_.is_scout(counter)) {
      lag_.note_scout_overtaken(counter, reported_);
    } else if (delays_->is_late(datagram.port, datagram.sent)) {
      strands_.note_missing(datagram.strand, datagram.sent, counter, next_queued_);
    }
    if (!delays_->is_overdue(datagram.port, counter, datagram.sent, reported_)) return false;
    // A scout is never repaired, and a firewall that refuses it is no fault of the link.
    lag_.is_scout(counter) ? withdraw(counter, false, reported_) : count_fate(counter, true, delivery);
    return true;
  });
}

// Rule L14.
void OutboundStream::look_for_lag(Progress& progress, Instant now) {
  if (progress.transit) lag_.note_transit(*progress.transit, now);
  const bool had_strands = has_strands();
  const bool is_held_back = queue_delay(now) >= kBacklog;
  lag_.review(overtaken_.empty() ? examined_ + 1 : overtaken_.front(), progress.delivery.bytes, is_held_back,
              now);
  if (had_strands != has_strands()) bundler_.use_strand(Strand::kOwn);
  if (has_strands() && !had_strands) {
    take_back_queued(now);  // It is all of one strand.
    first_in_strands_ = next_queued_;
  }
  progress.has_found_lag = has_strands() && !had_strands;
  if (!lag_.wants_scouts(buffer_.end(), is_held_back, now) || examined_ + 1 >= next_queued_) return;
  lag_.begin_scouting(buffer_.end(), now);
  for (unsigned scout = 0; scout < LagDetector::kScouts; ++scout) bundler_.add_empty(lag_.next_port(), now);
}

void OutboundStream::count_fate(std::uint64_t counter, bool is_missing, Delivery& delivery) {
  const Instant sent = buffer_[counter].sent;
  delivery.first_sent = std::min(delivery.first_sent, sent);
  if (is_missing) missing_.insert(std::ranges::upper_bound(missing_, counter), counter);
  if (counter < first_in_strands_) return;  // It tells only of one member.
  ++(is_missing ? delivery.missing : delivery.in_time);
  if (!is_missing) return;
  strands_.note_missing(buffer_[counter].strand, sent, counter, next_queued_);
  lag_.note_missing(buffer_[counter].port, reported_);
  delivery.first_lost = std::min(delivery.first_lost, sent);
}

// The neighbour answers the poll with the highest stamp, so no two may share one.
Poll OutboundStream::poll(Instant now, bool is_full_size) {
  last_poll_ = std::max(now, last_poll_ + 1ns);
  unanswered_poll_ = std::min(unanswered_poll_, now);
  ++polls_sent_;
  if (is_full_size) full_size_polls_.push_back(polls_sent_);
  return {polls_sent_, static_cast<std::uint64_t>(last_poll_.time_since_epoch().count()),
          static_cast<std::uint32_t>(next_queued_ - 1)};
}

std::optional<OutboundStream::PollOutcome> OutboundStream::note_answer(const PollAnswer& answer,
                                                                       const Acknowledgement& ack) {
  const Instant sent{Duration(answer.poll.stamp)};
  if (sent <= Instant(Duration(last_answer_.poll.stamp)) || sent > last_poll_) return std::nullopt;
  const std::uint32_t polls = answer.poll.number - last_answer_.poll.number;
  const std::uint32_t heard = answer.polls_heard - last_answer_.polls_heard;
  const std::uint32_t arrived = std::min(heard, polls);
  // A full-size poll is expected to be lost, and so is no loss.
  const std::uint32_t full_size = std::erase_if(
      full_size_polls_, [&](std::uint32_t number) { return number - last_answer_.poll.number <= polls; });
  if (full_size > polls - arrived) bundler_.keep_small(false);
  last_answer_ = answer;
  unanswered_poll_ = sent < last_poll_ ? last_poll_ : kNever;
  answered_ = std::max(answered_, sent);
  PollOutcome outcome{sent, arrived, polls - std::min(polls, arrived + full_size), heard - arrived};
  // What bears the poll's own time may have left behind it.
  while (ack.undescribed == 0 && examined_ + 1 < next_queued_ && buffer_[examined_ + 1].sent < sent) {
    if (is_unresolved(++examined_)) note_examined(true, outcome.delivery);
  }
  if (delays_) count_overtaken(outcome.delivery);
  return outcome;
}

std::uint32_t OutboundStream::note_duplicates(std::uint32_t in_all) {
  if (in_all == 0 || static_cast<std::int32_t>(in_all - duplicates_) <= 0) return 0;
  const std::uint32_t more = in_all - std::exchange(duplicates_, in_all);
  const std::uint32_t foreseen = std::min(more, duplicates_foreseen_);
  duplicates_foreseen_ -= foreseen;
  return more - foreseen;
}

OutboundStream::Review OutboundStream::review(Duration wait, Duration hold, Duration lifetime, bool repairs,
                                              Instant now) {
  Review review{.unanswered = unanswered_poll_};
  while (unresolved_ < buffer_.end() && now >= buffer_[unresolved_].begun + lifetime) {
    is_count_blurred_ |= unresolved_ > examined_ && has_unresolved();
    withdraw(unresolved_, false, now);
    drop_resolved();
  }
  for (const std::uint64_t counter : missing_) {
    if (counter <= fence_ || !is_unresolved(counter) || buffer_[counter].state != State::kInFlight) continue;
    KeptDatagram& datagram = buffer_[counter];
    const Instant due = datagram.sent + wait + lag_of(datagram);
    if (datagram.sent > answered_) {
      review.unanswered = std::min(review.unanswered, datagram.sent);
    } else if (reported_ < due && now < due + hold) {
      review.next = std::min(review.next, due + hold);
    } else if (const Duration scatter = scatter_of(counter, datagram, wait);
               scatter > 0ns && now < due + scatter) {
      review.next = std::min(review.next, due + scatter);
    } else if (note_lost(datagram, review, now); repairs && datagram.attempts < kMostAttempts) {
      datagram.state = State::kLost;
      lost_.push_back(counter);
    } else {
      withdraw(counter, false, now);
    }
  }
  drop_resolved();
  for (const std::uint64_t counter : overtaken_) {
    if (is_unresolved(counter))
      review.unanswered = std::min(review.unanswered, buffer_[counter].sent + lag_of(buffer_[counter]));
  }
  if (examined_ + 1 < next_queued_)
    review.unanswered = std::min(review.unanswered, buffer_[examined_ + 1].sent);
  return review;
}

void OutboundStream::note_lost(const KeptDatagram& datagram, Review& review, Instant now) {
  ++review.lost;
  strands_.note_loss(now);
  if (datagram.size > kSmallestDatagram)
    review.is_too_large |= sizes_.note_lost(datagram.size, datagram.sent, answered_);
  if (datagram.witnesses > 0 && datagram.attempts == 1)
    review.drops_bursts |= bursts_.note_lost(datagram.witnesses, datagram.sent, answered_, now);
  if (datagram.attempts < 2) return;
  review.has_lost_again = true;
  if (!specimen_.empty() && datagram.attempts <= specimen_attempts_) return;
  specimen_attempts_ = datagram.attempts;
  const ByteView stream = stream_of(datagram);
  specimen_.assign(stream.begin(), stream.end());
}

void OutboundStream::take_back_queued(Instant now) {
  while (next_queued_ < buffer_.end()) withdraw(next_queued_, true, now);
  drop_resolved();
}

bool OutboundStream::has_queued_for(absl::FunctionRef<bool(RouterId)> is_wanted) {
  bundler_.close();
  bool is_found = false;
  const auto look_at = [&](ByteView record) {
    is_found |= record.size() >= sizeof(RecordHeader) && is_wanted(load<RecordHeader>(record.data()).egress);
  };
  for (std::uint64_t counter = next_queued_; counter < buffer_.end() && !is_found; ++counter)
    look_at(for_each_whole_record(buffer_[counter], look_at));
  return is_found;
}

void OutboundStream::give_up_queued(Duration longest_wait, Instant now) {
  if (queue_delay(now) < longest_wait) return;
  while (queue_delay(now) >= longest_wait) withdraw(next_queued_, false, now);
  drop_resolved();
}

void OutboundStream::give_up_repairs(Duration greatest_age, Instant now) {
  while (has_work(false) && !lost_.empty() && now >= buffer_[lost_.front()].begun + greatest_age) {
    withdraw(lost_.front(), false, now);
    drop_resolved();
  }
}

std::optional<Limits> OutboundStream::limits() const {
  if (!awaits_fence() && unresolved_ - 1 <= neighbor_settled_) return std::nullopt;
  return Limits{unresolved_ - 1, fence_};
}

void OutboundStream::trim() {
  buffer_.trim();
  missing_.shrink_to_fit();
  overtaken_.shrink_to_fit();
  if (!has_strands() && lag_.is_idle() && overtaken_.empty()) delays_.reset();
}

Duration OutboundStream::queue_delay(Instant now) const {
  return next_queued_ < buffer_.end() ? now - buffer_[next_queued_].begun : 0ns;
}

void OutboundStream::withdraw(std::uint64_t counter, bool is_undelivered, Instant now) {
  bundler_.close();  // A record of this datagram may end in the open one.
  KeptDatagram& datagram = buffer_[counter];
  if (const StreamPlace place = place_of(datagram); place.continued > 0) {
    return_spanning(counter - place.back, is_undelivered, now);
  }
  const ByteView goes_on = for_each_whole_record(
      datagram, [&](ByteView record) { hand_back(record, now - datagram.begun, is_undelivered); });
  if (!goes_on.empty()) return_spanning(counter, is_undelivered, now);
  if (std::exchange(datagram.state, State::kWithdrawn) != State::kQueued) return;
  ++next_queued_;
  bytes_dequeued_ += datagram.size;
}

// A record is returned once, with the first of its pieces that is withdrawn. One piece that is proved
// undelivered is enough: the neighbour can never make it whole.
void OutboundStream::return_spanning(std::uint64_t first, bool is_undelivered, Instant now) {
  if (buffer_[first].state == State::kWithdrawn) return;
  const ByteView start = for_each_whole_record(buffer_[first], [](ByteView) {});
  Bytes record(start.begin(), start.end());
  for (std::uint64_t next = first + 1; record.size() < load<std::uint16_t>(record.data()); ++next) {
    if (buffer_[next].state == State::kWithdrawn) return;
    append_bytes(record, stream_of(buffer_[next]).first(place_of(buffer_[next]).continued));
  }
  hand_back(record, now - buffer_[first].begun, is_undelivered);
}

void OutboundStream::hand_back(ByteView record, Duration kept, bool is_undelivered) {
  const auto packets = static_cast<std::uint8_t>(packets_in_record(record));
  if (!is_undelivered) record = record.first(std::min(record.size(), ReturnedRecord::kStartBytes));
  returned_.push_back({{record.begin(), record.end()}, kept, is_undelivered, port_, packets});
}

// The earlier pieces of a record stay for as long as a later one may be withdrawn.
void OutboundStream::drop_resolved() {
  while (unresolved_ < buffer_.end() && buffer_[unresolved_].is_resolved()) ++unresolved_;
  examined_ = std::max(examined_, unresolved_ - 1);
  while (examined_ + 1 < next_queued_ && buffer_[examined_ + 1].is_resolved()) ++examined_;
  buffer_.drop_before(unresolved_ - (unresolved_ < buffer_.end() ? place_of(buffer_[unresolved_]).back : 0));
}

}  // namespace plantain
