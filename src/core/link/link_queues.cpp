#include "core/link/link_queues.hpp"

#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

// Weights and not priorities, so that no customer's marking can starve the rest.
constexpr std::array<double, kTrafficClasses> kWeights{8, 128, 32, 1};
// The rest is for control, and for the Ethernet header that a shaper counts.
constexpr double kPacedShare = 0.98;
// A trickle of voice does not wait for a turn, which another worker's bulk could take.
constexpr Duration kVoiceHeadStart = 5ms;
// Longer than a stall, and short enough for a packet to be of use.
constexpr Duration kLongestQueue = 500ms;
constexpr std::size_t kMostDatagramsKept = 1 << 17;

}  // namespace

LinkQueues::LinkQueues(LinkContext& context, const LinkSession& session)
    : context_(context),
      finder_(session),
      datagram_size_(session.datagram_capacity),
      line_free_at_(session.shared, &session.shared->line_free_at) {}

ClassQueue& LinkQueues::make(TrafficClass traffic_class) {
  const std::size_t block_bytes = std::max(context_.settings.burst_bytes, datagram_size_);
  std::unique_ptr<ClassQueue>& queue = queues_[raw(traffic_class)];
  queue.reset(new ClassQueue{{datagram_size_, block_bytes, context_.returned}, traffic_class});
  return *queue;
}

void LinkQueues::limit_datagram_size(std::size_t size) {
  datagram_size_ = std::clamp(size, kSmallestDatagram, datagram_size_);
  for_each([&](ClassQueue& queue) { queue.stream.bundler().limit_size(datagram_size_); });
}

ClassQueue* LinkQueues::next_in_turn(bool closed_only) {
  ClassQueue* next = nullptr;
  for_each([&](ClassQueue& queue) {
    if (!queue.stream.has_work(closed_only)) return;
    queue.served = std::max(queue.served, virtual_time_);
    if (next == nullptr || queue.served < next->served ||
        (queue.served == next->served && queue.traffic_class == TrafficClass::kExpedited)) {
      next = &queue;
    }
  });
  return next;
}

Instant LinkQueues::drain(bool closed_only, Send send) {
  ClassQueue* queue = next_in_turn(closed_only);
  if (queue == nullptr) return kNever;
  const Instant now = context_.now;
  const double pace = finder_->pace();
  const double line_rate = std::min(capacity_ * kPacedShare, pace);
  double allowance = line_.allowance(line_rate, now);
  if (queue->traffic_class == TrafficClass::kExpedited && queue->stream.queued_bytes() < kUsualDatagram &&
      line_.allowance(line_rate, now + kVoiceHeadStart) > 0) {
    allowance = std::max(allowance, 1.0);
  }
  std::size_t sent = 0;
  for (; queue != nullptr && static_cast<double>(sent) < allowance; queue = next_in_turn(closed_only)) {
    const std::size_t before = sent;
    send(*queue, allowance - static_cast<double>(sent), closed_only, sent);
    virtual_time_ = queue->served;
    queue->served += static_cast<double>(sent - before) / kWeights[raw(queue->traffic_class)];
  }
  line_.spend(sent, line_rate, now);
  line_.note_backlog(queue != nullptr);
  if (queue == nullptr) return kNever;
  if (line_rate == pace) finder_->note_limited();
  return line_.next_turn(line_rate);
}

void LinkQueues::charge(std::size_t wire_bytes) {
  line_.spend(wire_bytes, capacity_ * kPacedShare, context_.now);
}

void LinkQueues::guard(bool is_silent, bool is_swamped) {
  const double drain_rate = is_silent ? kUnpaced : std::min(capacity_, finder_->proven_rate());
  for_each([&](ClassQueue& queue) {
    const std::size_t bytes = queue.stream.queued_bytes();
    const Duration delay = queue.stream.queue_delay(context_.now);
    // Other classes and other workers may leave this queue only a part of the link.
    const bool gets_less =
        drain_rate != kUnpaced && bytes > 0 && drain_rate * (delay / 1.0s) > static_cast<double>(bytes);
    queue.pie.update(bytes, gets_less ? static_cast<double>(bytes) / (delay / 1.0s) : drain_rate,
                     context_.now);
    queue.is_overfull = delay >= (is_swamped ? kLongestQueue / 5 : kLongestQueue) ||
                        queue.stream.datagrams_kept() >= kMostDatagramsKept;
    queue.is_guarded = queue.is_overfull || queue.pie.is_active();
  });
}

double LinkQueues::rate() const { return std::min(capacity_, finder_->pace()); }

}  // namespace plantain
