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
  // Added to the cost.
  static constexpr std::uint32_t kLastResortMetric = 4'000'000;
  // FRR reads a metric's highest byte as a distance. This leaves room for what the writers add.
  static constexpr std::uint32_t kHighestMetric = (1 << 24) - 32;
  // Behind any route of BGP's for the same prefix. FRR reads it as a distance of 254.
  static constexpr std::uint32_t kStandInMetric = 254U << 24;

  struct Route {
    std::uint32_t metric = 0;
    RouterId owner{};         // kNone: it is awaited, and its packets must take no shorter route.
    bool is_passing = false;  // The owner is awaited, starting or suspect, which is no reason for a change.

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
  void take_all_again();
  // Until then, a starting router has yet to hear of some prefixes.
  bool has_started() const { return has_started_; }
  bool can_reach(RouterId router) const { return reaches(table_.routes_to_owners(), router); }
  bool is_alone() const { return is_alone_; }
  // A configured single address may, and a network of an owner that has few.
  bool may_hold_next_hop(const IpPrefix& prefix, RouterId owner) const;
  bool is_suspect(RouterId router) const;
  // Its prefixes are a last resort, and are all known.
  bool is_drained(RouterId router) const;
  // None for this router's own, and for those that cannot be reached and are not awaited.
  std::optional<Route> route_for(const IpPrefix& prefix, bool may_detour = false) const;

 private:
  // One router's prefixes. They are gone through in a circle, so frequent changes starve none.
  struct Holding {
    absl::btree_multiset<IpPrefix> prefixes;
    IpPrefix last_taken;
    std::size_t left = 0;
  };
  struct Rank {
    std::map<RouterId, Holding> holdings;
    absl::btree_set<IpPrefix> changed;
  };

  void note(const OwnedPrefix& claim, bool is_added);

  bool has_igp_;
  bool has_started_ = false;
  bool is_alone_ = false;
  ForwardingTable table_;
  std::shared_ptr<const DetourTest> is_detour_;
  std::array<Rank, 2> ranks_;  // Configured, and learnt.
};

}  // namespace plantain
