// What the lab shares with its generator and sink processes, in memory that all of them map.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "lab/check/run.hpp"

namespace plantain {

// Any process may note a spell. They are read once all have ended.
class SpellLog {
 public:
  void note(Spell spell) {
    if (const std::size_t place = count_++; place < spells_.size()) spells_[place] = spell;
  }
  // If there were too many to keep, `whole_run` stands for them.
  std::vector<Spell> all(Spell whole_run) const {
    if (count_ > spells_.size()) return {whole_run};
    return {spells_.begin(), spells_.begin() + count_};
  }

 private:
  std::array<Spell, 4096> spells_;
  std::atomic<std::size_t> count_;
};

struct TrafficTally {
  std::atomic<Instant> zero = kNever;  // The lab sets time 0 a little before it comes.
  std::atomic<bool> is_host_full;

  std::atomic<std::uint64_t> sent;
  std::atomic<std::uint64_t> skipped;  // A generator was too far behind to send them.
  std::atomic<Duration> longest_lag;
  std::atomic<std::uint64_t> arrived;
  std::atomic<std::uint64_t> damaged;
  std::atomic<std::uint64_t> sink_overflows;

  SpellLog skips;
  SpellLog overflows;
};

// Whether the generator would not have been over `longest_lag` late, had the host not stood still then.
inline bool stalls_explain(const Spell& skip, std::span<const Spell> stalls, Duration longest_lag) {
  Duration own_lag = skip.to - skip.from;
  for (const Spell& stall : stalls) own_lag -= skip.overlap(stall);
  return own_lag <= longest_lag;
}

}  // namespace plantain
