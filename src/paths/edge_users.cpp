#include "paths/edge_users.hpp"

#include <algorithm>

namespace plantain {

EdgeUsers::Column EdgeUsers::enrol(RouterId egress) {
  const std::size_t column =
      std::find(egresses_.begin(), egresses_.end(), RouterId::kNone) - egresses_.begin();
  if (column == egresses_.size()) widen();
  egresses_[column] = egress;
  return column;
}

void EdgeUsers::widen() {
  const std::size_t words = row_words_ + row_words_ / 4 + 1;
  std::vector<std::uint64_t> bits(kRows * words);
  for (std::size_t row = 0; row < kRows; ++row) {
    std::copy_n(bits_.data() + row * row_words_, row_words_, bits.data() + row * words);
  }
  bits_ = std::move(bits);
  row_words_ = words;
  egresses_.resize(words * 64, RouterId::kNone);
}

void EdgeUsers::change(Column column, const Filter& before, const Filter& after) {
  for (std::size_t word = 0; word < before.words_.size(); ++word) {
    for (std::uint64_t flips = before.words_[word] ^ after.words_[word]; flips != 0; flips &= flips - 1) {
      const std::size_t row = word * 64 + std::countr_zero(flips);
      bits_[row * row_words_ + column / 64] ^= std::uint64_t{1} << column % 64;
    }
  }
}

}  // namespace plantain
