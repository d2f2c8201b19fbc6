#include "core/control/start_watch.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// Longer than a handshake over the longest link.
constexpr Duration kWaitForNeighbors = 1s;
// Prefixes with no other owner wait too, so this is half of the time that recovery may take.
constexpr Duration kWaitForOwnPrefixes = 1s;

}  // namespace

bool StartWatch::may_serve_itself(const LinkState::Ports& ports, const RouteTable& routes, bool has_table,
                                  Instant now) {
  if (is_over_) return true;
  // A link that keeps failing to come up must not keep interrupting a router that is alone.
  const auto brings_table = [this](const auto& entry) {
    return entry.second->status() >= LinkStatus::kUp || (entry.second->is_coming_up() && !was_alone_);
  };
  const auto is_reached = [&](const auto& entry) { return reaches(routes, entry.second->neighbor()); };
  const bool is_loading = !has_table && std::ranges::any_of(ports, brings_table);
  if (awaits_neighbors_until_ == kNever || (has_table && !std::exchange(had_table_, true)))
    awaits_neighbors_until_ = now + kWaitForNeighbors;
  if (is_loading || (now < awaits_neighbors_until_ && !std::ranges::all_of(ports, is_reached))) return false;
  (has_table ? is_over_ : was_alone_) = true;
  return true;
}

void StartWatch::note_own_prefixes(bool has_own, Instant now) {
  awaits_own_until_ = std::min(awaits_own_until_, has_own ? now : now + kWaitForOwnPrefixes);
  may_serve_others_ = now >= awaits_own_until_;
}

}  // namespace plantain
