// What a neighbour that holds the key can claim.
#include <gtest/gtest.h>

#include "core/link/arq/reassembler.hpp"
#include "core/wire/link_report.hpp"

namespace plantain {
namespace {

TEST(UntrustedNeighbor, CannotLeaveMoreUndescribedThanThereAreCounters) {
  const auto is_taken = [](std::uint64_t highest, std::uint32_t undescribed) {
    LinkReport report;
    report[0].acknowledgement = Acknowledgement{highest, undescribed};
    Bytes body;
    append_link_report(body, report);
    return decode_link_report(body).has_value();
  };
  EXPECT_TRUE(is_taken(0, 0));
  EXPECT_TRUE(is_taken(5, 4));
  EXPECT_FALSE(is_taken(5, 5));
}

TEST(UntrustedNeighbor, CannotMapAGapThatItLeavesUndescribed) {
  const auto read_back = [](std::uint32_t undescribed) {
    LinkReport report;
    report[0].acknowledgement = {.highest = 40,
                                 .undescribed = undescribed,
                                 .gaps = {{2, 3}, {6, 15}, {17, 17}, {29, 30}},
                                 .mapped = 3};
    Bytes body;
    append_link_report(body, report);
    const std::optional<LinkReport> read = decode_link_report(body);
    if (read) {
      EXPECT_EQ((*read)[0].acknowledgement->gaps, report[0].acknowledgement->gaps);
      EXPECT_EQ((*read)[0].acknowledgement->undescribed, undescribed);
    }
    return read.has_value();
  };
  EXPECT_TRUE(read_back(0));
  EXPECT_TRUE(read_back(9));
  EXPECT_FALSE(read_back(10));
  EXPECT_FALSE(read_back(35));
}

TEST(UntrustedNeighbor, CannotFillMemoryWithRecordsThatItNeverFinishes) {
  Bytes start;
  append(start, RecordHeader{.size = 100});
  Reassembler pieces;
  for (std::uint64_t counter = 1; counter < 2 * Reassembler::kMostPartials; ++counter)
    pieces.add(counter, 0, start, false);
  EXPECT_EQ(pieces.give_up(UINT32_MAX, 0), Reassembler::kMostPartials);
}

TEST(UntrustedNeighbor, NorWithFramesWhichCountAsTheirSegments) {
  constexpr std::size_t kSegments = 45;
  Bytes frame(100, 0x45);
  frame[segment_count_offset(frame)] = kSegments;
  Bytes start;
  append(start, RecordHeader{.size = kMaxFrameRecordSize, .flags = RecordHeader::kFrame});
  append_bytes(start, frame);
  Reassembler pieces;
  for (std::uint64_t counter = 1; counter < Reassembler::kMostPartials; ++counter)
    pieces.add(counter, 0, start, false);
  EXPECT_EQ(pieces.give_up(UINT32_MAX, 0), Reassembler::kMostBytes / kMaxFrameRecordSize * kSegments);
}

}  // namespace
}  // namespace plantain
