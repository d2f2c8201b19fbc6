#include "runtime/write_pool.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "support/static_network.hpp"

namespace plantain {
namespace {

constexpr unsigned kWorkers = 4;

struct Pool : testing::Test {
  void hand_over(std::uint16_t strand) {
    Flow flow = flow_between(1, 2);
    flow.source_port = strand;
    flow.destination_port = handed_over[strand]++;
    ASSERT_TRUE(batch->add(ip_packet(flow, 64), false));
    pool.hand_over(0, strand, batch, [this](JoinedFrames& frames) { write(frames); });
    ASSERT_TRUE(batch->empty());
  }

  void write(JoinedFrames& frames) {
    frames.take_all([this](const OffloadHeader&, std::span<const ByteView> parts) {
      const Flow flow = flow_of(parts[0]);
      EXPECT_EQ(flow.destination_port, written[flow.source_port]++);
    });
  }

  bool help() {
    return pool.help([this](JoinedFrames& frames) { write(frames); });
  }

  bool calls_for_help(int milliseconds = 0) const {
    pollfd bell{pool.descriptor(), POLLIN};
    return ::poll(&bell, 1, milliseconds) > 0;
  }

  WritePool pool{kWorkers};
  WritePool::Batch batch = std::make_unique<JoinedFrames>();
  std::array<std::uint16_t, kWorkers> handed_over{};
  std::array<std::uint16_t, kWorkers> written{};
};

TEST_F(Pool, ItCallsForHelpExactlyWhileABatchWaits) {
  EXPECT_FALSE(calls_for_help());
  for (const std::uint16_t strand : {0, 0, 1}) hand_over(strand);
  for (int i = 0; i < 3; ++i) {
    EXPECT_FALSE(pool.is_written(0, 0));
    EXPECT_TRUE(calls_for_help() && help());
  }
  EXPECT_TRUE(pool.is_written(0, 0));
  EXPECT_FALSE(calls_for_help() || help());
}

TEST_F(Pool, AWorkerThatGetsNoHelpWritesItsOwn) {
  for (int i = 0; i < 100; ++i) hand_over(0);
  EXPECT_GT(written[0], 80);
}

TEST_F(Pool, EachStrandIsWrittenWholeAndInOrderWhoeverHelps) {
  {
    std::array<std::jthread, kWorkers - 1> helpers;
    for (std::jthread& helper : helpers) {
      helper = std::jthread([this](const std::stop_token& stop) {
        while (help() || !stop.stop_requested()) calls_for_help(1);
      });
    }
    for (unsigned i = 0; i < 5000; ++i) hand_over(i * i / 7 % kWorkers);
  }
  while (help()) continue;
  EXPECT_EQ(written, handed_over);
}

}  // namespace
}  // namespace plantain
