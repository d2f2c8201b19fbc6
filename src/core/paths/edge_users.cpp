#include "core/paths/edge_users.hpp"

#include <algorithm>

namespace plantain {

void EdgeUsers::reset(std::size_t edge_count) {
  row_count_ = std::min(edge_count, kMostRows);
  bits_ = std::vector<std::uint64_t>(row_count_ * row_words_);
}

EdgeUsers::Column EdgeUsers::enrol(RouterId egress) {
  const std::size_t column =
      std::find(egresses_.begin(), egresses_.end(), RouterId::kNone) - egresses_.begin();
  if (column == egresses_.size()) widen();
  egresses_[column] = egress;
  return column;
}

void EdgeUsers::widen() {
  const std::size_t words = row_words_ + row_words_ / 4 + 1;
  std::vector<std::uint64_t> bits(row_count_ * words);
  for (std::size_t row = 0; row < row_count_; ++row) {
    std::copy_n(bits_.data() + row * row_words_, row_words_, bits.data() + row * words);
  }
  bits_ = std::move(bits);
  row_words_ = words;
  egresses_.resize(words * 64, RouterId::kNone);
}

void EdgeUsers::add_rows(EdgeSpan edges, Rows& rows) const {
  for_each_row(edges, [&](std::size_t row) { rows[row / 64] |= std::uint64_t{1} << row % 64; });
}

void EdgeUsers::change(Column column, const Rows& before, const Rows& after) {
  for (std::size_t word = 0; word < (row_count_ + 63) / 64; ++word) {
    for (std::uint64_t flips = before[word] ^ after[word]; flips != 0; flips &= flips - 1) {
      const std::size_t row = word * 64 + std::countr_zero(flips);
      bits_[row * row_words_ + column / 64] ^= std::uint64_t{1} << column % 64;
    }
  }
}

}  // namespace plantain
