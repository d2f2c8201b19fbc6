#include "lab/sim/agenda.hpp"

#include <bit>

namespace plantain::sim {

Agenda::Agenda(std::size_t actors) : leaves_(std::bit_ceil(actors)), tree_(2 * leaves_) {}

void Agenda::set(std::uint32_t actor, Instant at) {
  std::size_t node = leaves_ + actor;
  tree_[node] = {at, actor};
  for (node /= 2; node > 0; node /= 2) {
    const bool right_is_first = tree_[2 * node + 1].at < tree_[2 * node].at;
    tree_[node] = tree_[2 * node + static_cast<std::size_t>(right_is_first)];
  }
}

}  // namespace plantain::sim
