// Maps every key to the value of the range that holds it. Each level of the index divides the span
// that its ranges really cover, so clustered prefixes cost no more than scattered ones.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace plantain {

inline constexpr std::size_t kLookupBatch = 32;

template <typename Key>
class RangeIndex {
 public:
  struct Range {
    Key start;
    std::uint32_t value;
  };

  RangeIndex() = default;
  // `ranges` has rising starts, from key 0.
  explicit RangeIndex(std::vector<Range> ranges) : ranges_(std::move(ranges)) {
    root_ = build(0, ranges_.size());
    ranges_.insert(ranges_.end(), kScan - 1, {~Key{0}, ranges_.back().value});
    ranges_.shrink_to_fit();
    slots_.shrink_to_fit();
  }

  std::uint32_t find(Key key) const {
    std::uint32_t slot = root_;
    while (is_node(slot)) slot = descend(slot, key);
    return scan(slot, key);
  }

  // Up to kLookupBatch keys. They go down a level at a time with no branch on what is read, so that their
  // cache misses overlap.
  void find_all(std::span<const Key> keys, std::uint32_t* values) const {
    std::array<std::uint32_t, kLookupBatch> descending;
    for (std::size_t i = 0; i < keys.size(); ++i) {
      values[i] = root_;
      descending[i] = i;
    }
    for (std::size_t count = is_node(root_) ? keys.size() : 0; count > 0;) {
      const std::span level(descending.data(), std::exchange(count, 0));
      for (const std::uint32_t i : level) values[i] = descend(values[i], keys[i]);
      for (const std::uint32_t i : level) {
        descending[count] = i;
        count += is_node(values[i]);
      }
    }
    for (std::size_t i = 0; i < keys.size(); ++i) {
      __builtin_prefetch(&ranges_[values[i]]);
      __builtin_prefetch(&ranges_[values[i] + kScan - 1]);
    }
    for (std::size_t i = 0; i < keys.size(); ++i) values[i] = scan(values[i], keys[i]);
  }

 private:
  // A slot is a node, or the first of at most kScan ranges that may hold the key.
  static constexpr std::uint32_t kIsNode = 1U << 31;
  static constexpr std::size_t kScan = 3;

  struct Node {
    Key base;
    std::uint32_t first_slot;
    std::uint32_t last_bucket;
    unsigned shift;

    std::uint32_t bucket_of(Key key) const {
      return key < base ? 0 : std::min<Key>((key - base) >> shift, last_bucket);
    }
  };

  static bool is_node(std::uint32_t slot) { return (slot & kIsNode) != 0; }

  std::uint32_t descend(std::uint32_t slot, Key key) const {
    const Node& node = nodes_[slot & ~kIsNode];
    return slots_[node.first_slot + node.bucket_of(key)];
  }

  std::uint32_t scan(std::uint32_t first, Key key) const {
    std::size_t found = first;
    for (std::size_t ahead = 1; ahead < kScan; ++ahead) found += ranges_[first + ahead].start <= key;
    return ranges_[found].value;
  }

  // Indexes ranges_[first, end), of which the first may start anywhere below the others.
  std::uint32_t build(std::size_t first, std::size_t end) {
    if (end - first <= kScan) return first;
    Node node{.base = ranges_[first + 1].start, .first_slot = static_cast<std::uint32_t>(slots_.size())};
    const Key span = ranges_[end - 1].start - node.base;
    while ((span >> node.shift) >= 2 * (end - first)) ++node.shift;
    node.last_bucket = span >> node.shift;
    slots_.resize(slots_.size() + node.last_bucket + 1);

    std::size_t next = first + 1;
    for (std::uint32_t bucket = 0; bucket <= node.last_bucket; ++bucket) {
      const Key bucket_start = node.base + (Key{bucket} << node.shift);
      const bool starts_afresh = bucket > 0 && ranges_[next].start == bucket_start;
      const std::size_t from = starts_afresh ? next : next - 1;
      while (next < end && node.bucket_of(ranges_[next].start) == bucket) ++next;
      const std::uint32_t slot = build(from, next);
      slots_[node.first_slot + bucket] = slot;
    }
    nodes_.push_back(node);
    return (nodes_.size() - 1) | kIsNode;
  }

  std::vector<Range> ranges_;
  std::vector<Node> nodes_;
  std::vector<std::uint32_t> slots_;
  std::uint32_t root_ = 0;
};

}  // namespace plantain
