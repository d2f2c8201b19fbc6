// The checker's own graph searches, written apart from the router's.
#pragma once

#include <functional>
#include <limits>

#include "lab/check/timeline.hpp"

namespace plantain {

using LinkPath = std::vector<LinkIndex>;

inline constexpr LinkIndex kNoLink = std::numeric_limits<LinkIndex>::max();

// The cost of what cannot be used or reached. Two can be added.
inline constexpr std::uint64_t kFar = 1ULL << 62;
inline constexpr std::uint64_t kCostOfADrain = 1ULL << 33;
inline constexpr std::uint64_t kCostOfLoss = 1ULL << 41;
inline constexpr std::uint64_t kCostOfAnAlarm = 1ULL << 56;

// By router. `cost` is that of leaving by one end of a link.
std::vector<std::uint64_t> distances_from(const Topology& topology, RouterIndex source,
                                          const std::function<std::uint64_t(LinkEnd)>& cost);

enum class Usable : std::uint8_t { kNotFailed, kHealthy, kFed };

// Running routers that usable links connect.
Groups connected_groups(const Snapshot& network, Usable usable);

// Running routers that two link-disjoint paths of clean links connect.
Groups twice_connected_groups(const Snapshot& network);

bool share_no_link(const LinkPath& a, const LinkPath& b);

// By router: whether links that have not failed lead there from `start` without passing `avoided`.
std::vector<bool> reached_without(const Snapshot& network, RouterIndex start, RouterIndex avoided);

struct PathDelivery {
  double share = 0;
  double unrepaired = 1;
  std::uint32_t burst = 1;  // The longest of its lossy links.
};

// By destination: what the least lossy path from `source` must deliver.
std::vector<PathDelivery> best_delivery_from(const Snapshot& network, RouterIndex source);

// Where routers that all know `network` send packets that start at one of them.
class DefaultRoutes {
 public:
  DefaultRoutes(const Snapshot& network, RouterIndex source);

  // kNoLink for the source and for a router that it cannot reach.
  LinkIndex last_link(RouterIndex destination) const { return last_link_[destination]; }
  LinkPath route_to(RouterIndex destination) const;
  bool leaves_by(RouterIndex destination, LinkEnd end) const;

 private:
  const Topology& topology_;
  std::vector<LinkIndex> last_link_;
};

}  // namespace plantain
