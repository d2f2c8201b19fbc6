// Finds the sets of routers that own a prefix together. Traffic that leaves a link may go to another of them,
// and not round to the neighbour (rule B7). It sweeps the database in slices, since that can hold millions of
// prefixes.
#pragma once

#include "core/balance/displaced_routes.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/linkstate/lsdb.hpp"

namespace plantain {

class SharedPrefixes {
 public:
  // Adds to `sets` what it finds, and at the end of a sweep removes the rest.
  void sweep_on(const Lsdb& database, const PrefixTable& table, OwnerSets& sets, Instant now);
  // A sweep has just ended.
  bool is_current(Instant now) const;

 private:
  AdvertKey next_{};
  Instant next_sweep_{};
  OwnerSets found_;
};

}  // namespace plantain
