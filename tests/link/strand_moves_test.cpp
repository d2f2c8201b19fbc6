#include "core/link/arq/strand_moves.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

constexpr Instant kStart = Instant{} + 1h;

TEST(StrandMoves, MoveNothingThatIsOnlyOvertaken) {
  StrandMoves moves;
  moves.note_missing(Strand{7}, kStart, 1, 10);
  moves.note_loss(kStart);
  moves.note_missing(Strand{7}, kStart + 2s, 11, 20);
  EXPECT_EQ(moves.place_of(Strand{7}), Strand{7});
}

TEST(StrandMoves, MoveALosingStrandOnceARoundTripAndNeverToOrFromTheLinksOwnPort) {
  StrandMoves moves;
  moves.note_loss(kStart);
  for (std::uint64_t first = 0; first < 3000; first += 10) {
    const Strand before = moves.place_of(Strand{7});
    moves.note_missing(Strand{7}, kStart, first, first + 10);
    const Strand after = moves.place_of(Strand{7});
    moves.note_missing(Strand{7}, kStart, first + 9, first + 10);
    ASSERT_TRUE(after != before && after != Strand::kOwn && moves.place_of(Strand{7}) == after);
  }
  moves.note_missing(Strand::kOwn, kStart, 3000, 3010);
  EXPECT_EQ(moves.place_of(Strand::kOwn), Strand::kOwn);
  EXPECT_EQ(moves.place_of(Strand{8}), Strand{8});
}

}  // namespace
}  // namespace plantain
