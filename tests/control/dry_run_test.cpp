// What a dry run says of a link, against what the change then does to it.
#include <gtest/gtest.h>

#include "control/fake_network.hpp"
#include "daemon/config/link_threats.hpp"

namespace plantain {
namespace {

class Edits {
 public:
  explicit Edits(unsigned seed) : random_(seed) {}

  template <typename Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }

  // Two have the same id.
  std::vector<SharedKey> some_keys() {
    std::vector<SharedKey> keys{
        {KeyId{1}, {1}}, {KeyId{2}, {2}}, {KeyId{3}, {one_of<std::uint8_t>({3, 3, 4})}}};
    std::swap(keys.front(), keys[random_() % 3]);
    keys.resize(one_of({1, 2, 3, 3}));
    return keys;
  }

  void make_one(RouterSettings& router, RouterId neighbor) {
    PortSettings& port = router.ports[0];
    const std::vector<std::function<void()>> edits{
        [&] { router.keys = some_keys(), port.key_ids = {}; },
        [&] { port.key_ids = {router.keys[random_() % router.keys.size()].id}; },
        [&] { std::swap(router.keys.front(), router.keys.back()); },
        [&] { port.encrypt = !port.encrypt; },
        [&] {
          port.neighbor_id = one_of({port.roams ? neighbor : RouterId::kNone, neighbor, RouterId{9}});
        },
        [&] { port.roams = true, port.neighbor_address = {}, port.neighbor_id = neighbor; },
        [&] {
          port.neighbor_port = one_of({PortNumber{1}, PortNumber{2}});
        },
        [&] {
          port.mtu = one_of({1500, 9000});
        },
        [&] {
          port.cost = one_of({1U, 50U, kMaxLinkCost});
        },
        [&] {
          port.capacity_mbps = one_of({0, 1, 1000});
        },
        [&] { port.drained = !port.drained; },
        [&] { port.standby = !port.standby; },
        [&] { router.drained = !router.drained; },
        [&] { router.name += "x"; },
        [&] {
          router.timers.beat = one_of({5ms, 15ms, 100ms});
        },
        [&] {
          router.timers.dead = one_of({300ms, 800ms, 1200ms});
        },
        [&] {
          router.timers.suspect = one_of({5ms, 20ms, 300ms});
        },
        [&] {
          router.timers.rekey = one_of({2s, 120s});
        }};
    edits[random_() % edits.size()]();
  }

 private:
  std::mt19937 random_;
};

TEST(DryRun, ForetellsWhatDrawnChangesDoToALink) {
  int cuts = 0;
  int risks = 0;
  int harmless = 0;
  for (unsigned seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    Edits edits(seed);
    FakeNetwork net(2, {{0, 1}});
    net.delay = edits.one_of({1ms, 10ms, 80ms});
    for (const std::size_t end : {0, 1}) {
      net[end].settings.keys = edits.some_keys();
      net[end].settings.ports[0].encrypt = edits.one_of({false, false, true});
      for (int count = 0; count < 2; ++count) edits.make_one(net[end].settings, net[1 - end].settings.id);
    }
    const auto is_up = [&] {
      return net[0].status(1) == LinkStatus::kUp && net[1].status(1) == LinkStatus::kUp;
    };
    net.start_all();
    net.run(2s);
    if (!is_up()) continue;

    const RouterConfig running{.router = net[0].settings};
    for (int count = edits.one_of({1, 2, 3}); count > 0; --count)
      edits.make_one(net[0].settings, net[1].settings.id);
    const PortReport before = net[0].plane->ports()[0];
    const std::optional<LinkThreat> threat = threat_to_link(before, running, {.router = net[0].settings});
    net.apply_settings(0);
    net.run(5s);
    const PortReport after = net[0].plane->ports()[0];
    const bool went_down = after.counters.times_down > before.counters.times_down;
    ++(!threat ? harmless : threat->is_certain ? cuts : risks);
    if (!threat || threat->is_certain) {
      EXPECT_EQ(went_down, threat.has_value()) << threat.value_or(LinkThreat{}).reason;
    }
    if (went_down || (threat && after.cause == LinkCause::kNoKeys)) continue;
    // Nothing showed during the trial, so the next session must open too.
    net.start_all();
    EXPECT_LT(net.run_until(is_up, 3s), 3s);
  }
  EXPECT_GT(std::min({cuts, risks, harmless}), 20);
}

}  // namespace
}  // namespace plantain
