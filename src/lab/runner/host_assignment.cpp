#include "lab/runner/host_assignment.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "common/input/json.hpp"
#include "common/input/text_file.hpp"
#include "lab/check/run_files.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kNowhere = SIZE_MAX;
// Millionths of a host's cores or bandwidth.
using Strain = std::int64_t;
// Single routers are moved while a host lacks bandwidth, or its strain is over this share of the mean.
constexpr Strain kOverloadPercent = 125;

using Group = std::vector<RouterIndex>;

std::vector<Group> group_by_pop(const Topology& topology) {
  std::vector<Group> groups;
  std::map<std::string_view, std::size_t> group_of_pop;
  for (RouterIndex router = 0; router < topology.routers().size(); ++router) {
    const std::string& pop = topology.routers()[router].pop;
    const std::size_t group =
        pop.empty() ? groups.size() : group_of_pop.try_emplace(pop, groups.size()).first->second;
    groups.resize(std::max(groups.size(), group + 1));
    groups[group].push_back(router);
  }
  return groups;
}

// Into equal parts of at most `limit` routers.
std::vector<Group> split(const std::vector<Group>& groups, std::size_t limit) {
  std::vector<Group> parts;
  for (const Group& group : groups) {
    const std::size_t count = (group.size() + limit - 1) / limit;
    for (std::size_t part = 0; part < count; ++part) {
      parts.emplace_back(group.begin() + part * group.size() / count,
                         group.begin() + (part + 1) * group.size() / count);
    }
  }
  return parts;
}

std::vector<Group> groups_for(const Topology& topology, std::size_t hosts) {
  const std::vector<Group> pops = group_by_pop(topology);
  std::size_t limit = 2 * ((topology.routers().size() + hosts - 1) / hosts) - 1;
  while (limit > 1 && split(pops, limit).size() < hosts) --limit;
  return split(pops, limit);
}

// Keeps every host's demand up to date as routers move.
class Ledger {
 public:
  Ledger(const Topology& topology, const ExpectedLoad& load, std::size_t hosts)
      : topology_(topology), load_(load), host_of_(topology.routers().size(), kNowhere), demands_(hosts) {}

  void move(RouterIndex router, std::size_t to) {
    if (const std::size_t from = std::exchange(host_of_[router], to); from != kNowhere)
      book(router, from, -1);
    if (to != kNowhere) book(router, to, 1);
  }

  const HostOfRouter& host_of() const { return host_of_; }
  const std::vector<HostDemand>& demands() const { return demands_; }

 private:
  // A link to a router that has no host yet counts as crossing.
  void book(RouterIndex router, std::size_t host, int sign) {
    HostDemand& demand = demands_[host];
    demand.routers += sign;
    demand.cpu += sign * load_.of_router[router];
    for (const LinkIndex link : topology_.links_of(router)) {
      const TopologyLink& ends = topology_.links()[link];
      const bool stays = host_of_[ends.other(router)] == host;
      // A link that stays inside takes back what its other end had booked.
      const int change = stays ? -sign : sign;
      const unsigned side = (ends.a == router) == stays ? 1 : 0;
      demand.cpu += change * load_.of_crossing[link];
      demand.bits_out += change * load_.bits[link][side];
      demand.bits_in += change * load_.bits[link][1 - side];
    }
  }

  const Topology& topology_;
  const ExpectedLoad& load_;
  HostOfRouter host_of_;
  std::vector<HostDemand> demands_;
};

class Balancer {
 public:
  Balancer(const Topology& topology, const ExpectedLoad& load, std::span<const HostCapacity> hosts)
      : topology_(topology), hosts_(hosts), ledger_(topology, load, hosts.size()) {}

  // The heaviest first, each where it leaves the most room.
  void place_pops() {
    std::vector<std::pair<Strain, Group>> groups;
    for (Group& group : groups_for(topology_, hosts_.size()))
      groups.emplace_back(strain_with(group, 0), std::move(group));
    std::stable_sort(groups.begin(), groups.end(),
                     [](const auto& a, const auto& b) { return a.first > b.first; });
    for (const auto& [alone, group] : groups) {
      std::tuple best(true, std::numeric_limits<Strain>::max(), kNowhere);
      for (std::size_t host = 0; host < hosts_.size(); ++host)
        best = std::min(best, {routers_on(host) > 0, strain_with(group, host), host});
      for (const RouterIndex router : group) ledger_.move(router, std::get<2>(best));
    }
  }

  // Every move lowers the larger of two hosts' strains, so this ends.
  void relieve_overloaded() {
    Strain total = 0;
    unsigned cores = 0;
    for (std::size_t host = 0; host < hosts_.size(); ++host) {
      total += strain(host) * hosts_[host].cores;
      cores += hosts_[host].cores;
    }
    const Strain limit = total / cores * kOverloadPercent / 100;
    for (bool moved = true; moved;) {
      moved = false;
      for (std::size_t host = 0; host < hosts_.size(); ++host) {
        if (strain(host) > limit || lacks_bandwidth(host)) moved |= relieve(host);
      }
    }
  }

  const HostOfRouter& result() const { return ledger_.host_of(); }

 private:
  std::size_t routers_on(std::size_t host) const { return ledger_.demands()[host].routers; }

  Strain strain(std::size_t host) const {
    const HostDemand& demand = ledger_.demands()[host];
    const auto& [cores, mbit] = hosts_[host];
    const auto [lesser, greater] =
        std::minmax<Strain>({demand.cpu / cores, mbit ? demand.busier_way() / *mbit : 0});
    // The lesser counts a little, so that a hub which fills any host's bandwidth still gets one with cores
    // enough.
    return greater + lesser / 4;
  }

  bool lacks_bandwidth(std::size_t host) const {
    const std::optional<unsigned> mbit = hosts_[host].mbit;
    return mbit && ledger_.demands()[host].mbit() > *mbit;
  }

  Strain strain_with(const Group& unplaced, std::size_t host) {
    for (const RouterIndex router : unplaced) ledger_.move(router, host);
    const Strain result = strain(host);
    for (const RouterIndex router : unplaced) ledger_.move(router, kNowhere);
    return result;
  }

  // By giving a router away, or by taking in a neighbour so that a busy link no longer crosses.
  bool relieve(std::size_t host) {
    const Strain before = strain(host);
    std::tuple best(before, RouterIndex{}, host);
    const auto try_move = [&](RouterIndex router, std::size_t to) {
      const std::size_t from = result()[router];
      if (from == to || routers_on(from) == 1) return;
      ledger_.move(router, to);
      best = std::min(best, {std::max(strain(from), strain(to)), router, to});
      ledger_.move(router, from);
    };
    for (RouterIndex router = 0; router < result().size(); ++router) {
      if (result()[router] != host) continue;
      for (std::size_t to = 0; to < hosts_.size(); ++to) try_move(router, to);
      for (const LinkIndex link : topology_.links_of(router))
        try_move(topology_.links()[link].other(router), host);
    }
    const auto [after, router, to] = best;
    if (after < before) ledger_.move(router, to);
    return after < before;
  }

  const Topology& topology_;
  std::span<const HostCapacity> hosts_;
  Ledger ledger_;
};

HostOfRouter by_number_of_routers(const Topology& topology, std::size_t hosts) {
  const ExpectedLoad equal{std::vector<Load>(topology.routers().size(), 1),
                           std::vector<Load>(topology.links().size()),
                           decltype(ExpectedLoad::bits)(topology.links().size())};
  const std::vector<HostCapacity> alike(hosts);
  Balancer balancer(topology, equal, alike);
  balancer.place_pops();
  return balancer.result();
}

HostOfRouter read_assignment(const fs::path& file, std::size_t routers, std::size_t hosts) {
  const std::string text = read_text_file(file, kMebibyte);
  HostOfRouter host_of;
  try {
    parse_json(text).get_to(host_of);
  } catch (const std::exception& error) {
    throw InputError(file, printable(error.what()));
  }
  if (host_of.size() != routers) throw InputError(file, "it is of another topology");
  if (std::any_of(host_of.begin(), host_of.end(), [&](std::size_t host) { return host >= hosts; }))
    throw InputError(file, fmt::format("the run had more hosts than the host_count of {}", hosts));
  return host_of;
}

}  // namespace

HostOfRouter assign_hosts(const Topology& topology, const ExpectedLoad& load,
                          std::span<const HostCapacity> hosts) {
  Balancer balancer(topology, load, hosts);
  balancer.place_pops();
  balancer.relieve_overloaded();
  return balancer.result();
}

std::vector<HostDemand> demands_of(const HostOfRouter& host_of, const Topology& topology,
                                   const ExpectedLoad& load, std::size_t hosts) {
  Ledger ledger(topology, load, hosts);
  for (RouterIndex router = 0; router < host_of.size(); ++router) ledger.move(router, host_of[router]);
  return ledger.demands();
}

void save_assignment(const fs::path& run_folder, const HostOfRouter& host_of) {
  write_text_file(run_folder / kAssignmentFile, nlohmann::json(host_of).dump() + '\n');
}

HostOfRouter load_assignment(const std::vector<std::string>& folders, const Topology& topology,
                             std::size_t hosts) {
  for (const std::string& folder : folders) {
    for (const fs::path& file : fs::recursive_directory_iterator(folder)) {
      if (file.filename() == kAssignmentFile) return read_assignment(file, topology.routers().size(), hosts);
    }
  }
  return by_number_of_routers(topology, hosts);
}

}  // namespace plantain
