// Which egresses have a path over an edge: a table of bits, with a column for each egress. Its size does not
// depend on the paths, so it neither grows nor scatters as they come and go. A small network has a row for
// each edge. In a large one each column is a Bloom filter, and an edge's users are the bits its rows share.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "core/paths/edge_path.hpp"

namespace plantain {

class EdgeUsers {
  static constexpr unsigned kRowBits = 12;
  static constexpr std::size_t kMostRows = 1U << kRowBits;

 public:
  using Column = std::uint16_t;
  using Rows = std::array<std::uint64_t, kMostRows / 64>;  // A bit for each.

  // Empties every column.
  void reset(std::size_t edge_count);
  // The column is empty at first, and must be again when it leaves.
  Column enrol(RouterId egress);
  void leave(Column column) { egresses_[column] = RouterId::kNone; }

  void add_rows(EdgeSpan edges, Rows& rows) const;
  void change(Column column, const Rows& before, const Rows& after);

  // Visits each egress that uses all of `edges`, of which there is at least one. In a large network it also
  // visits about one other in 3,000. `visit` must not change the table.
  template <typename Visit>
  void for_each_candidate(EdgeSpan edges, const Visit& visit) const {
    absl::InlinedVector<const std::uint64_t*, 32> rows;
    for_each_row(edges, [&](std::size_t row) { rows.push_back(bits_.data() + row * row_words_); });
    for (std::size_t word = 0; word < row_words_; ++word) {
      std::uint64_t shared = ~std::uint64_t{0};
      for (const std::uint64_t* row : rows) shared &= row[word];
      for (; shared != 0; shared &= shared - 1) visit(egresses_[word * 64 + std::countr_zero(shared)]);
    }
  }

 private:
  template <typename Visit>
  void for_each_row(EdgeSpan edges, const Visit& visit) const {
    constexpr unsigned kRowsPerEdge = 4;
    for (const EdgeIndex edge : edges) {
      if (row_count_ < kMostRows) {
        visit(edge);
        continue;
      }
      const std::uint64_t spread = (edge + 1) * 0x9E37'79B9'7F4A'7C15;
      const std::uint64_t hash = (spread ^ spread >> 32U) * 0xBF58'476D'1CE4'E5B9;
      for (unsigned part = 1; part <= kRowsPerEdge; ++part)
        visit((hash >> (64 - part * kRowBits)) % kMostRows);
    }
  }

  void widen();

  std::vector<RouterId> egresses_;  // By column; kNone if it is free.
  std::size_t row_count_ = 0;
  std::size_t row_words_ = 0;
  std::vector<std::uint64_t> bits_;
};

}  // namespace plantain
