// Which losses in a quiet window are not the routers' doing. Only what happened to the packet's own pair
// is an excuse.
#pragma once

#include <map>

#include "lab/check/loss.hpp"

namespace plantain {

// For one thread.
class Excuses {
 public:
  explicit Excuses(const Evidence& evidence) : evidence_(evidence) {}

  // Nothing says what an untraced packet met. Where it may have met an excuse it is left out, whether or
  // not it arrived.
  bool cannot_be_judged(const Packet& packet, const QuietWindow& window);
  bool covers(const Packet& packet, const Loss& loss, const QuietWindow& window);
  double share_due_in_overload(const Packet& packet, double factor);

 private:
  bool lacks_room(const Packet& packet, const Hop* at = nullptr) const;
  bool may_cross(const Packet& packet, LinkEnd end);
  bool was_lost_to_a_full_link(const Packet& packet, const Loss& loss) const;
  bool may_have_been_on_a_long_path(const Packet& packet, const QuietWindow& window);
  bool were_in_the_way(std::span<const Change> changes, const Packet& packet);
  const DefaultRoutes& routes_from(RouterIndex router, Duration time);

  const Evidence& evidence_;
  std::map<std::pair<std::size_t, RouterIndex>, DefaultRoutes> routes_;  // By epoch and source.
  // By epoch and sending end: the routers from which a loop-free path may lead to it, and to which on from
  // it.
  std::map<std::pair<std::size_t, LinkEnd>, std::array<std::vector<bool>, 2>> sides_;
};

}  // namespace plantain
