#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/base/time.hpp"

namespace plantain::sim {

// When each of a fixed set of actors next runs. Ties go to the lowest number, so the order of a run
// depends on nothing but its seed. A tournament tree: moving one actor costs a walk to the root.
class Agenda {
 public:
  struct Entry {
    Instant at = kNever;
    std::uint32_t actor = 0;
  };

  explicit Agenda(std::size_t actors);

  void set(std::uint32_t actor, Instant at);
  void bring_forward(std::uint32_t actor, Instant at) {
    if (at < tree_[leaves_ + actor].at) set(actor, at);
  }
  Entry first() const { return tree_[1]; }

 private:
  std::size_t leaves_;
  std::vector<Entry> tree_;
};

}  // namespace plantain::sim
