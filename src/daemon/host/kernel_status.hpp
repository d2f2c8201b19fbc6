// How the tables of [kernel] stand, for `show status` and the metrics.
#pragma once

#include <cstddef>

#include "runtime/base/kernel_settings.hpp"

namespace plantain {

struct KernelStatus {
  KernelSettings tables;
  std::size_t installed_routes = 0;
  std::size_t refused_routes = 0;
  bool is_behind = false;  // Routes have yet to be installed.
};

}  // namespace plantain
