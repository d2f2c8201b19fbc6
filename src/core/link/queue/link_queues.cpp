#include "core/link/queue/link_queues.hpp"

#include "core/link/arq/reassembler.hpp"
#include "core/link/base/link_constants.hpp"
#include "core/link/rate/stated_pace.hpp"

namespace plantain {
namespace {

constexpr Duration kLookAgain = 1ms;
// A light class waits for the others' backlog as well as its own. This is still within a packet's lifetime.
constexpr Duration kLongestWaitWithRoom = 950ms;
// Without room, all would leave at the end of their lifetime and be given up before their answers came, so
// that the link would seem silent.
constexpr Duration kLongestWaitWithoutRoom = 750ms;
constexpr std::size_t kMostDatagramsKept = 1 << 17;
// Packets wait for a late neighbour anyway, and this adds little to that.
constexpr int kSendingsWithinLateness = 8;
constexpr Duration kLongestGathering = 50ms;

}  // namespace

LinkQueues::LinkQueues(LinkContext& context, const LinkSession& session, unsigned lane_index)
    : context_(context),
      lane_index_(lane_index),
      rates_(session),
      backlog_(session),
      port_(session.port),
      // A NAT admits only the one port (rule S12).
      strands_(session.roaming_data_address ? StrandUse::kNone : context.settings.strands),
      datagram_size_(session.datagram_capacity),
      shared_(session.shared) {}

ClassQueue& LinkQueues::make(TrafficClass traffic_class) {
  const std::size_t block_bytes = std::max(context_.settings.burst_bytes, datagram_size_);
  std::unique_ptr<ClassQueue>& queue = queues_[raw(traffic_class)];
  queue.reset(new ClassQueue{{datagram_size_, block_bytes, context_.returned, port_, strands_},
                             traffic_class,
                             Pacer(shared_->class_free_at[raw(traffic_class)])});
  queue->stream.bundler().limit_size(largest_datagram());
  return *queue;
}

void LinkQueues::set_neighbor_lateness(Duration lateness) {
  between_sendings_ = std::min(lateness / kSendingsWithinLateness, kLongestGathering);
}

void LinkQueues::limit_datagram_size(std::size_t size) {
  datagram_size_ = std::clamp(size, kSmallestDatagram, datagram_size_);
  size_datagrams(kUnpaced);
}

void LinkQueues::review(double rate, bool is_strained, std::uint64_t repairs_so_far) {
  best_rate_ = std::max(best_rate_, rate);
  size_datagrams(is_strained ? rate : kUnpaced);
  for_each([](ClassQueue& queue) {
    if (queue.is_guarded) return;
    queue.sparse_flows.forget();
    if (!queue.spares_small_flows) queue.large_flows.forget();
    queue.light_share = {};
  });
  line_.review(std::exchange(repairs_, repairs_so_far) != repairs_so_far);
}

void LinkQueues::size_datagrams(double rate) {
  known_rate_ = std::min({rate, capacity_, rates_->pace()});
  for_each([&](ClassQueue& queue) { queue.stream.bundler().limit_size(largest_datagram()); });
}

// A jumbo datagram would hold a slow link for longer than a queue should, and be too coarse a measure of it.
// Any link may be that slow until it has shown more, and the answers that wait behind one seem a silence.
std::size_t LinkQueues::largest_datagram() const {
  const double size =
      std::min<double>(known_rate_ * (1ms / 1.0s), kUsualDatagram * best_rate_ / kSlowestLink);
  return static_cast<std::size_t>(std::min<double>(std::max<double>(size, kUsualDatagram), datagram_size_));
}

// The next router passes on nothing of a frame until it has all, so one must cross quickly, and seldom wait
// for a repair.
bool LinkQueues::takes_frames(ClassQueue& queue, double loss) const {
  constexpr double kLeastRate = kMaxFrameRecordSize / (500us / 1.0s);
  constexpr double kMostLoss = 0.001;
  constexpr std::size_t kLeastRoomForFrames = 1024;
  const std::size_t room = queue.stream.bundler().room_in_a_datagram();
  return !queue.is_guarded && !queue.spares_small_flows &&
         std::min({known_rate_, capacity_, queue.own_pace}) >= kLeastRate && loss <= kMostLoss &&
         room >= kLeastRoomForFrames &&
         queue.stream.datagrams_kept() * room < Reassembler::kMostBytesOfFrames;
}

bool LinkQueues::waits_for_capacity() {
  return line_.was_backlogged() && pace_for(capacity_) < rates_->pace();
}

double LinkQueues::own_allowance(const ClassQueue& queue) const {
  return queue.own_line.allowance(queue.own_pace, context_.now);
}

// Of the classes that wait for their own pace.
Instant LinkQueues::next_own_turn() {
  Instant turn = kNever;
  for_each([&](ClassQueue& queue) {
    const bool waits = own_allowance(queue) <= 0 && queue.stream.has_work(false);
    queue.own_line.note_backlog(waits);
    if (!waits) return;
    rates_->note_limited_by_own_pace(queue.traffic_class, queue.stream.queue_delay(context_.now),
                                     context_.now);
    turn = std::min(turn, queue.own_line.next_turn(queue.own_pace));
  });
  return turn;
}

bool LinkQueues::must_yield(ClassQueue& queue) const {
  return turns_.do_others_wait() && turns_.is_others_turn(queue.traffic_class, queue.stream.waits_since());
}

ClassQueue* LinkQueues::next_in_turn(bool closed_only) {
  ClassQueue* next = nullptr;
  for_each([&](ClassQueue& queue) {
    if (!queue.stream.has_work(closed_only) || own_allowance(queue) <= 0) return;
    if (next == nullptr || turns_.is_before(queue.traffic_class, next->traffic_class)) next = &queue;
  });
  return next;
}

// Rule L9. A message costs the neighbour about as much for one packet as for ten, so one that is short of CPU
// can read runs of packets where it would fall behind a trickle. A pace could not make up for the wait.
std::optional<Instant> LinkQueues::gathers_until() const {
  const Instant until = last_sent_ + between_sendings_;
  if (context_.now >= until || std::min(capacity_, rates_->pace()) != kUnpaced) return std::nullopt;
  bool has_work = false;
  bool is_urgent = false;
  for_each([&](ClassQueue& queue) {
    if (!queue.stream.has_work(false)) return;
    has_work = true;
    is_urgent |= queue.traffic_class == TrafficClass::kExpedited || queue.own_pace != kUnpaced;
  });
  return has_work && !is_urgent ? std::optional(until) : std::nullopt;
}

Instant LinkQueues::drain(bool closed_only, Send send) {
  bool has_work = false;
  for_each([&](ClassQueue& queue) { has_work |= queue.stream.has_work(closed_only); });
  if (!has_work) return kNever;
  const Instant now = last_sent_ = context_.now;
  const LinkRates::Paces paces = rates_->paces();
  const double line_rate = std::min(pace_for(capacity_), paces.link);
  const bool is_paced = line_rate != kUnpaced;
  const Duration of_use = std::max(kLongestWaitWithRoom - paces.round_trip / 2, kLongestQueue);
  for_each([&](ClassQueue& queue) {
    queue.own_pace = paces.own[raw(queue.traffic_class)];
    if ((!is_paced || has_room_) && queue.own_pace == kUnpaced) return;
    // In runs, since each leaves a gap at the neighbour, and a report can describe only so many.
    if (const Duration longest = std::min(kLongestWaitWithoutRoom, of_use);
        queue.stream.queue_delay(now) >= longest)
      queue.stream.give_up_queued(longest - 2 * kShortestRound, now);
    // A repair that cannot arrive in time gives way to what can.
    if (queue.stream.queue_delay(now) > Pie::target_for(kSlowestLink))
      queue.stream.give_up_repairs(of_use, now);
  });
  if (is_paced) turns_ = backlog_->turns_for(lane_index_);
  if (turns_.do_others_wait()) line_.note_backlog(true);
  line_.limit_debt(line_rate, now);
  const double in_turn = line_.allowance(line_rate, now);
  // The line is kept for the worker whose turn it is, as long as the pacer makes up for that.
  const double out_of_turn = line_.allowance(line_rate, now - Pacer::kLeastCatchUp);
  std::size_t sent = 0;
  ClassQueue* queue = next_in_turn(closed_only);
  for (; queue != nullptr; queue = next_in_turn(closed_only)) {
    const double allowance = (must_yield(*queue) ? out_of_turn : in_turn) - static_cast<double>(sent);
    if (allowance <= 0) break;
    const std::size_t before = sent;
    send(*queue, std::min(allowance, own_allowance(*queue)), closed_only, sent);
    queue->own_line.spend(sent - before, queue->own_pace, now);
    turns_.note_served(queue->traffic_class, sent - before);
    if (is_paced) backlog_->note_served(lane_index_, queue->traffic_class, sent - before, line_rate, now);
  }
  if (sent > 0) line_.spend(sent, line_rate, now);
  line_.note_backlog(queue != nullptr);
  const Instant own_turn = next_own_turn();
  if (queue == nullptr) return own_turn;
  if (line_rate == paces.link) {
    const ClassQueue* usual = find(TrafficClass::kDefault);
    rates_->note_limited(queue->stream.queue_delay(now),
                         usual != nullptr ? usual->stream.queue_delay(now) : 0ns, now);
  }
  const Instant turn = line_.next_turn(line_rate);
  return std::min(own_turn, turn > now || !must_yield(*queue) ? turn : now + kLookAgain);
}

void LinkQueues::charge(std::size_t wire_bytes) {
  line_.spend(wire_bytes, std::min(pace_for(capacity_), rates_->pace()), context_.now);
}

LinkBacklog::Total LinkQueues::share_backlog(double rate) {
  LinkBacklog::ByClass waiting;
  bool waits = false;
  for_each([&](ClassQueue& queue) {
    if (queue.own_pace != kUnpaced) return;  // What it holds is no sign that the link is full.
    waiting[raw(queue.traffic_class)] = {queue.stream.queued_bytes(), queue.stream.waits_since()};
    waits |= queue.stream.has_work(false);
  });
  if (!std::exchange(is_in_backlog_, waits) && !waits && rate == kUnpaced) return {};
  return backlog_->note_waiting(lane_index_, waiting, rate, context_.now);
}

void LinkQueues::guard(bool is_silent, bool is_swamped) {
  const double link_rate = is_silent ? kUnpaced : rates_->proven_rate(capacity_, context_.now);
  const LinkBacklog::Total total = share_backlog(link_rate);
  has_room_ = link_rate != kUnpaced && link_rate == capacity_ && !total.is_standing;
  const Duration longest_wait = is_swamped  ? kLongestQueue / 5
                                : has_room_ ? kLongestWaitWithRoom
                                            : kLongestWaitWithoutRoom;
  for_each([&](ClassQueue& queue) {
    const std::size_t bytes = std::max(total.bytes[raw(queue.traffic_class)], queue.stream.queued_bytes());
    const double rate = total.rates[raw(queue.traffic_class)];
    queue.bytes_elsewhere = bytes - queue.stream.queued_bytes();
    queue.pie.update(bytes, rate, context_.now);
    // The link's room is none for a class with a pace of its own.
    const Duration wait = queue.stream.queue_delay(context_.now);
    const Duration to_drain = time_to_send(static_cast<double>(bytes), std::min(rate, link_rate));
    queue.is_closed = wait >= longest_wait || to_drain >= kLongestWaitWithoutRoom ||
                      queue.stream.datagrams_kept() >= kMostDatagramsKept;
    queue.is_overfull =
        queue.is_closed || to_drain >= kLongestQueue || (queue.own_pace != kUnpaced && wait >= kLongestQueue);
    queue.spares_small_flows = !is_silent && queue.stream.do_strands_lose(context_.now);
    queue.is_guarded = queue.is_overfull || queue.pie.is_active();
  });
}

}  // namespace plantain
