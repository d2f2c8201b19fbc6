#include "core/control/start_watch.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// Longer than a handshake over the longest link.
constexpr Duration kWaitForNeighbors = 1s;

}  // namespace

bool StartWatch::may_serve_itself(const LinkState::Ports& ports, const RouteTable& routes, bool has_table,
                                  Instant now) {
  if (is_over_) return true;
  // A link that keeps failing to come up must not keep interrupting a router that is alone.
  const auto brings_table = [this](const auto& entry) {
    return entry.second->status() >= LinkStatus::kUp || (entry.second->is_coming_up() && !was_alone_);
  };
  // One that has answered can be reached only some time after its link is up.
  const auto is_awaited = [&](const auto& entry) {
    const Instant since = entry.second->status() == LinkStatus::kDown ? started_ : loaded_.value_or(started_);
    return now < since + kWaitForNeighbors && !reaches(routes, entry.second->neighbor());
  };
  const bool is_loading = !has_table && std::ranges::any_of(ports, brings_table);
  started_ = std::min(started_, now);
  if (has_table && !loaded_) loaded_ = now;
  if (is_loading || std::ranges::any_of(ports, is_awaited)) return false;
  (has_table ? is_over_ : was_alone_) = true;
  return true;
}

}  // namespace plantain
