// A crowded host gives each worker an equal share of a core, and a hub needs more. So a worker that falls
// behind for want of a core takes back, for a while, the priority that the router was started with.
// Linux allows that with CAP_SYS_NICE or a large enough RLIMIT_NICE. Without either, nothing changes.
#pragma once

#include <optional>

#include "base/time.hpp"

namespace plantain {

// Belongs to the thread that constructs it.
class CatchUp {
 public:
  // The thread's present nice value is its usual one.
  explicit CatchUp(int raised_nice);

  void note_round(Instant now, bool is_starved);

 private:
  int usual_nice_;
  int raised_nice_;
  std::optional<Instant> raised_until_;
};

}  // namespace plantain
