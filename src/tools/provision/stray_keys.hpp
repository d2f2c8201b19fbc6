// Keys that lie where no link needs them, so that stealing one router would give away another's link.
#pragma once

#include "daemon/config/network_check.hpp"

namespace plantain {

// Each as "file: cause".
struct StrayKeys {
  std::vector<std::string> errors;    // Another link's key, in a file that was generated for one router.
  std::vector<std::string> warnings;  // What may be meant, or be a step of a roll by hand.
};

StrayKeys find_stray_keys(std::span<const ConfigFile> files);

}  // namespace plantain
