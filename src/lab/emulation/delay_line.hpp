// Holds datagrams, or whole batches, until they are due. It reads no clock and belongs to one thread.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "common/base/time.hpp"

namespace plantain {

template <typename Item>
class DelayLine {
 public:
  void push(Instant due, Item item) {
    waiting_.push_back({due, pushed_++, std::move(item)});
    std::push_heap(waiting_.begin(), waiting_.end(), later);
  }

  Instant next_due() const { return waiting_.empty() ? kNever : waiting_.front().due; }
  std::size_t size() const { return waiting_.size(); }

  // Hands over what is due, oldest first. `send` should drop an item whose link has since been cut.
  template <typename Send>
  void release(Instant now, Send&& send) {
    while (!waiting_.empty() && waiting_.front().due <= now) {
      std::pop_heap(waiting_.begin(), waiting_.end(), later);
      Item item = std::move(waiting_.back().item);
      waiting_.pop_back();
      send(std::move(item));
    }
    if (waiting_.empty() && waiting_.capacity() > kRoomKept) waiting_.shrink_to_fit();
  }

 private:
  static constexpr std::size_t kRoomKept = 64;

  struct Entry {
    Instant due;
    std::uint64_t order;
    Item item;
  };
  static bool later(const Entry& a, const Entry& b) {
    return std::tie(a.due, a.order) > std::tie(b.due, b.order);
  }

  std::vector<Entry> waiting_;
  std::uint64_t pushed_ = 0;
};

}  // namespace plantain
