// Builds the prefix table, away from the control thread unless it is small: a million prefixes would stall
// it.
#pragma once

#include <memory>
#include <vector>

#include "core/forward/prefix_table.hpp"
#include "core/linkstate/database.hpp"
#include "core/paths/path_keeper.hpp"

namespace plantain {

class PrefixJob : public PlanJob {
 public:
  PrefixJob(const Database& database, RouterId self);
  void run() override;

  std::size_t parts() const { return adverts_.size(); }
  // Done in a millisecond or two, which is less than the planner may wait for a core.
  bool is_small() const { return bytes_ <= kSmallBytes; }
  const std::shared_ptr<const PrefixTable>& table() const { return table_; }

 private:
  static constexpr std::size_t kSmallBytes = 16 << 10;

  RouterId self_;
  std::size_t bytes_ = 0;
  std::vector<Advert> adverts_;
  std::shared_ptr<const PrefixTable> table_;
};

}  // namespace plantain
