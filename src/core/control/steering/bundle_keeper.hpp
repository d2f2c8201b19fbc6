// Keeps this router's bundles as its installed view has them, and their members' weights.
#pragma once

#include "core/balance/member_weigher.hpp"
#include "core/forward/bundle_table.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

class BundleKeeper {
 public:
  using Figures = absl::FunctionRef<LinkStats(PortNumber)>;

  void follow(const Graph& installed, const RouterSettings& settings, bool has_new_ports);
  // Call it at least every 100 ms. Returns whether the weights have changed since the last call.
  bool weigh(const RouterSettings& settings, Figures stats, Instant now);

  const MemberWeights& weights() const { return weights_; }
  // Null if no two of its links are parallel.
  const std::shared_ptr<const BundleTable>& table() const { return table_; }

 private:
  MemberWeights present_weights(const RouterSettings& settings) const;

  std::shared_ptr<const GraphShape> shape_;
  absl::InlinedVector<Cost, 16> costs_;
  std::vector<std::vector<PortNumber>> bundles_;
  MemberWeigher weigher_;
  MemberWeights weights_;
  MemberWeights told_;
  bool is_outdated_ = false;
  Instant next_reading_{};
  std::shared_ptr<const BundleTable> table_;
};

}  // namespace plantain
