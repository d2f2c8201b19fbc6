#include <gtest/gtest.h>

#include <thread>

#include "daemon/ports/unanswered_ports.hpp"
#include "daemon/process/inbox.hpp"
#include "daemon/status/convergence.hpp"
#include "daemon/status/event_log.hpp"

namespace plantain {
namespace {

constexpr Instant kStart{1h};

TEST(LogBudget, AllowsABurstThenOneAnIntervalAndCountsTheRest) {
  LogBudget budget(3, 1s);
  int allowed = 0;
  for (Duration time{}; time < 10s; time += 10ms) allowed += budget.allows(kStart + time);
  EXPECT_EQ(allowed, 3 + 9);
  EXPECT_EQ(budget.take_refused(), 1000U - 12);
  EXPECT_EQ(budget.take_refused(), 0U);
}

TEST(UnansweredPorts, WarnsOnceEachTimeThatHellosGoUnanswered) {
  constexpr PortNumber kPort{1};
  UnansweredPorts ports;
  Instant now = kStart;
  const auto warnings_in = [&](Duration span) {
    int warnings = 0;
    for (const Instant end = now + span; now < end; now += 1s) warnings += ports.note_hello(kPort, {}, now);
    return warnings;
  };
  for (int address = 0; address < 2; ++address) {
    ports.expect_answer(kPort);
    EXPECT_EQ(warnings_in(UnansweredPorts::kPatience), 0);
    EXPECT_EQ(warnings_in(1h), 1);
  }
  ports.expect_answer(kPort);
  EXPECT_EQ(warnings_in(1s), 0);
  now += 1h;  // With no carrier.
  EXPECT_EQ(warnings_in(UnansweredPorts::kPatience), 0);
  EXPECT_EQ(warnings_in(1h), 1);
}

TEST(Convergence, TimesABurstFromItsFirstChangeUntilIdle) {
  Convergence convergence;
  convergence.heard_change(kStart);
  convergence.published_routes(kStart, kStart + 1ms);
  convergence.end_turn(false, kStart + 1ms);
  convergence.heard_change(kStart + 100ms);
  convergence.end_turn(false, kStart + 100ms);
  convergence.published_routes(kStart + 300ms, kStart + 302ms);
  convergence.end_turn(true, kStart + 302ms);
  EXPECT_EQ(convergence.install().sum, 1ms);
  EXPECT_EQ(convergence.settle().sum, 302ms);
  EXPECT_FALSE(convergence.is_unsettled());
}

TEST(Inbox, RunsTasksInOrderAndFreesThoseBehindOneThatThrows) {
  Inbox inbox;
  const auto done = std::make_shared<std::vector<int>>();
  for (const int task : {1, 2, 3, 4}) {
    inbox.post([done, task] { task == 3 ? throw std::range_error("") : done->push_back(task); });
  }
  EXPECT_THROW(inbox.run_waiting(), std::range_error);
  EXPECT_EQ(*done, (std::vector{1, 2}));
  EXPECT_EQ(done.use_count(), 1);
}

TEST(Inbox, ClosingReleasesThoseWhoWait) {
  Inbox inbox;
  const std::jthread caller([&] { EXPECT_THROW(inbox.call([] {}), std::future_error); });
  inbox.close();
  EXPECT_THROW(inbox.call([] {}), std::future_error);
}

}  // namespace
}  // namespace plantain
