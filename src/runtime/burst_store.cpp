#include "runtime/burst_store.hpp"

#include <algorithm>
#include <cstring>

namespace plantain {

ByteView BurstStore::keep(ByteView bytes) {
  if (kept_.size() == kMostBursts) return {};
  std::uint32_t begin = 0;
  auto next = kept_.begin();
  for (; next != kept_.end() && next->begin - begin < bytes.size(); ++next) begin = next->end;
  if (begin + bytes.size() > kMostBytes) return {};
  kept_.insert(next, {begin, static_cast<std::uint32_t>(begin + bytes.size())});
  std::memcpy(memory_.data() + begin, bytes.data(), bytes.size());
  return {memory_.data() + begin, bytes.size()};
}

void BurstStore::drop(ByteView kept) {
  kept_.erase(std::partition_point(kept_.begin(), kept_.end(),
                                   [&](Extent each) { return memory_.data() + each.begin < kept.data(); }));
}

void BurstStore::release_scratch() {
  kept_.shrink_to_fit();
  memory_.release(kept_.empty() ? 0 : kept_.back().end);
}

}  // namespace plantain
