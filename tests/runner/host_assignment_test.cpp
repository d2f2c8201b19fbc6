#include "lab/runner/host_assignment.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "lab/scenario/scenario_file.hpp"
#include "support/refusal.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

class HostAssignment : public testing::Test {
 protected:
  HostOfRouter assign(const std::vector<unsigned>& cores) const {
    std::vector<HostCapacity> hosts;
    hosts.reserve(cores.size());
    for (const unsigned count : cores) hosts.push_back({count});
    return assign_hosts(topology_, load_, hosts);
  }

  std::vector<std::int64_t> bits_sent(const HostOfRouter& host_of, std::size_t hosts) const {
    std::vector<std::int64_t> bits(hosts);
    for (LinkIndex link = 0; link < topology_.links().size(); ++link) {
      const TopologyLink& ends = topology_.links()[link];
      if (host_of[ends.a] == host_of[ends.b]) continue;
      bits[host_of[ends.a]] += load_.bits[link][0];
      bits[host_of[ends.b]] += load_.bits[link][1];
    }
    return bits;
  }

  // The busiest host's load for each core, over the mean.
  double imbalance(const HostOfRouter& host_of, const std::vector<unsigned>& cores) const {
    std::vector<double> loads(cores.size());
    for (RouterIndex router = 0; router < host_of.size(); ++router) {
      Load load = load_.of_router[router];
      for (const LinkIndex link : topology_.links_of(router)) {
        if (host_of[topology_.links()[link].other(router)] != host_of[router])
          load += load_.of_crossing[link];
      }
      loads[host_of[router]] += static_cast<double>(load);
    }
    double most = 0;
    for (std::size_t host = 0; host < cores.size(); ++host) most = std::max(most, loads[host] / cores[host]);
    return most * std::reduce(cores.begin(), cores.end()) / std::reduce(loads.begin(), loads.end());
  }

  Scenario scenario_ = load_scenario(PLANTAIN_SOURCE_DIR "/scenarios/hosts/peak.toml");
  const Topology& topology_ = scenario_.topology;
  ExpectedLoad load_ = expected_load(scenario_);
  ScratchFolder folder_;
};

TEST_F(HostAssignment, KeepsEachPopOnOneHostWhenHostsAreFew) {
  const HostOfRouter host_of = assign(std::vector(7, 1U));
  std::set<std::pair<std::string, std::size_t>> pop_hosts;
  for (RouterIndex router = 0; router < host_of.size(); ++router)
    pop_hosts.insert({topology_.routers()[router].pop, host_of[router]});
  EXPECT_EQ(pop_hosts.size(), 60);
}

TEST_F(HostAssignment, UsesEveryHostDownToOneRouterEach) {
  for (const std::size_t hosts : {1, 2, 59, 60, 100, 150, 210, 300, 419, 420, 500}) {
    std::vector cores(hosts, 1U);
    cores[0] = 8;
    const HostOfRouter host_of = assign(cores);
    EXPECT_EQ(std::set(host_of.begin(), host_of.end()).size(), std::min<std::size_t>(hosts, 420));
  }
}

TEST_F(HostAssignment, EvensOutLoadBetterThanCountingRouters) {
  const std::vector cores(20, 1U);
  EXPECT_LT(imbalance(assign(cores), cores), 1.3);
  EXPECT_GT(imbalance(load_assignment({}, topology_, cores.size()), cores), 1.5);
}

TEST_F(HostAssignment, GivesMoreToHostsWithMoreCores) {
  const std::vector<unsigned> cores{1, 8, 2, 1, 4, 2};
  EXPECT_LT(imbalance(assign(cores), cores), 1.3);
}

TEST_F(HostAssignment, KeepsAHostWithinItsStatedBandwidth) {
  std::vector<HostCapacity> hosts(30, {.cores = 8});
  EXPECT_GT(bits_sent(assign_hosts(topology_, load_, hosts), 30)[0], 200'000'000);
  hosts[0].mbit = 50;
  EXPECT_LT(bits_sent(assign_hosts(topology_, load_, hosts), 30)[0], 50'000'000);
}

TEST_F(HostAssignment, GivesAHubEnoughCoresThoughNoHostHasItsBandwidth) {
  std::vector<HostCapacity> hosts(60, {.cores = 2, .mbit = 100});
  hosts.back().cores = 8;
  const auto demands = demands_of(assign_hosts(topology_, load_, hosts), topology_, load_, hosts.size());
  EXPECT_GT(demands.back().cores(), 2);
}

TEST_F(HostAssignment, CountsOnlyTheBitsThatLeaveAHost) {
  const HostOfRouter host_of = assign({1, 8, 2});
  const std::vector<HostDemand> demands = demands_of(host_of, topology_, load_, 3);
  for (std::size_t host = 0; host < 3; ++host) EXPECT_EQ(demands[host].bits_out, bits_sent(host_of, 3)[host]);
}

TEST_F(HostAssignment, ExpectsLoadOnlyWhereTrafficPasses) {
  const TopologyLink& link = topology_.links().front();
  scenario_.traffic = {};
  scenario_.traffic.sweep_pps = 0;
  const ExpectedLoad idle = expected_load(scenario_);
  scenario_.traffic.probes = {{link.a, link.b}};
  const ExpectedLoad busy = expected_load(scenario_);
  for (RouterIndex router = 0; router < topology_.routers().size(); ++router)
    EXPECT_EQ(busy.of_router[router] > idle.of_router[router], router == link.a || router == link.b);
  EXPECT_GT(busy.of_crossing.front(), idle.of_crossing.front());
}

TEST_F(HostAssignment, IsReadBackFromTheRunFolder) {
  const HostOfRouter host_of = assign({1, 8, 2});
  save_assignment(folder_.path(), host_of);
  EXPECT_EQ(load_assignment({folder_.path()}, topology_, 3), host_of);
  EXPECT_THAT(refusal_of([&] { load_assignment({folder_.path()}, topology_, 2); }),
              testing::HasSubstr("more hosts"));
}

}  // namespace
}  // namespace plantain
