// Keeps the prefix table in step with the database, by the difference that each part makes (rule T6). It
// works on the control thread, in short slices, so no path search waits for it.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "common/base/time.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/linkstate/database.hpp"
#include "core/linkstate/part_queue.hpp"

namespace plantain {

class PrefixKeeper {
 public:
  PrefixKeeper(RouterId self, const Database& database);

  // The database stored this part.
  void read(AdvertKey key);
  // `has_all`: the database holds what the network does. Until that has been so once, and all of it has been
  // read, table() has only this router's own prefixes: part of a table would give packets to the owners of
  // shorter ones.
  void advance(bool has_all, Instant now);
  Instant next_wake() const { return waiting_.empty() ? kNever : next_slice_; }

  const std::shared_ptr<const PrefixTable>& table() const { return own_only_ ? own_only_ : table_; }
  bool is_loading() const { return own_only_ != nullptr; }

 private:
  void apply_slice();

  RouterId self_;
  const Database& database_;
  std::shared_ptr<const PrefixTable> table_;
  std::shared_ptr<const PrefixTable> own_only_ = table_;  // Null once the first table is whole.
  absl::btree_map<AdvertKey, Advert> applied_;            // What the table holds.
  PartQueue waiting_;
  Instant next_slice_{};
};

}  // namespace plantain
