#include "core/routing/edge_costs.hpp"

#include <algorithm>

namespace plantain {

EdgeCosts::EdgeCosts(std::span<const Cost> costs) : size_(costs.size()) {
  pages_.reserve(size_ / kPageSize + 1);
  for (std::size_t first = 0; first < size_; first += kPageSize) {
    auto page = std::make_shared<Page>();
    std::copy_n(&costs[first], std::min(kPageSize, size_ - first), page->begin());
    pages_.push_back(std::move(page));
  }
}

void EdgeCosts::set(EdgeIndex edge, Cost cost) {
  if ((*this)[edge] == cost) return;
  auto page = std::make_shared<Page>(*pages_[edge / kPageSize]);
  (*page)[edge % kPageSize] = cost;
  pages_[edge / kPageSize] = std::move(page);
}

void EdgeCosts::take_from(const EdgeCosts& other, std::span<const EdgeIndex> edges) {
  for (auto edge = edges.begin(); edge != edges.end();) {
    const std::size_t number = *edge / kPageSize;
    Page page = *pages_[number];
    for (; edge != edges.end() && *edge / kPageSize == number; ++edge) page[*edge % kPageSize] = other[*edge];
    pages_[number] = page == *other.pages_[number] ? other.pages_[number] : std::make_shared<Page>(page);
  }
}

std::vector<EdgeIndex> EdgeCosts::differences_from(const EdgeCosts& other) const {
  std::vector<EdgeIndex> edges;
  for (std::size_t page = 0; page < pages_.size(); ++page) {
    if (pages_[page] == other.pages_[page]) continue;
    for (std::size_t place = 0; place < kPageSize; ++place) {
      if ((*pages_[page])[place] != (*other.pages_[page])[place]) edges.push_back(page * kPageSize + place);
    }
  }
  return edges;
}

bool EdgeCosts::operator==(const EdgeCosts& other) const {
  return size_ == other.size_ && std::equal(pages_.begin(), pages_.end(), other.pages_.begin(),
                                            [](const auto& a, const auto& b) { return a == b || *a == *b; });
}

}  // namespace plantain
