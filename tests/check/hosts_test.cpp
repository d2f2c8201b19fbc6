// Runs on several hosts: skewed clocks, lost hosts, outside faults, and folders on disk.
#include <gmock/gmock.h>

#include <set>

#include "lab/check/outside_faults.hpp"
#include "lab/check/run_folder.hpp"
#include "scripted_run.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::HasSubstr;
using testing::ThrowsMessage;

// A probe goes each way, and those by b are lost for 50 ms from 1 s on.
class Hosts : public testing::Test, public ScriptedRun {
 protected:
  Hosts() {
    clock_errors = {0s, 0s, 0s, 0s};
    scenario.traffic.probes.push_back({3, 0});
    script = [](const PacketPlan& plan, Duration sent) {
      const bool by_b = plan.flow % 2 == 0 && sent < 1050ms;
      std::string route = by_b ? "abd" : "acd";
      if (plan.source != 0) std::reverse(route.begin(), route.end());
      if (by_b && sent >= 1s) return Script{.route = route.substr(0, 2), .vanishes = true};
      return along(route);
    };
  }

  fs::path folder_of(std::size_t host) const { return scratch.path() / std::to_string(host); }

  void save(const plantain::Run& run) {
    for (const HostRun& host : run.hosts) {
      const fs::path logs = create_run_folder(folder_of(host.host), scenario, host.host);
      save_host_run(folder_of(host.host), host);
      for (const LogView& view : host.logs) copy_log(view, logs);
    }
  }

  static void copy_log(const LogView& view, const fs::path& folder) {
    if (view.kind == LogKind::kVisits) {
      VisitWriter writer(folder, view.router);
      for_each_visit(view, [&](const Visit& visit, ByteView path_id) { writer.record(visit, path_id); });
      return;
    }
    TraceLog log(folder, view.kind, view.router);
    view.for_each<Arrival>([&](const Arrival& sixteen_bytes) { log.append(bytes_of(sixteen_bytes)); });
  }

  std::string saved_report() {
    return to_json(plantain::check(SavedRun({scratch.path()}).run()), scenario.topology);
  }
  auto loading() {
    return [this] { const SavedRun saved({scratch.path()}); };
  }

  ScratchFolder scratch;
};

TEST_F(Hosts, SkewedClocksChangeNothing) {
  outside_events = {{.at = 1s, .kind = EventKind::kPause, .router = 1}};
  clock_errors = {-700ms, 0s, 0s, 900ms};
  const Report report = check();
  EXPECT_EQ(report.verdict(), Verdict::kHeld) << summary_text(report);
  EXPECT_NEAR(report.more.at("clock_skew_ms"), 1600, 0.01);
  EXPECT_EQ(report.packets.late, 0);
  EXPECT_NEAR(report.outages().at("pause").max / 1.0ms, 45, 0.01);
}

TEST_F(Hosts, ALostHostCanBeJudgedOnlyWhenItsLossIsGiven) {
  plantain::Run run = record();
  run.hosts.erase(run.hosts.begin() + 1);
  EXPECT_THAT(plantain::check(run).problems,
              Contains(HasSubstr("no finished lab recorded 1 of the routers, such as b")));

  const fs::path file =
      scratch.write("faults.toml", "host_count = 4\nhost_events = [{at = 1, do = 'crash', hosts = [1]}]");
  run.outside_events = load_outside_faults(file, scenario.topology, [](std::size_t) {
    return std::vector<std::size_t>{0, 1, 2, 3};
  });
  const Report report = plantain::check(run);
  EXPECT_EQ(report.verdict(), Verdict::kHeld) << summary_text(report);
  EXPECT_EQ(report.packets.delivered, 3190);
}

TEST_F(Hosts, PacketsTowardsALostHostAreNeitherLostNorDelivered) {
  outside_events = {{.at = 7900ms, .kind = EventKind::kCrash, .router = 3}};
  plantain::Run run = record();
  run.hosts.pop_back();
  const Report report = plantain::check(run);
  EXPECT_EQ(report.packets.unobserved, 1600);
  EXPECT_EQ(report.packets.sent, 0);
  EXPECT_EQ(report[Promise::kNoRevisit].checked, 3195);
}

TEST_F(Hosts, SavedAndPackedFoldersGiveTheSameReportAsMemory) {
  add_event(1s, EventKind::kCrash, "b");
  load_link("ac", 3s, 5s, 0.5);
  script = [usual = script](const PacketPlan& plan, Duration sent) {
    Script fate = usual(plan, sent);
    if (number_of(plan.id) == 5) fate.transit = 1500ms;
    if (number_of(plan.id) == 7) fate.transit = 900ms;
    if (number_of(plan.id) == 9) fate = {.route = fate.route.substr(0, 2)};
    return fate;
  };
  plantain::Run run = record();
  run.hosts[2].stats = HostStats{.started_unconverged = true, .deaths = {{2, "c exited"}}};
  const Report report = plantain::check(run);
  EXPECT_EQ(report.packets.late, 2);
  EXPECT_EQ(report.packets.misdelivered, 2);
  save(run);
  EXPECT_EQ(saved_report(), to_json(report, scenario.topology));
  for (const HostRun& host : run.hosts) pack_run_folder(folder_of(host.host), scenario);
  EXPECT_EQ(saved_report(), to_json(report, scenario.topology));
}

TEST_F(Hosts, ADeclaredCrashExplainsOnlyADeathAtItsTime) {
  outside_events = {{.at = 1s, .kind = EventKind::kCrash, .router = 1}};
  plantain::Run run = record();
  run.hosts[1].stats = HostStats{.deaths = {{1, "killed", 900ms, 1150ms}, {1, "crashed", 7s, 7250ms}}};
  save(run);
  SavedRun saved({scratch.path()});
  saved.run().outside_events = outside_events;
  EXPECT_THAT(plantain::check(saved.run()).deaths, testing::ElementsAre("crashed"));
}

TEST_F(Hosts, AFolderThatHasLostATraceIsNotJudged) {
  const plantain::Run run = record();
  save(run);
  save_host_run(folder_of(3), run.hosts[3]);
  for (const fs::path& log : std::set<fs::path>(fs::directory_iterator(folder_of(3) / "logs"), {})) {
    if (log.filename().native().starts_with("arrivals")) fs::remove(log);
  }
  const Report report = plantain::check(SavedRun({scratch.path()}).run());
  EXPECT_EQ(report.verdict(), Verdict::kNotJudged);
  EXPECT_THAT(report.problems, Contains(HasSubstr("1 of host 3's traces are gone")));
}

TEST_F(Hosts, AFolderWhoseScenarioWasEditedIsRefused) {
  save(record());
  scratch.write("0/scenario.toml", "topology = 'topology.json'\nduration_s = 8\n");
  EXPECT_THAT(loading(), ThrowsMessage<std::runtime_error>(HasSubstr("was changed after the run")));
}

TEST_F(Hosts, ClocksThatCouldNotBeComparedAreNoted) {
  scenario.traffic.probes.pop_back();
  EXPECT_THAT(check().notes, Contains(HasSubstr("their clocks were taken to agree")));
}

TEST_F(Hosts, ADamagedPackIsRefused) {
  save(record());
  pack_run_folder(folder_of(0), scenario);
  fs::resize_file(folder_of(0) / "logs.packed", 100);
  EXPECT_THAT(loading(),
              ThrowsMessage<std::runtime_error>(HasSubstr("logs.packed: the packed logs are damaged")));
}

TEST_F(Hosts, FoldersOfDifferentRunsAreRefused) {
  EXPECT_THAT(loading(), ThrowsMessage<std::runtime_error>(HasSubstr("holds no traces")));
  save(record());
  fs::copy(folder_of(1), folder_of(8), fs::copy_options::recursive);
  EXPECT_THAT(loading(), ThrowsMessage<std::runtime_error>(HasSubstr("two separate runs of host 1")));
  ++scenario.seed;
  create_run_folder(folder_of(9), scenario, 9);
  EXPECT_THAT(loading(), ThrowsMessage<std::runtime_error>(HasSubstr("another scenario or seed")));
}

}  // namespace
}  // namespace plantain
