// Which host runs each router. Every host derives the same answer.
#pragma once

#include <algorithm>
#include <filesystem>
#include <span>

#include "lab/runner/expected_load.hpp"

namespace plantain {

using HostOfRouter = std::vector<std::size_t>;

struct HostCapacity {
  unsigned cores = 1;
  std::optional<unsigned> mbit;  // A second, each way.
};

// What a host's routers are expected to ask of it, each second.
struct HostDemand {
  std::size_t routers = 0;
  Load cpu = 0;
  std::int64_t bits_out = 0;  // To other hosts.
  std::int64_t bits_in = 0;

  std::int64_t busier_way() const { return std::max(bits_out, bits_in); }
  double cores() const { return static_cast<double>(cpu) / 1e6; }
  double mbit() const { return static_cast<double>(busier_way()) / 1e6; }
};

// Evens out the share that each host needs of its cores or of its bandwidth, whichever is larger, and leaves
// no host empty while another has two routers. A PoP is split only for that, or if it alone would overload
// its host.
HostOfRouter assign_hosts(const Topology& topology, const ExpectedLoad& load,
                          std::span<const HostCapacity> hosts);
std::vector<HostDemand> demands_of(const HostOfRouter& host_of, const Topology& topology,
                                   const ExpectedLoad& load, std::size_t hosts);

// The checker needs it for a host whose own folder is lost.
void save_assignment(const std::filesystem::path& run_folder, const HostOfRouter& host_of);
// From any run folder under `folders`. A run that saved none gave its hosts equal numbers of routers.
HostOfRouter load_assignment(const std::vector<std::string>& folders, const Topology& topology,
                             std::size_t hosts);

}  // namespace plantain
