// What the checker makes of the labs' pulses.
#include "lab/check/host_faults.hpp"

#include <gmock/gmock.h>

#include "lab/check/wording.hpp"
#include "scripted_run.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each router has a host, and each lab hears every other throughout.
class HostFaults : public testing::Test, public ScriptedRun {
 protected:
  static constexpr Spell kThroughout{-2s, 9s};

  HostFaults() {
    for (std::size_t host = 0; host < 4; ++host) run.hosts.push_back({host, {host}, {}, {}, HostStats{}});
    for (std::size_t host = 0; host < 4; ++host) all_hear(host, {{host, 0s, kThroughout}});
  }

  void hear(std::size_t hearer, std::size_t sender, const std::vector<Contact>& contacts) {
    std::vector<Contact>& all = run.hosts[hearer].stats.value().contacts;
    std::erase_if(all, [&](const Contact& contact) { return contact.host == sender; });
    all.insert(all.end(), contacts.begin(), contacts.end());
  }
  void all_hear(std::size_t sender, const std::vector<Contact>& contacts) {
    for (std::size_t hearer = 0; hearer < 4; ++hearer) hear(hearer, sender, contacts);
  }

  std::vector<std::string> events() {
    find_host_faults(run, std::vector<std::size_t>{0, 1, 2, 3});
    std::vector<std::string> texts;
    texts.reserve(run.outside_events.size());
    for (const Event& event : run.outside_events) {
      texts.push_back(std::string(to_string(event.kind)) + " " + subject_text(scenario.topology, event) +
                      " " + std::to_string(event.at / 1ms));
    }
    return texts;
  }

  plantain::Run run{scenario};
};

TEST_F(HostFaults, AShortSilenceExcusesNothing) {
  hear(0, 1, {{1, 0s, {-2s, 3s}}, {1, 0s, {3990ms, 9s}}});
  EXPECT_THAT(events(), IsEmpty());
}

TEST_F(HostFaults, SilenceOneWayCutsOnlyTheLinksBetweenThoseHosts) {
  hear(0, 1, {{1, 0s, {-2s, 3s}}, {1, 0s, {5s, 9s}}});
  const std::string link = link_text(scenario.topology, 0);
  EXPECT_THAT(events(), ElementsAre("partition " + link + " 3000", "heal " + link + " 4950"));
}

TEST_F(HostFaults, ASilenceThatBeginsJustBeforeTheEndIsFound) {
  hear(0, 1, {{1, 0s, {-2s, 7800ms}}});
  EXPECT_THAT(events(), ElementsAre("partition " + link_text(scenario.topology, 0) + " 7800"));
}

TEST_F(HostFaults, AFreezeIsNoPartition) {
  all_hear(1, {{1, 0s, {-2s, 3s}}, {1, 0s, {5s, 9s}}});
  hear(1, 0, {{0, 0s, {-2s, 3500ms}}, {0, 0s, {5s, 9s}}});
  EXPECT_THAT(events(), ElementsAre("pause b 3000", "resume b 4950"));
}

TEST_F(HostFaults, EvenAShortPowerCutIsFound) {
  all_hear(1, {{1, 0s, {-2s, 3s}}, {1, 3200ms, {3300ms, 9s}}});
  hear(1, 1, {{1, 3200ms, {3300ms, 9s}}});
  EXPECT_THAT(events(), ElementsAre("crash b 3000", "restart b 3200"));
}

TEST_F(HostFaults, ARouterThatTheScenarioHasStoppedDoesNotComeBackWithItsHost) {
  add_event(1s, EventKind::kCrash, "b");
  all_hear(1, {{1, 0s, {-2s, 3s}}, {1, 5s, {5s, 9s}}});
  hear(1, 1, {{1, 5s, {5s, 9s}}});
  EXPECT_THAT(events(), ElementsAre("crash b 3000"));
}

TEST_F(HostFaults, NobodyRestartsARouterOnALostHost) {
  add_event(4s, EventKind::kRestart, "d");
  all_hear(3, {{3, 0s, {-2s, 3s}}});
  run.hosts.pop_back();
  EXPECT_THAT(events(), ElementsAre("crash d 3000", "crash d 4000"));
}

TEST_F(HostFaults, AHostThatRanToTheEndHasNoExcuseForItsMissingTraces) {
  run.hosts.pop_back();
  EXPECT_THAT(events(), IsEmpty());
}

}  // namespace
}  // namespace plantain
