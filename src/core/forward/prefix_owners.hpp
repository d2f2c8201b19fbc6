// How far the claims of each router count, apart from what they are. It changes by one flag where the table
// of prefixes would change by a million entries (rules T5, and T7 to T10).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <vector>

#include "common/base/ids.hpp"
#include "core/wire/aggregates.hpp"
#include "core/wire/prefix_groups.hpp"

namespace plantain {

class PrefixOwners {
 public:
  // From best to worst.
  enum class State : std::uint8_t {
    kActive,
    kLastResort,  // Yields to other owners of the same prefix.
    kImpaired,    // And to those of shorter ones, except default routes.
    kAwaited,     // Takes no packet, and leaves none to a shorter prefix.
    kWithdrawn,
  };

  struct Standing {
    GroupStates groups;
    bool is_expected = false;                  // If it cannot be reached, it soon will be.
    std::shared_ptr<const Aggregates> bounds;  // If set, whatever it claims beyond them is out of date.

    bool operator==(const Standing&) const = default;
  };

  // A router that has prefixes which are not in the table yet.
  struct Newcomer {
    RouterId owner{};
    std::shared_ptr<const Aggregates> aggregates;  // Null: they may be any.

    bool operator==(const Newcomer&) const = default;
  };

  // What this router does not trust while it waits for its neighbours after a start.
  struct Start {
    bool is_waiting = false;        // Itself as an egress, and that those which it cannot reach are gone.
    bool is_cold = false;           // Nor default routes, since nobody can tell it what those neighbours own.
    bool has_woken = false;         // It waits after a stall, and knows what they own, so it stays an egress.
    bool lacks_deliveries = false;  // What its last life delivered may still come back (rule P3).

    bool operator==(const Start&) const = default;
  };

  bool is_ordinary(RouterId owner) const {
    return raw(owner) >= special_.size() || special_[raw(owner)] == Special::kNot;
  }
  const Standing& standing_of(RouterId owner) const;
  void set_standing(RouterId owner, const Standing& standing);
  State state_of(RouterId owner, PrefixGroup group, const IpAddress& address, bool is_reachable) const;

  // Whether a longest prefix with one ordinary, reachable owner is all that there is to know.
  bool is_settled() const { return newcomers.empty() && !start.is_waiting; }
  // Routers that this one came to know together have the same turn.
  std::uint16_t turn_of(RouterId router) const { return raw(router) < turns.size() ? turns[raw(router)] : 0; }

  std::vector<Newcomer> newcomers;
  std::vector<std::uint16_t> turns;  // By router id. Needed only beside newcomers.
  Start start;
  absl::btree_set<RouterId> borders;
  absl::btree_set<RouterId>
      stopped;  // They have said goodbye. That decides only what their drops are called.

 private:
  // In a cold start nearly every router is expected, and each change copies all this.
  enum class Special : std::uint8_t { kNot, kOnlyExpected, kInStandings };

  std::vector<Special> special_;  // By router id.
  absl::btree_map<RouterId, Standing> standings_;
};

}  // namespace plantain
