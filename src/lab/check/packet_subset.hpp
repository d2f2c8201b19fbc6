// Some of a run's packets, numbered from 0, at two bits for each packet of the run.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

namespace plantain {

class PacketSubset {
 public:
  // Every packet, which costs nothing.
  PacketSubset() = default;
  // None yet.
  explicit PacketSubset(std::size_t packets) : blocks_(packets / kBlock + 1) {}

  // Any thread may add, until number_members() is called.
  void add(std::size_t packet) {
    const std::atomic_ref members(blocks_[packet / kBlock].members);
    if (!(members.load(std::memory_order_relaxed) & bit(packet)))
      members.fetch_or(bit(packet), std::memory_order_relaxed);
  }

  // Returns how many there are.
  std::size_t number_members() {
    std::size_t count = 0;
    for (Block& block : blocks_) {
      block.before = count;
      count += std::popcount(block.members);
    }
    return count;
  }

  bool contains(std::size_t packet) const {
    return blocks_.empty() || (blocks_[packet / kBlock].members & bit(packet));
  }
  std::size_t number_of(std::size_t member) const {
    if (blocks_.empty()) return member;
    const Block& block = blocks_[member / kBlock];
    return block.before + std::popcount(block.members & (bit(member) - 1));
  }

 private:
  static constexpr std::size_t kBlock = 64;
  struct Block {
    std::uint64_t members = 0;
    std::size_t before = 0;
  };

  static std::uint64_t bit(std::size_t packet) { return std::uint64_t{1} << packet % kBlock; }

  std::vector<Block> blocks_;
};

}  // namespace plantain
