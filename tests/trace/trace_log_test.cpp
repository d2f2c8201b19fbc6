#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "lab/trace/router_trace.hpp"
#include "lab/trace/traffic_trace.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

constexpr std::uint64_t kManyBuffers = 10'001;

fs::path only_file(const ScratchFolder& folder) { return fs::directory_iterator(folder.path())->path(); }

void record_visits(const fs::path& folder, int then_raise) {
  VisitWriter writer(folder, RouterId{7});
  for (std::uint64_t packet = 0; packet < kManyBuffers; ++packet) {
    writer.record({.packet = packet, .out = PortNumber{1}, .stamped_out = packet % 3 == 0},
                  Bytes(packet % 40, 9));
  }
  std::raise(then_raise);
}

TEST(TraceLog, KeepsEveryRecordOfAProcessThatIsKilled) {
  const ScratchFolder folder;
  EXPECT_EXIT(record_visits(folder.path(), SIGKILL), testing::KilledBySignal(SIGKILL), "");

  const LogFile file(only_file(folder));
  EXPECT_TRUE(file.view().complete);
  EXPECT_EQ(file.view().router, RouterId{7});
  std::uint64_t next = 0;
  EXPECT_TRUE(for_each_visit(file.view(), [&](const Visit& visit, ByteView path_id) {
    EXPECT_EQ(path_id.size(), next % 3 == 0 ? next % 40 : 0);
    EXPECT_EQ(visit.packet, next++);
  }));
  EXPECT_EQ(next, kManyBuffers);
}

void record_visits_on_a_full_disk(const fs::path& folder) {
  const rlimit limit{100'000, 100'000};
  ::setrlimit(RLIMIT_FSIZE, &limit);
  std::signal(SIGXFSZ, SIG_IGN);
  record_visits(folder, SIGKILL);
}

TEST(TraceLog, SaysThatRecordsWereLostWhenAWriteFails) {
  const ScratchFolder folder;
  EXPECT_EXIT(record_visits_on_a_full_disk(folder.path()), testing::KilledBySignal(SIGKILL), "");
  EXPECT_FALSE(LogFile(only_file(folder)).view().complete);
}

TEST(TraceLog, SaysThatRecordsWereLostWhenTheFileIsCutShort) {
  const ScratchFolder folder;
  record_visits(folder.path(), 0);
  fs::resize_file(only_file(folder), fs::file_size(only_file(folder)) - 1);
  EXPECT_FALSE(LogFile(only_file(folder)).view().complete);
}

TEST(TraceLog, GivesEachWriterOfOneRouterItsOwnFile) {
  const ScratchFolder folder;
  const VisitWriter before(folder.path(), RouterId{7});
  const VisitWriter after(folder.path(), RouterId{7});
  EXPECT_EQ(std::distance(fs::directory_iterator(folder.path()), {}), 2);
}

TEST(TraceLog, RefusesOtherFilesAndOtherVersions) {
  const ScratchFolder folder;
  const auto opening = [&](const std::string& content) {
    return [path = folder.write("x.trace", content)] { const LogFile file(path); };
  };
  EXPECT_THAT(opening("text"), ThrowsMessage<std::runtime_error>(HasSubstr("too short")));
  EXPECT_THAT(opening(std::string(40'000, 'x')), ThrowsMessage<std::runtime_error>(HasSubstr("not a trace")));
  EXPECT_THAT(opening("PLTR" + std::string(40'000, 'x')),
              ThrowsMessage<std::runtime_error>(HasSubstr("version")));
}

TEST(SentWriter, NotesRunsOfPacketsAndLeavesOutThoseSkipped) {
  SentWriter writer({});
  for (const std::uint64_t packet : {0, 1, 2, 7, 8}) writer.sent(packet);
  writer.flush();
  writer.flush();
  std::vector<std::pair<std::uint64_t, std::uint32_t>> spans;
  writer.view().for_each<SentSpan>([&](const SentSpan& span) { spans.emplace_back(span.first, span.count); });
  EXPECT_THAT(spans, ElementsAre(Pair(0, 3), Pair(7, 2)));
}

TEST(ControlWriter, KeepsOnlyTheAdvertisementsThatItIsAskedFor) {
  const auto records_kept = [](AdvertTracing tracing) {
    ControlWriter writer({}, RouterId{1}, tracing, {});
    writer.record(AdvertStored{}, {});
    writer.record(AdvertSent{}, {});
    return writer.view().pieces[0].size() / sizeof(ControlRecord) - 1;
  };
  EXPECT_EQ(records_kept(AdvertTracing::kNone), 0);
  EXPECT_EQ(records_kept(AdvertTracing::kStored), 1);
  EXPECT_EQ(records_kept(AdvertTracing::kStoredAndSent), 2);
}

}  // namespace
}  // namespace plantain
