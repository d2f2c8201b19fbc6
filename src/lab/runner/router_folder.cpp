#include "lab/runner/router_folder.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "lab/check/run_folder.hpp"
#include "lab/emulation/conditions_file.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLongestStem = 40;

// Only a lab writes that key. A power cut can leave a configuration empty.
bool is_labs_config(const fs::path& file) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("conditions_file = ")) return true;
  }
  return fs::is_regular_file(file) && fs::is_empty(file);
}

bool holds_conditions(const fs::path& file) {
  try {
    ConditionsFile::open(file);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace

std::string file_stem(const Topology& topology, RouterIndex router) {
  const std::string& name = topology.routers()[router].name;
  const bool plain = std::all_of(name.begin(), name.end(), [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_';
  });
  if (plain && name.size() <= kLongestStem && !name.starts_with('-')) return name;
  return fmt::format("router.{}", raw(router_id(router)));
}

// A lab writes a router's link conditions first, then its configuration, and only then anything else.
void refuse_foreign_files(const fs::path& folder, const Topology& topology,
                          std::span<const RouterIndex> routers) {
  for (const RouterIndex router : routers) {
    const auto file = [&](const char* ending) { return folder / (file_stem(topology, router) + ending); };
    if (fs::exists(file(".toml")) ? is_labs_config(file(".toml")) : holds_conditions(file(".links")))
      continue;
    for (const char* ending : {".toml", ".links", ".state", ".old-state", ".log", ".sock"})
      refuse_replacing(file(ending));
  }
}

}  // namespace plantain
