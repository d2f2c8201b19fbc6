#include "core/linkstate/flooder.hpp"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>

#include "core/linkstate/handshake.hpp"
#include "core/wire/port_labels.hpp"

namespace plantain {
namespace {

// Small enough for stock socket buffers when all neighbours send at once, and for one status to acknowledge.
constexpr std::size_t kFirstWindowBytes = 20'000;
constexpr std::size_t kBytesPerDatagramInFlight = kFirstWindowBytes / 48;
// A window grows only to fill a long link, at a rate that brings a million prefixes in under a second.
constexpr std::size_t kFloodBytesPerMillisecond = 12'000;
// A long link has no time to grow one: a restart behind it must be over within two seconds.
constexpr std::size_t kFirstBytesPerMillisecond = 400;
constexpr std::size_t kLargestWindowBytes = 300'000;
constexpr int kMaxBackoff = 8;
// A neighbour that beats is not late, and one that is far tells so by its late answers. The link just loses.
constexpr int kMaxBackoffIfHeard = 2;
constexpr std::size_t kMostGivenUp = 256;
// A router beats after reading, so its second beat tells of all that it has had. One that does not beat is
// probably late, and sending it more would make it later.
constexpr int kChancesToAcknowledge = 2;
constexpr Duration kLongestWaitForBeats = 1s;
// What was lost may have been lost for its size, and the link may be the only way.
constexpr std::size_t kSmallDatagram = 512;
constexpr Duration kSmallDatagramTime = 2s;
constexpr Duration kLongestBurst = 2ms;
constexpr Duration kBeatPortTime = 2s;
constexpr Duration kDigestPatience = 1s;
constexpr std::size_t kPartsPerSlice = 256;
// Long enough, as a rule, for the neighbour's digest to show that it needs no backup.
constexpr int kBackupBeats = 3;
constexpr std::size_t kMostQuietAdverts = 12;
constexpr std::size_t kQuietBatch = 8;
// Once this many floods have come at under this gap on average, the next is as quick a repair as a timeout.
constexpr int kSteadyFloods = 8;
constexpr Duration kSteadyFloodGap = 60ms;
// A beat socket holds all that every neighbour sends between two beats.
constexpr std::size_t kMostQuietInFlight = 6;
constexpr std::size_t kMostLinksForQuietNews = 32;
// A third of the window, so that acknowledgements come before it closes.
constexpr std::size_t kMostUnawaited = 16;
// The neighbour's, to read it; ours, to read the answer; and one to spare.
constexpr int kQuietBeatsToAcknowledge = 3;
constexpr Duration kLossMemory = 10s;
// Bringing a link up takes several exchanges in a row. On a long one, recovery leaves no time for timeouts.
constexpr Duration kLongLink = 100ms;
constexpr Duration kSparesTime = 1500ms;
constexpr int kSpares = 6;

// How many parts continue the run of `first`, of those that are wanted.
std::size_t run_after(const Advert& first, const Lsdb& database, std::size_t most,
                      absl::FunctionRef<bool(AdvertKey)> is_wanted) {
  std::size_t parts = 0;
  for (const Advert* last = &first; parts < most && last->lists_nothing(); ++parts) {
    const Advert* next = database.find(last->key().next());
    if (next == nullptr || !next->continues_run_of(*last) || !is_wanted(next->key())) break;
    last = next;
  }
  return parts;
}

using Entry = Lsdb::Adverts::const_iterator;

// The first at or after `entry` that is in the range, or the database's end.
Entry first_in(KeyRange range, Entry entry, const Lsdb::Adverts& adverts) {
  while (range.without_prefixes && entry != adverts.end() && entry->first.holds_prefixes())
    entry = adverts.lower_bound({entry->first.origin, kLoadPart});
  return entry != adverts.end() && KeyRange::number_of(entry->first) <= range.last ? entry : adverts.end();
}

void strike_out(KeyRange range, std::vector<KeyRange>& ranges) {
  std::vector<KeyRange> rest;
  for (const KeyRange& open : ranges) {
    if (open.first < range.first) rest.push_back({open.first, std::min(open.last, range.first - 1)});
    if (open.last > range.last) rest.push_back({std::max(open.first, range.last + 1), open.last});
  }
  ranges = std::move(rest);
}

}  // namespace

Flooder::Flooder(Duration beat, Duration round_trip)
    : window_growth_(kFirstBytesPerMillisecond * (kLongestLink / 1ms)),
      smoothed_round_trip_(kLongestLink + 3 * beat),
      shortest_round_trip_(kLongestLink) {
  on_handshake(round_trip);
}

void Flooder::on_handshake(Duration round_trip) {
  if (round_trip >= shortest_round_trip_) return;
  smoothed_round_trip_ -= std::min(shortest_round_trip_, smoothed_round_trip_) - round_trip;
  shortest_round_trip_ = round_trip;
  window_growth_ = std::min<std::size_t>(window_growth_, kFirstBytesPerMillisecond * (round_trip / 1ms));
}

void Flooder::put_links_first() {
  puts_links_first_ = true;
  summary_due_.push_back({.without_prefixes = true});
}

std::vector<AdvertKey> Flooder::in_flight_within(KeyRange range) const {
  std::vector<AdvertKey> keys;
  for (const InFlight& datagram : in_flight_) {
    std::ranges::copy_if(datagram.load.adverts, std::back_inserter(keys), [&](AdvertKey key) {
      return range.first <= KeyRange::number_of(key) && KeyRange::number_of(key) <= range.last;
    });
  }
  std::ranges::sort(keys);
  return keys;
}

void Flooder::on_summary(const Summary& summary, const Lsdb& database) {
  const std::vector<AdvertKey> on_their_way = in_flight_within(summary.range);  // It may be a spare copy.
  auto theirs = summary.entries.begin();
  const Lsdb::Adverts& held = database.adverts();
  for (auto ours = first_in(summary.range, held.lower_bound(KeyRange::key_of(summary.range.first)), held);
       ours != held.end(); ours = first_in(summary.range, std::next(ours), held)) {
    const auto& [key, advert] = *ours;
    while (theirs != summary.entries.end() && theirs->key < key) ++theirs;
    if (theirs != summary.entries.end() && theirs->key == key && theirs->version >= advert.version()) {
      due_.erase(key);
    } else if (!awaited_.contains(key) && !std::ranges::binary_search(on_their_way, key)) {
      queue(key, advert.version().sequence);
      hurry_labels(advert);
    }
  }
  for (const auto& [key, version] : summary.entries) {
    if (!database.is_news(key, version)) continue;
    const auto [awaited, is_new] = awaited_.emplace(key, version);
    awaited->second = std::max(awaited->second, version);
    awaited_links_ += is_new && key.holds_links();
  }
  strike_out(summary.range, links_unsummarized_);
  if (!summary.range.without_prefixes) strike_out(summary.range, unsummarized_);
}

void Flooder::on_stored(AdvertKey key, AdvertVersion version, Urgency urgency, bool is_refresh) {
  if (being_cut_ && being_cut_->key() == key) being_cut_.reset();
  if (const auto awaited = awaited_.find(key); awaited != awaited_.end()) {
    const AdvertVersion theirs = awaited->second;
    if (version >= theirs) {
      awaited_.erase(awaited);
      awaited_links_ -= key.holds_links();
    }
    if (version <= theirs) return;
  }
  // The first leaves alone, and those that follow it closely in batches.
  const std::size_t most_in_flight = due_.size() >= kQuietBatch ? kMostQuietInFlight : 1;
  if (urgency == Urgency::kQuietly && count_in_flight(Manner::kQuiet) >= most_in_flight)
    urgency = Urgency::kAtNextBeat;
  // Rule F3. Amid other floods, a failure is repeated with the next, in place of a wait for its
  // acknowledgement.
  const bool is_repeated = urgency == Urgency::kPressing && key.holds_links() && has_steady_floods_;
  if (is_repeated) urgency = Urgency::kAtOnce;
  queue(key, version.sequence, urgency, is_refresh);
  if (urgency > Urgency::kAtOnce || !key.holds_links()) return;
  queue_unread_links(urgency);
  if (is_repeated) failures_due_.push_back(key);
}

// Rule F4. They are about links, though they lie among the prefixes.
void Flooder::hurry_labels(const Advert& part) {
  if (part.key().holds_prefixes() && has_labels(part)) due_.hurry(part.key());
}

// They may still lie at the neighbour's beat port, where news at the control port would overtake them.
void Flooder::queue_unread_links(Urgency urgency) {
  const auto may_be_unread = [](const InFlight& datagram) {
    return datagram.manner == Manner::kQuiet && datagram.load.adverts.front().holds_links();
  };
  requeue(may_be_unread, urgency);
  for (const AdvertKey key : std::exchange(unawaited_failures_, {})) {
    if (!awaited_.contains(key)) queue(key, Sequence{}, urgency);
  }
}

std::size_t Flooder::count_in_flight(Manner manner) const {
  return std::ranges::count(in_flight_, manner, &InFlight::manner);
}

bool Flooder::is_trusted(Instant now) const {
  return now - kSparesTime >= first_sent_ && now >= distrusted_until_;
}

void Flooder::distrust(Instant now) { distrusted_until_ = now + kLossMemory; }

// What can wait leaves with the first thing that cannot, so urgent news never arrives without its past.
void Flooder::queue(AdvertKey key, Sequence sequence, Urgency urgency, bool is_refresh) {
  are_only_spares_due_ = false;
  if (due_.empty()) {
    beats_to_wait_ = kBackupBeats;
    urgency_ = urgency;
  }
  is_refresh ? due_.push_last(key) : due_.push(key, sequence);
  urgency_ = std::min(urgency_, urgency);
  if (urgency != Urgency::kAsBackup)
    beats_to_wait_ = std::min(beats_to_wait_, urgency == Urgency::kAtNextBeat ? 1 : 0);
}

void Flooder::queue_again(const Load& load, Urgency urgency) {
  are_only_spares_due_ = false;
  if (load.summary) summary_due_.push_back(*load.summary);
  for (const AdvertKey key : load.adverts) {
    if (!awaited_.contains(key)) queue(key, Sequence{}, urgency);  // Ahead of what has yet to be sent.
  }
}

// Rule F11.
void Flooder::queue_spares() {
  if (!due_.empty() || !summary_due_.empty()) return;
  const auto next = std::ranges::max_element(in_flight_, {}, &InFlight::spares);
  if (next == in_flight_.end() || next->spares == 0) return;
  --next->spares;
  queue_again(next->load);
  are_only_spares_due_ = true;
}

void Flooder::on_beat(bool is_overdue) {
  // A failure's news cannot wait for the neighbour's beats to prove its loss.
  for (InFlight& datagram : in_flight_) {
    const bool is_link_news = datagram.manner == Manner::kAwaited && datagram.bytes <= kSmallDatagram &&
                              !datagram.load.summary && datagram.load.adverts.front().holds_links();
    if (is_overdue && is_link_news && !std::exchange(datagram.was_overdue, true)) ++datagram.spares;
  }
  queue_spares();
  // Other news is repeated in place of the beat, which wakes nobody.
  requeue([](const InFlight& datagram) { return datagram.manner == Manner::kWaking; }, Urgency::kAtNextBeat);
  beats_to_wait_ = std::max(beats_to_wait_ - 1, 0);
  if (!std::exchange(heard_beat_, false)) return;
  for (InFlight& datagram : in_flight_) ++datagram.chances;
}

void Flooder::on_status(const Status& status, const Lsdb& database, Instant now) {
  if (status.database_digest == database.digest()) due_.clear();
  // While news keeps coming, the neighbour's digest is seldom our present one, but often a recent one.
  if (const auto later = database.stored_since(status.database_digest)) {
    if (due_.erase_urgent_but(*later) && urgency_ == Urgency::kAsBackup) beats_to_wait_ = kBackupBeats;
    next_slice_ = now + kDigestPatience;
  }
  std::erase_if(in_flight_, [&](const InFlight& datagram) {
    if (!status.acknowledges(datagram.counter)) return false;
    const Duration round_trip = now - datagram.sent;
    if (datagram.manner == Manner::kAwaited) smoothed_round_trip_ += (round_trip - smoothed_round_trip_) / 8;
    shortest_round_trip_ = std::min(shortest_round_trip_, round_trip);
    bytes_in_flight_ -= datagram.bytes;
    if (!due_.empty() || !summary_due_.empty()) window_growth_ += datagram.bytes;
    backoff_ = 1;
    return true;
  });
  learn_from_late_answers(status, now);
}

// If the round trip grows past the longest timeout, no other answer comes that could tell of it.
void Flooder::learn_from_late_answers(const Status& status, Instant now) {
  const auto answered = std::find_if(given_up_.rbegin(), given_up_.rend(), [&](const auto& datagram) {
    return status.acknowledges(datagram.first);
  });
  if (answered == given_up_.rend()) return;
  const Duration round_trip = std::min(now - answered->second, kLongestLink);
  smoothed_round_trip_ = std::max(smoothed_round_trip_, (smoothed_round_trip_ + round_trip) / 2);
  given_up_.erase(given_up_.begin(), answered.base());
}

std::size_t Flooder::expire(Duration beat, Duration quiet_beat, Instant now) {
  has_steady_floods_ = is_trusted(now) && flooding_until_ >= now + kSteadyFloods * kSteadyFloodGap;
  if (due_.empty()) failures_due_.clear();
  // An acknowledgement may wait for the neighbour's next beat, and then for ours to be read.
  const Duration timeout = (smoothed_round_trip_ * 3 / 2 + 3 * beat) * backoff_;
  bool was_ignored = false;
  const std::size_t expired = requeue([&](const InFlight& datagram) {
    const bool is_awaited = datagram.manner == Manner::kAwaited;
    const Duration wait = std::max(datagram.chances < kChancesToAcknowledge ? kLongestWaitForBeats : 0ns,
                                   is_awaited ? 0ns : kQuietBeatsToAcknowledge * quiet_beat);
    const bool is_lost = now - datagram.sent >= timeout + wait;
    if (is_lost && is_awaited) given_up_.emplace_back(datagram.counter, datagram.sent);
    was_ignored |= is_lost && datagram.chances >= kChancesToAcknowledge;
    return is_lost;
  });
  if (given_up_.size() > kMostGivenUp) given_up_.erase(given_up_.begin(), given_up_.end() - kMostGivenUp);
  // Twice in a row, and from a neighbour that is awake.
  if (was_ignored && backoff_ > 1)
    avoids_control_port_until_ = avoids_control_port(now) ? now : now + kBeatPortTime;
  if (expired > 0) {
    backoff_ = std::min(2 * backoff_, was_ignored ? kMaxBackoffIfHeard : kMaxBackoff);
    small_until_ = now + kSmallDatagramTime;
    window_growth_ = 0;
    distrust(now);
  }
  return expired;
}

void Flooder::resend_unacknowledged() {
  requeue([](const InFlight& /*datagram*/) { return true; });
  backoff_ = 1;
}

std::size_t Flooder::requeue(const std::function<bool(const InFlight&)>& is_lost, Urgency urgency) {
  return std::erase_if(in_flight_, [&](const InFlight& datagram) {
    if (!is_lost(datagram)) return false;
    queue_again(datagram.load, urgency);
    bytes_in_flight_ -= datagram.bytes;
    return true;
  });
}

void Flooder::compare_digests(const Lsdb& database, std::uint64_t theirs, Instant now) {
  const std::uint64_t ours = database.digest();
  const bool is_new = ours == theirs || digests_ != std::pair(ours, theirs);
  digests_ = {ours, theirs};
  if (is_new) digests_since_ = now;
  if (is_new || !in_flight_.empty()) {
    next_summary_ = now + kDigestPatience;
  } else if (now >= next_summary_) {
    summary_due_ = {KeyRange{}};
    next_summary_ = next_slice_ = now + kDigestPatience;
  }
  if (next_slice_ == Instant{} || database.stored_since(theirs)) next_slice_ = now + kDigestPatience;
  if (now < next_slice_ || !is_new || awaits_acknowledgement() || !summary_due_.empty() ||
      due_.size() > kMostQuietAdverts)
    return;
  summarize_next_slice(database);
  next_slice_ = now + kDigestPatience;
}

// Rule F5. While news never pauses, digests cannot tell a lost part from one that is on its way.
void Flooder::summarize_next_slice(const Lsdb& database) {
  const Lsdb::Adverts& held = database.adverts();
  auto end = held.lower_bound(KeyRange::key_of(slice_start_));
  for (std::size_t parts = 0; parts < kPartsPerSlice && end != held.end(); ++parts) ++end;
  const std::uint32_t last = end == held.end() ? UINT32_MAX : KeyRange::number_of(end->first) - 1;
  summary_due_.push_back({std::exchange(slice_start_, last + 1), last});
}

bool Flooder::is_out_of_step(Instant heard) const {
  return digests_.first != digests_.second && heard >= digests_since_ + kDigestPatience;
}

std::size_t Flooder::window() const {
  const std::size_t full_link = kFloodBytesPerMillisecond * (shortest_round_trip_ / 1ms);
  return std::clamp(std::min(kFirstWindowBytes + window_growth_, full_link), kFirstWindowBytes,
                    kLargestWindowBytes);
}

void Flooder::pace_prefixes(Duration gap, Instant now) {
  next_prefixes_ = std::max(next_prefixes_, now - kLongestBurst) + gap;
}

Instant Flooder::end_of_gap(Instant now) const {
  return now < next_prefixes_ && can_send(next_prefixes_) ? next_prefixes_ : kNever;
}

bool Flooder::has_advert_due(Instant now) const {
  return !due_.empty() && (!due_.has_only_prefixes() || (has_summary() && now >= next_prefixes_));
}

bool Flooder::is_summary_next() const {
  if (summary_due_.empty()) return false;
  const bool has_links_due =
      being_cut_ || (has_link_summary() && !due_.has_only_prefixes() && beats_to_wait_ == 0);
  return !puts_links_first_ || summary_due_.back().without_prefixes || !has_links_due;
}

bool Flooder::can_send(Instant now) const {
  return (!summary_due_.empty() || being_cut_ ||
          (has_link_summary() && has_advert_due(now) && beats_to_wait_ == 0)) &&
         in_flight_.size() < window() / kBytesPerDatagramInFlight && bytes_in_flight_ < window();
}

Flooder::Manner Flooder::manner(std::size_t neighbors_links, Instant now) const {
  const std::size_t most_adverts =
      kMostQuietAdverts * (neighbors_links <= kMostLinksForQuietNews / 4 ? 4 : 1);
  if (urgency_ == Urgency::kPressing || !summary_due_.empty() || due_.size() > most_adverts)
    return Manner::kAwaited;
  if (urgency_ >= Urgency::kQuietly)
    return neighbors_links <= kMostLinksForQuietNews ? Manner::kQuiet : Manner::kAwaited;
  return is_trusted(now) && in_flight_.size() < kMostUnawaited ? Manner::kWaking : Manner::kAwaited;
}

std::size_t Flooder::datagram_size(std::size_t capacity, Instant now) const {
  return now < small_until_ ? kSmallDatagram : capacity;
}

Flooder::Load Flooder::fill(Bytes& datagram, std::size_t limit, const Lsdb& database, Instant now) {
  if (is_summary_next()) return {.summary = fill_summary(datagram, limit, database)};
  if (being_cut_) return {.adverts = {fill_piece(datagram)}};
  Load load;
  std::size_t parts_left = kMostPartsInRuns;
  while (has_advert_due(now)) {
    const Advert& advert = *database.find(due_.front());
    const bool fits = datagram.size() + kItemOverhead + advert.bytes().size() <= limit;
    if (!fits && !load.adverts.empty()) break;
    if (!fits) {
      being_cut_ = advert;
      next_piece_ = 0;
      due_.pop();
      return {.adverts = {fill_piece(datagram)}};
    }
    append_advert(datagram, advert);
    load.adverts.push_back(advert.key());
    due_.pop();
    if (datagram.size() + kRunSize > limit) break;
    const std::size_t run =
        run_after(advert, database, parts_left, [this](AdvertKey key) { return due_.has_prefix_part(key); });
    append_run(datagram, run);
    for (std::size_t i = 0; i < run; ++i) due_.erase(load.adverts.emplace_back(load.adverts.back().next()));
    parts_left -= run;
    if (parts_left == 0) break;
  }
  return load;
}

// Rule F12. If any piece is lost, all are sent again, and the neighbour keeps those that it has.
AdvertKey Flooder::fill_piece(Bytes& datagram) {
  const AdvertKey key = being_cut_->key();
  append_piece(datagram, *being_cut_, next_piece_);
  if (++next_piece_ == piece_count(*being_cut_)) being_cut_.reset();
  return key;
}

KeyRange Flooder::fill_summary(Bytes& datagram, std::size_t limit, const Lsdb& database) {
  const KeyRange due = summary_due_.back();
  summary_due_.pop_back();
  const auto is_due = [&](AdvertKey key) { return KeyRange::number_of(key) <= due.last; };
  const Lsdb::Adverts& held = database.adverts();
  const auto end = held.end();
  auto next = first_in(due, held.lower_bound(KeyRange::key_of(due.first)), held);
  std::size_t parts_left = kMostPartsInRuns;
  KeyRange rest = due;
  // A run ends its piece.
  do {
    Summary piece{.range = rest};
    const std::size_t room = (limit - datagram.size() - kSummaryOverhead) / kSummaryEntrySize;
    std::size_t run = 0;
    for (; next != end && piece.entries.size() < room && run == 0;
         next = first_in(due, std::next(next, 1 + run), held)) {
      piece.entries.push_back({next->first, next->second.version()});
      if (piece.entries.size() < room) run = run_after(next->second, database, parts_left, is_due);
    }
    if (next != end) piece.range.last = KeyRange::number_of(next->first) - 1;
    append_summary(datagram, piece);
    append_run(datagram, run);
    if (next == end) return due;
    rest.first = piece.range.last + 1;
    parts_left -= run;
  } while (parts_left > 0 && datagram.size() + kSummaryOverhead + kSummaryEntrySize <= limit);
  summary_due_.push_back(rest);
  return {due.first, rest.first - 1, due.without_prefixes};
}

void Flooder::sent(Load load, Manner manner, std::uint64_t counter, std::size_t bytes, Instant now) {
  if (std::exchange(are_only_spares_due_, false)) return;  // Its original is still awaited.
  first_sent_ = std::min(first_sent_, now);
  if (manner != Manner::kQuiet) {
    unawaited_failures_ = std::exchange(failures_due_, {});
    flooding_until_ =
        std::clamp(flooding_until_, now, now + 2 * kSteadyFloods * kSteadyFloodGap) + kSteadyFloodGap;
  }
  // Copies of a table would fill a slow link.
  const bool is_table = bytes > kSmallDatagram && !load.summary && load.adverts.front().holds_prefixes();
  const bool needs_spares = !is_table && shortest_round_trip_ >= kLongLink && now < first_sent_ + kSparesTime;
  in_flight_.push_back({.load = std::move(load),
                        .manner = manner,
                        .counter = counter,
                        .bytes = bytes,
                        .sent = now,
                        .spares = needs_spares ? kSpares : 0});
  bytes_in_flight_ += bytes;
}

}  // namespace plantain
