// Faults that were made from outside the lab, such as a host losing power. docs/guide/reports.md has the
// format.
#pragma once

#include <filesystem>
#include <functional>

#include "lab/scenario/scenario.hpp"

namespace plantain {

// Given the number of hosts, the host of each router.
using HostAssignment = std::function<std::vector<std::size_t>(std::size_t hosts)>;

std::vector<Event> load_outside_faults(const std::filesystem::path& file, const Topology& topology,
                                       const HostAssignment& assign_hosts);

}  // namespace plantain
