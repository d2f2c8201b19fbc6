// A host that was short of CPU need not void a run, since the pairs that can do without it can be judged.
#pragma once

#include "lab/check/run.hpp"

namespace plantain {

// Turns the hosts' starved spells into outside events. If too many hosts had some, the lab as a whole was too
// small: nothing is set apart, and their shortfalls become problems.
void set_starved_hosts_apart(Run& run);

// In order, with those that overlap or are less than `gap` apart made into one.
std::vector<Spell> joined_spells(std::vector<Spell> spells, Duration gap);

}  // namespace plantain
