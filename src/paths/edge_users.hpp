// Which egresses may have a path over an edge. Each egress has a Bloom filter of its edges, stored as a
// column of one table, so an edge's users are the bits that two rows share. The table's size does not
// depend on the paths, and so neither grows nor scatters as they come and go.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "paths/edge_path.hpp"

namespace plantain {

class EdgeUsers {
  static constexpr unsigned kRowBits = 10;
  static constexpr std::size_t kRows = 1U << kRowBits;

 public:
  using Column = std::uint16_t;

  class Filter {
   public:
    void add(EdgeSpan edges) {
      for (const EdgeIndex edge : edges) {
        for (const std::size_t row : rows_of(edge)) words_[row / 64] |= std::uint64_t{1} << row % 64;
      }
    }

   private:
    friend class EdgeUsers;
    std::array<std::uint64_t, kRows / 64> words_{};
  };

  // The column's filter is empty at first, and must be again when it leaves.
  Column enrol(RouterId egress);
  void leave(Column column) { egresses_[column] = RouterId::kNone; }
  void change(Column column, const Filter& before, const Filter& after);

  // Visits every user once, and about one other egress in 200. `visit` must not call the rest.
  template <typename Visit>
  void for_each_candidate(EdgeIndex edge, const Visit& visit) const {
    const auto [first, second] = rows_of(edge);
    for (std::size_t word = 0; word < row_words_; ++word) {
      std::uint64_t both = bits_[first * row_words_ + word] & bits_[second * row_words_ + word];
      for (; both != 0; both &= both - 1) visit(egresses_[word * 64 + std::countr_zero(both)]);
    }
  }

 private:
  static std::array<std::size_t, 2> rows_of(EdgeIndex edge) {
    const std::uint64_t spread = (edge + 1) * 0x9E37'79B9'7F4A'7C15;
    const std::uint64_t mixed = (spread ^ spread >> 32U) * 0xBF58'476D'1CE4'E5B9;
    return {spread >> (64 - kRowBits), mixed >> (64 - kRowBits)};
  }

  void widen();

  std::vector<RouterId> egresses_;  // By column; kNone if it is free.
  std::size_t row_words_ = 0;
  std::vector<std::uint64_t> bits_;
};

}  // namespace plantain
