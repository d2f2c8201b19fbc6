// Four kinds of run on the two-ends model, each drawn from a seed. Single runs are chaotic, so a change is
// judged by the means of many. The tests gate on those, and bench/links prints them.
#pragma once

#include <map>
#include <string>

#include "link/flows.hpp"

namespace plantain {

struct Outcome {
  std::map<std::string, double> stats;  // 0 or 1 for what happens or does not.
  std::string story;
};

// Links, troubles and traffic in combination. It has `failed` unless, from 2 s after the last change, what
// fits is delivered and the link is said to be what it is. It is `unsafe` if a packet or a nonce was used
// twice.
Outcome play_campaign(std::uint64_t seed);
// A sound link is overloaded for 10 s. Its capacity is not stated, or is stated four times too high.
Outcome play_full_link(std::uint64_t seed);
// Loss, a wavering delay or stalls begin on a link that has room, and go on. It need lose no packet.
Outcome play_link_with_room(std::uint64_t seed);
// Flows that respond to loss and marks fill a link whose capacity is not stated.
Outcome play_tcp(std::uint64_t seed);

using Suite = Outcome (*)(std::uint64_t seed);

// On all cores. The outcomes are in the order of their seeds.
std::vector<Outcome> play_seeds(Suite suite, std::uint64_t first, std::size_t count);
double sum_of(const std::vector<Outcome>& outcomes, const std::string& figure);

class Picker : public Random {
 public:
  using Random::Random;

  template <typename T>
  T operator()(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
};

}  // namespace plantain
