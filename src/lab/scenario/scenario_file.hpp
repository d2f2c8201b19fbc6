// Scenario files; docs/guide/lab.md lists their keys.
#pragma once

#include <filesystem>
#include <string>

#include "lab/scenario/scenario.hpp"

namespace plantain {

// `seed` replaces the file's, and `notices` are the map's. Throws std::runtime_error with the file, the line
// and the cause.
Scenario load_scenario(const std::filesystem::path& path, std::optional<std::uint64_t> seed = {},
                       std::vector<std::string>* notices = nullptr);

// A file that loads as the same scenario, given its topology at `topology_path`.
std::string to_toml(const Scenario& scenario, const std::string& topology_path);

// As an entry of `events`.
std::string to_toml(const Event& event, const Topology& topology);

}  // namespace plantain
