// Keeps the prefix table in step with the database, by the difference that each part makes (rule T6), and
// says how far each router's claims count. It works on the control thread, in short slices, so no path search
// waits for it. States do not wait for slices.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "common/base/time.hpp"
#include "core/control/prefixes/expected_routers.hpp"
#include "core/control/prefixes/generations.hpp"
#include "core/control/prefixes/initial_sync.hpp"
#include "core/linkstate/part_queue.hpp"

namespace plantain {

class PrefixKeeper {
 public:
  PrefixKeeper(RouterId self, const Lsdb& database);

  // The database stored this part.
  void read(AdvertKey key, Instant now);
  // The database has refused parts of these routers (rule F15).
  void note_lacked(std::vector<RouterId> owners);
  // Call it before `routes` are used with table().
  void advance(const std::shared_ptr<const RouteTable>& routes, PrefixOwners::Start start, Instant now);
  Instant next_wake() const { return std::min({next_slice(), expected_routers_.next_wake(), next_review_}); }

  const std::shared_ptr<const PrefixTable>& table() const { return table_; }
  // The table has held a whole generation of this router's own.
  bool has_own_prefixes() const { return !initial_sync_.is_incomplete(self_); }
  bool is_idle() const { return next_wake() == kNever && table_->owners().newcomers.empty(); }

 private:
  Instant next_slice() const {
    return waiting_.empty() && !generations_.has_withdrawn() ? kNever : next_slice_;
  }
  void apply_slice();
  void meet_routers(const std::shared_ptr<const RouteTable>& routes, Instant now);
  void review_owners(PrefixOwners::Start start, Instant now);
  InitialSync::Progress progress_of(RouterId owner) const;
  PrefixOwners::Standing standing_of(RouterId owner) const;
  std::vector<PrefixOwners::Newcomer> list_newcomers(bool is_starting);

  RouterId self_;
  const Lsdb& database_;
  std::shared_ptr<const PrefixTable> table_;
  std::shared_ptr<const RouteTable> routes_;
  PartQueue waiting_;
  Generations generations_;
  InitialSync initial_sync_;
  ExpectedRouters expected_routers_{self_, database_};
  absl::btree_set<RouterId> aggregators_;  // The few routers that have ever stated aggregates.
  absl::btree_set<RouterId> to_review_;
  std::vector<RouterId> lacked_;
  std::vector<RouterId> vouchers_;  // Expected routers whose links have just been read.
  Instant next_slice_{};
  Instant next_review_ = kNever;
};

}  // namespace plantain
