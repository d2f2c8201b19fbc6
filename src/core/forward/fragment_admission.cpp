#include "core/forward/fragment_admission.hpp"

namespace plantain {
namespace {

// In the longest datagram at the least MTU of IPv6. So a tiny stray cannot claim a queue.
constexpr std::size_t kMostPieces = 54;

// Other workers are taken to owe as much for each byte that they have queued.
bool has_room_for(std::size_t owed, std::size_t more, const ClassQueue& queue, double rate) {
  const std::size_t own = queue.stream.queued_bytes();
  if (owed == 0 || own == 0) return true;
  const std::size_t all = (own + owed) * (own + queue.bytes_elsewhere) / own;
  return time_to_send(static_cast<double>(all + more), rate) < kLongestQueue;
}

}  // namespace

std::size_t FragmentAdmission::bytes_after(const Fragment& piece) const {
  if (piece.is_last) return 0;
  const std::uint32_t size = piece.stated_size != 0 ? piece.stated_size : last_unstated_size_;
  return std::min<std::size_t>(std::max(size, piece.end) - piece.end,
                               kMostPieces * (piece.end - piece.begin));
}

ClassQueue* FragmentAdmission::queue_for(DataLink& link, double rate, Record& record, std::uint8_t tos,
                                         Instant now) {
  std::optional<Fragment> piece = as_fragment(record.payload);
  if (!piece) return link.queue_for(record, tos);
  const std::optional<bool> was_queued = fates_.was_queued(*piece);
  piece->stated_size = fates_.stated_size(*piece);
  if (was_queued && piece->is_last && piece->stated_size == 0) last_unstated_size_ = piece->end;
  ClassQueue* queue =
      was_queued ? link.queue_as_before(record, tos, *was_queued) : link.queue_for(record, tos);
  if (queue != nullptr && rate > 0) {
    OwedFragments& owed = owed_[{link.session().port, queue->traffic_class}];
    const std::size_t rest = bytes_after(*piece);
    if (has_room_for(owed.bytes(now), rest, *queue, rate) || was_queued) {
      const std::size_t ahead = queue->stream.queued_bytes() + queue->bytes_elsewhere + record.header.size;
      owed.note(piece->datagram, rest, now + time_to_send(static_cast<double>(ahead), rate));
    } else {
      queue = link.queue_as_before(record, tos, false);
    }
  }
  fates_.note(*piece, queue != nullptr);
  return queue;
}

Instant FragmentAdmission::age(Instant now) {
  absl::erase_if(owed_, [&](auto& entry) { return entry.second.bytes(now) == 0; });
  return fates_.age(now);
}

}  // namespace plantain
