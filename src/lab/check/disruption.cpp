#include "lab/check/disruption.hpp"

#include <algorithm>

namespace plantain {
namespace {

// Packets whose delay wavers round the limit of lateness are in time now and then.
constexpr Duration kShortestPause = 10ms;

}  // namespace

Spells::Number Spells::extend(Way way, Duration sent) {
  const auto [entry, is_new] = open_.try_emplace(way);
  Open& spell = entry->second;
  if (is_new || sent - spell.last >= kGapBetweenRuns) spell.number = next_++;
  spell.last = sent;
  return spell.number;
}

void Disruption::add(Spells::Number spell, Duration sent, Duration interval) {
  Duration& last = last_of_spell_.try_emplace(spell, sent).first->second;
  Span span{std::exchange(last, sent), sent + interval};
  for (; !spans_.empty() && spans_.back().to >= span.from; spans_.pop_back())
    span.from = std::min(span.from, spans_.back().from);
  spans_.push_back(span);
  ++packets_;
}

bool Disruption::goes_on(Spells::Number spell, Duration sent) const {
  return includes(spell) || (!spans_.empty() && sent - spans_.back().to < kShortestPause);
}

Duration Disruption::total() const {
  Duration total{};
  for (const Span& span : spans_) total += span.to - span.from;
  return total;
}

}  // namespace plantain
