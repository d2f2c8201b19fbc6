#include "core/control/link_advisor.hpp"

#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

// Prices come first, since they keep what is left of a link in use. An upgraded router answers its own.
constexpr double unanswered_price(Mode mode) { return mode == Mode::kMultipath ? kPriceWhenFull : 1.5; }

}  // namespace

void LinkAdvisor::advance(LinkState& link_state, LinkStateShell& shell, const Graph& graph, Instant now) {
  if (now < next_reading_) return;
  next_reading_ = now + kShortestReadingInterval;
  absl::erase_if(ports_, [&](const auto& entry) { return !link_state.ports().contains(entry.first); });
  for (const auto& [number, adjacency] : link_state.ports()) {
    Port& port = ports_[number];
    if (port.neighbor != adjacency->neighbor()) port = {adjacency->neighbor()};
    port.absence.since = std::min(port.absence.since, now);
    if (adjacency->status() == LinkStatus::kUp) port.absence = {};
    const Address link{link_state.settings().id, number};
    const auto way_round = [&] { return ways_.round(link, graph, port.absence); };
    const bool is_price_unanswered = ways_.price_of(link) >= unanswered_price(link_state.settings().mode);
    if (adjacency->status() < LinkStatus::kUp || adjacency->status() == LinkStatus::kSuspect) {
      port.watch.note_silence();
    } else {
      LinkReading reading = reading_of(shell.link_figures(number), adjacency->settings().capacity_mbps);
      reading.is_lossy = adjacency->status() == LinkStatus::kLossy;
      port.watch.note(reading, is_price_unanswered, way_round, now);
    }
    const bool is_needed =
        adjacency->is_held_down(now) && ways_.is_any_link_full() && way_round() == WayRound::kFull;
    adjacency->advise({port.watch.padding(), is_needed});
  }
}

bool LinkAdvisor::has_shrunk(PortNumber port) const {
  const auto found = ports_.find(port);
  return found != ports_.end() && found->second.watch.has_shrunk();
}

}  // namespace plantain
