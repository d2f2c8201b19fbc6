#include "lab/host_assignment.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "input/input_error.hpp"
#include "input/json.hpp"
#include "input/text_file.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAssignmentFile = "placement.json";
constexpr std::size_t kNowhere = SIZE_MAX;
// A host sheds single routers while its load for each core is over this share of the mean.
constexpr Load kOverloadPercent = 125;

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

class Balancer {
 public:
  Balancer(const Topology& topology, const ExpectedLoad& load, std::span<const unsigned> cores)
      : topology_(topology),
        load_(load),
        cores_(cores),
        host_of_(topology.routers().size(), kNowhere),
        loads_(cores.size()),
        counts_(cores.size()) {}

  // The heaviest first, each where it leaves the most room.
  void place_pops() {
    std::vector<std::pair<Load, Group>> groups;
    for (Group& group : groups_for(topology_, cores_.size()))
      groups.emplace_back(strain_with(group, 0), std::move(group));
    std::stable_sort(groups.begin(), groups.end(),
                     [](const auto& a, const auto& b) { return a.first > b.first; });
    for (const auto& [alone, group] : groups) {
      std::tuple best(true, std::numeric_limits<Load>::max(), kNowhere);
      for (std::size_t host = 0; host < cores_.size(); ++host)
        best = std::min(best, {counts_[host] > 0, strain_with(group, host), host});
      for (const RouterIndex router : group) move(router, std::get<2>(best));
    }
  }

  // Every move lowers the larger of two hosts' strains, so this ends.
  void relieve_overloaded() {
    const Load mean = std::reduce(loads_.begin(), loads_.end()) / std::reduce(cores_.begin(), cores_.end());
    for (bool moved = true; moved;) {
      moved = false;
      for (std::size_t host = 0; host < cores_.size(); ++host) {
        if (counts_[host] > 1 && strain(host) * 100 > mean * kOverloadPercent) moved |= shed_router(host);
      }
    }
  }

  const HostOfRouter& result() const { return host_of_; }

 private:
  Load strain(std::size_t host) const { return loads_[host] / cores_[host]; }

  // A link to a router that has no host yet counts as crossing.
  Load load_at(RouterIndex router, std::size_t host) const {
    Load load = load_.of_router[router];
    for (const LinkIndex link : topology_.links_of(router)) {
      const bool stays = host_of_[topology_.links()[link].other(router)] == host;
      load += stays ? -load_.of_crossing[link] : load_.of_crossing[link];
    }
    return load;
  }

  void move(RouterIndex router, std::size_t to) {
    if (const std::size_t from = std::exchange(host_of_[router], to); from != kNowhere) {
      loads_[from] -= load_at(router, from);
      --counts_[from];
    }
    if (to == kNowhere) return;
    loads_[to] += load_at(router, to);
    ++counts_[to];
  }

  Load strain_with(const Group& unplaced, std::size_t host) {
    for (const RouterIndex router : unplaced) move(router, host);
    const Load result = strain(host);
    for (const RouterIndex router : unplaced) move(router, kNowhere);
    return result;
  }

  bool shed_router(std::size_t from) {
    const Load before = strain(from);
    std::tuple best(before, RouterIndex{}, from);
    for (RouterIndex router = 0; router < host_of_.size(); ++router) {
      if (host_of_[router] != from) continue;
      for (std::size_t to = 0; to < cores_.size(); ++to) {
        move(router, to);
        best = std::min(best, {std::max(strain(from), strain(to)), router, to});
      }
      move(router, from);
    }
    const auto [after, router, to] = best;
    if (after < before) move(router, to);
    return after < before;
  }

  const Topology& topology_;
  const ExpectedLoad& load_;
  std::span<const unsigned> cores_;
  HostOfRouter host_of_;
  std::vector<Load> loads_;  // By host, like the counts of routers.
  std::vector<std::size_t> counts_;
};

HostOfRouter by_number_of_routers(const Topology& topology, std::size_t hosts) {
  const ExpectedLoad equal{std::vector<Load>(topology.routers().size(), 1),
                           std::vector<Load>(topology.links().size())};
  const std::vector<unsigned> cores(hosts, 1);
  Balancer balancer(topology, equal, cores);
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
                          std::span<const unsigned> cores) {
  Balancer balancer(topology, load, cores);
  balancer.place_pops();
  balancer.relieve_overloaded();
  return balancer.result();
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
