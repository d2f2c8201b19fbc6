#include "core/forward/strand_sorter.hpp"

#include <numeric>

namespace plantain {
namespace {

// It should stay in a core's cache.
constexpr std::size_t kMostBytes = 1 << 20;

}  // namespace

void StrandSorter::add(const Record& record, const Order& order) {
  entries_.push_back({order, record.header, static_cast<std::uint32_t>(bytes_.size())});
  append_bytes(bytes_, record.lead());
  append_bytes(bytes_, record.rest());
  if (bytes_.size() >= kMostBytes) queue_all();
}

void StrandSorter::queue_all() {
  std::array<std::uint32_t, kStrands + 1> next{};
  for (const Entry& entry : entries_) ++next[raw(entry.order.strand) + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  sorted_.resize(entries_.size());
  for (std::uint32_t index = 0; index < entries_.size(); ++index)
    sorted_[next[raw(entries_[index].order.strand)]++] = index;

  for (const std::uint32_t index : sorted_) {
    const auto& [order, header, offset] = entries_[index];
    const ByteView rest = ByteView(bytes_).subspan(offset, header.size - sizeof header);
    const std::size_t id_size = header.stamp.id_size;
    const std::size_t trail_size = header.hops * kTrailHopSize;
    const Record record{header,
                        rest.first(id_size),
                        rest.subspan(id_size, rest.size() - id_size - trail_size),
                        {rest.last(trail_size).data(), header.hops}};
    order.queue->stream.use_strand(order.strand);
    order.link->send(*order.queue, record, order.hop, order.tos);
  }
  entries_.clear();
  bytes_.clear();
}

}  // namespace plantain
