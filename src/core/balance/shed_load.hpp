// A link to a starved neighbour delivers only what that grants, as if it had shrunk (rules B6 and L9). That
// counts only at a router with time to spare: where all are starved, new routes would only add to the work.
#pragma once

#include <utility>

#include "core/balance/link_reading.hpp"

namespace plantain {

class ShedLoad {
 public:
  void add_to(LinkReading& reading, std::uint64_t bytes_shed, bool is_router_late) {
    const std::uint64_t before = std::exchange(seen_, bytes_shed);
    if (bytes_shed > before && !is_router_late) {
      counted_ += static_cast<double>(bytes_shed - before);
      reading.sheds = reading.waits_for_pace = true;
    }
    reading.offered_bytes += counted_;
    reading.refused_bytes += counted_;
  }

 private:
  std::uint64_t seen_ = 0;
  double counted_ = 0;
};

}  // namespace plantain
