#include "lab/runner/child_process.hpp"

#include <gtest/gtest.h>

#include <csignal>

#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

TEST(ChildProcess, SurvivesAReloadOrCarrierSignalSentAtOnce) {
  const ScratchFolder folder;
  for (int round = 0; round < 20; ++round) {
    ChildProcess child = ChildProcess::execute({"true"}, folder.path() / "log");
    child.signal(SIGUSR1);
    child.signal(SIGHUP);
    ASSERT_EQ(child.reap(ChildProcess::Wait::kYes), "");
  }
}

TEST(ChildProcess, SaysHowItEndedAndWhatItLastWrote) {
  const ScratchFolder folder;
  ChildProcess child =
      ChildProcess::execute({"sh", "-c", "echo a; echo b >&2; exit 3"}, folder.path() / "log");
  EXPECT_EQ(child.reap(ChildProcess::Wait::kYes), "exited with status 3");
  EXPECT_EQ(last_line(folder.path() / "log"), "b");
}

}  // namespace
}  // namespace plantain
