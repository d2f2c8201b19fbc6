#pragma once

#include "daemon/config/network_check.hpp"

namespace plantain {

// Warnings of classes that would do nothing, each as "file: cause". Tags are judged only among several
// files.
std::vector<std::string> find_idle_classes(std::span<const ConfigFile> files);

}  // namespace plantain
