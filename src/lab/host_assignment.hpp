// Which host runs each router. Every host derives the same answer.
#pragma once

#include <filesystem>
#include <span>

#include "lab/expected_load.hpp"

namespace plantain {

using HostOfRouter = std::vector<std::size_t>;

// Evens out the load for each core, and leaves no host empty while another has two routers. A PoP is split
// only for that, or if it alone would overload its host.
HostOfRouter assign_hosts(const Topology& topology, const ExpectedLoad& load,
                          std::span<const unsigned> cores);

// The checker needs it for a host whose own folder is lost.
void save_assignment(const std::filesystem::path& run_folder, const HostOfRouter& host_of);
// From any run folder under `folders`. A run that saved none gave its hosts equal numbers of routers.
HostOfRouter load_assignment(const std::vector<std::string>& folders, const Topology& topology,
                             std::size_t hosts);

}  // namespace plantain
