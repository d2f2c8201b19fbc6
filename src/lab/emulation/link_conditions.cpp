#include "lab/emulation/link_conditions.hpp"

namespace plantain {

Fate draw_fate(const LinkConditions& conditions, std::size_t datagram_size, Random& random) {
  if (conditions.cut) return {};
  Fate fate{.copies = 1, .delays = {conditions.delay, conditions.delay}};
  if (!conditions.is_impaired()) return fate;

  const Impairment& impairment = conditions.impairment;
  if (impairment.max_datagram != 0 && datagram_size > impairment.max_datagram) return {};
  if (random.chance(impairment.loss)) return {};
  if (random.chance(impairment.duplicate)) fate.copies = 2;
  for (Duration& delay : fate.delays) {
    if (random.chance(impairment.reorder)) delay += random.between(kReorderHold / 10, kReorderHold);
  }
  return fate;
}

}  // namespace plantain
