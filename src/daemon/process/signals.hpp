#pragma once

#include <optional>

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"

namespace plantain {

// Turns SIGTERM, SIGINT, SIGHUP and SIGUSR1 into input. Make it before any thread, so that all inherit
// the mask.
class Signals {
 public:
  Signals();

  int descriptor() const { return descriptor_.get(); }
  // Leaves out a SIGTERM or SIGINT that closely follows another. `timeout` and other supervisors signal both
  // the process and its group, and that must not count as being told twice.
  std::optional<int> take();

 private:
  FileDescriptor descriptor_;
  Instant echoes_until_{};
};

}  // namespace plantain
