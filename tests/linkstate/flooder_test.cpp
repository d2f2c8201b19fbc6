#include "core/linkstate/flooder.hpp"

#include <gtest/gtest.h>

#include <set>

namespace plantain {
namespace {

// One end of a link, whose neighbour acknowledges everything.
class UnderChurn : public testing::Test {
 protected:
  static constexpr std::size_t kRouters = 1000;

  UnderChurn() {
    for (std::size_t id = 1; id <= kRouters; ++id)
      database_.store(Advert({RouterId(id), 0}, Sequence{1}, {}));
    flooder_.on_summary({}, Lsdb{});
    send();
    summarized.clear();
  }

  // The database changes before every beat.
  void run(Duration span, bool digests_agree) {
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      database_.store(Advert({RouterId{1}, 0}, Sequence{++sequence_}, {}));
      flooder_.compare_digests(database_, database_.digest() + (digests_agree ? 0 : 1), now_);
      send();
    }
  }

  std::multiset<AdvertKey> summarized;

 private:
  void send() {
    while (flooder_.can_send(now_)) {
      Bytes body;
      append_status(body, {});
      Flooder::Load load = flooder_.fill(body, 1400, database_, now_);
      flooder_.sent(std::move(load), Flooder::Manner::kAwaited, ++counter_, body.size(), now_);
      flooder_.on_status({.acknowledged = counter_, .acknowledged_bits = UINT64_MAX}, database_, now_);
      const ControlMessage message = decode_control_message(body).value();
      for (const Summary& summary : message.summaries) {
        for (const SummaryEntry& entry : summary.entries) summarized.insert(entry.key);
      }
    }
  }

  Lsdb database_;
  Flooder flooder_{15ms, 2ms};
  Instant now_{1h};
  std::uint64_t sequence_ = 1;
  std::uint64_t counter_ = 0;
};

TEST_F(UnderChurn, DatabasesThatNeverAgreeAreComparedSliceBySlice) {
  run(4500ms, false);
  for (std::size_t id = 1; id <= kRouters; ++id) ASSERT_EQ(summarized.count({RouterId(id), 0}), 1U) << id;
}

TEST_F(UnderChurn, DatabasesThatAgreeAreNotCompared) {
  run(4500ms, true);
  EXPECT_TRUE(summarized.empty());
}

}  // namespace
}  // namespace plantain
