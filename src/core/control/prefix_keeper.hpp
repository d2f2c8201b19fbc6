// Keeps the prefix table in step with the database, by the difference that each part makes (rule T6). It
// works on the control thread, in short slices, so no path search waits for it.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "common/base/time.hpp"
#include "core/control/newcomers.hpp"
#include "core/control/withdrawals.hpp"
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
  // Call it after advance(), and before `routes` are used with table().
  void follow(const std::shared_ptr<const RouteTable>& routes, Instant now);
  void allow_self_as_egress(bool allowed);
  Instant next_wake() const { return std::min(next_slice(), newcomers_.next_wake()); }

  const std::shared_ptr<const PrefixTable>& table() const { return own_only_ ? own_only_ : table_; }
  bool is_loading() const { return own_only_ != nullptr; }
  bool has_table() const { return !is_loading() && !newcomers_.are_any_waiting(); }

 private:
  Instant next_slice() const;
  void apply_slice(Instant now);
  void update_withholding(RouterId owner);

  RouterId self_;
  const Database& database_;
  std::shared_ptr<const PrefixTable> table_;
  std::shared_ptr<const PrefixTable> own_only_ = table_;  // Null once the first table is whole.
  absl::btree_map<AdvertKey, Advert> applied_;            // What has been read.
  PartQueue waiting_;
  Withdrawals withdrawals_;
  Newcomers newcomers_;
  Instant next_slice_{};
};

}  // namespace plantain
