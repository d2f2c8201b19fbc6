#pragma once

#include <unistd.h>

#include <fstream>

namespace plantain {

inline std::size_t resident_bytes() {
  std::size_t mapped = 0;
  std::size_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * ::getpagesize();
}

}  // namespace plantain
