// The backbone's prefixes as routes for the host, by which BGP resolves its next hops (rule T11). It finds
// those that a new forwarding table may have changed, in time proportional to their number.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "core/forward/prefix_table.hpp"

namespace plantain {

// Whether the owner would only send the prefix's packets back into the IGP.
using DetourTest = std::function<bool(const IpPrefix&, RouterId owner)>;

class PrefixRoutes {
 public:
  // Added to the cost. FRR reads only a metric's lowest 24 bits as such.
  static constexpr std::uint32_t kLastResortMetric = 4'000'000;
  static constexpr std::uint32_t kSuspectMetric = 8'000'000;

  struct Route {
    std::uint32_t metric = 0;
    // BIRD and FRR copy it to the routes that they resolve by this one. With none, BIRD leaves theirs out
    // too.
    std::optional<IpAddress> gateway;
    bool is_awaited = false;  // Then BGP must not use it, and its packets must take no shorter route.

    bool operator==(const Route&) const = default;
  };

  // With `has_igp`, a prefix that is only a last resort has no route, since the IGP will do better (rule I7).
  explicit PrefixRoutes(bool has_igp = false) : has_igp_(has_igp) {}

  // It needs only `self`, `prefixes` and routes_to_owners().
  void follow(ForwardingTable table);
  // Such a prefix has no route. The test may be null.
  void avoid(std::shared_ptr<const DetourTest> is_detour);
  // Up to `most` whose routes may have changed. Configured ones come first, so that no loopback's withdrawal
  // waits behind a large table.
  std::vector<IpPrefix> take_changed(std::size_t most);
  // With `are_lost`, the host no longer has those that were taken.
  void take_all_again(bool are_lost);
  // Whether some that have yet to be taken may be new to the host, or a starting router has yet to hear of
  // some.
  bool may_lack_routes() const { return has_additions_ || !has_started_; }
  // None for this router's own, and for those that cannot be reached and are not awaited.
  std::optional<Route> route_for(const IpPrefix& prefix, bool may_detour = false) const;

 private:
  // One router's prefixes. They are gone through in a circle, so frequent changes starve none.
  struct Holding {
    absl::btree_multiset<IpPrefix> prefixes;
    IpPrefix last_taken;
    std::size_t left = 0;
    std::size_t ipv4_addresses = 0;  // Prefixes of length 32.
  };
  struct Rank {
    std::map<RouterId, Holding> holdings;
    absl::btree_set<IpPrefix> changed;
  };

  void note(const OwnedPrefix& claim, bool is_added);
  std::optional<IpAddress> gateway_for(const IpPrefix& prefix, const PrefixTable::Way& way) const;

  bool has_igp_;
  bool has_started_ = false;
  bool has_additions_ = false;
  ForwardingTable table_;
  std::shared_ptr<const DetourTest> is_detour_;
  std::array<Rank, 2> ranks_;  // Configured, and learnt.
};

}  // namespace plantain
