// Customers' bytes by egress. One thread adds, and any may read. Memory follows the ids that are in use.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "common/base/counter.hpp"

namespace plantain {

class EgressBytes {
 public:
  void add(RouterId egress, std::size_t bytes) {
    Page* page = pages_[raw(egress) / kPageSize].load(std::memory_order_relaxed);
    if (page == nullptr) [[unlikely]]
      page = add_page(egress);
    (*page)[raw(egress) % kPageSize].add(bytes);
  }

  // Since the start.
  std::uint64_t operator()(RouterId egress) const {
    const Page* page = pages_[raw(egress) / kPageSize].load(std::memory_order_acquire);
    return page != nullptr ? (*page)[raw(egress) % kPageSize].value() : 0;
  }

 private:
  static constexpr std::size_t kPageSize = 256;
  using Page = std::array<Counter, kPageSize>;

  [[gnu::noinline]] Page* add_page(RouterId egress) {
    Page* page = owned_.emplace_back(std::make_unique<Page>()).get();
    pages_[raw(egress) / kPageSize].store(page, std::memory_order_release);
    return page;
  }

  std::array<std::atomic<Page*>, (UINT16_MAX + 1) / kPageSize> pages_{};
  std::vector<std::unique_ptr<Page>> owned_;
};

}  // namespace plantain
