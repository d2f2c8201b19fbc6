// The cost of every edge of a graph. Copies share the pages that they have in common, so a snapshot of a
// large network, and the difference between two, cost little more than what changed. No page is ever
// written to, so copies may be used by different threads.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace plantain {

using Cost = std::uint64_t;
using EdgeIndex = std::uint32_t;

class EdgeCosts {
 public:
  EdgeCosts() = default;
  explicit EdgeCosts(std::span<const Cost> costs);

  std::size_t size() const { return size_; }
  Cost operator[](EdgeIndex edge) const { return (*pages_[edge / kPageSize])[edge % kPageSize]; }
  // It copies a page, so make a whole table with the constructor.
  void set(EdgeIndex edge, Cost cost);
  // Takes the costs of `edges`, which are in order, from `other`, and shares each page that then equals its.
  void take_from(const EdgeCosts& other, std::span<const EdgeIndex> edges);

  // In order. `other` has the same size.
  std::vector<EdgeIndex> differences_from(const EdgeCosts& other) const;
  bool operator==(const EdgeCosts& other) const;

 private:
  static constexpr std::size_t kPageSize = 256;
  using Page = std::array<Cost, kPageSize>;

  std::vector<std::shared_ptr<const Page>> pages_;
  std::size_t size_ = 0;
};

}  // namespace plantain
