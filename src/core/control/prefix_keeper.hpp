// Keeps the prefix table in step with the database, by the difference that each part makes (rule T6). It
// works on the control thread, in short slices, so no path search waits for it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>

#include "common/base/time.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/linkstate/database.hpp"

namespace plantain {

class PrefixKeeper {
 public:
  PrefixKeeper(RouterId self, const Database& database);

  // The database stored this part.
  void read(AdvertKey key);
  void advance(Instant now);
  Instant next_wake() const { return waiting_.empty() ? kNever : next_slice_; }

  const std::shared_ptr<const PrefixTable>& table() const { return table_; }

 private:
  AdvertKey take_turn();

  const Database& database_;
  std::shared_ptr<const PrefixTable> table_;
  absl::btree_map<AdvertKey, Advert> applied_;  // What the table holds.
  absl::btree_set<AdvertKey> waiting_;
  RouterId last_served_{};
  Instant next_slice_{};
};

}  // namespace plantain
