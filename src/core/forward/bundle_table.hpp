// One router's bundles, and which member a flow takes (rule T13). Immutable.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>

#include "core/link/base/link_terms.hpp"
#include "core/routing/bundle.hpp"

namespace plantain {

class BundleTable {
 public:
  // A bundle's members are alike if `weight_of` gives 0 for any.
  BundleTable(const Graph& graph, NodeIndex router, absl::FunctionRef<double(PortNumber)> weight_of);

  bool empty() const { return has_twin_.none(); }
  // Whether it is in a bundle, or may have been.
  bool has_twin(PortNumber port) const { return has_twin_[raw(port)]; }
  // `port` itself if it is in no bundle. With `next_routers`, only a member that can send is taken.
  PortNumber member_for(std::uint64_t flow_hash, PortNumber port, Members members,
                        const NextRouters* next_routers = nullptr) const;

 private:
  struct Member {
    PortNumber port{};
    std::uint64_t seed = 0;
    double weight = 0;  // 0 where all weigh the same.
  };

  void add(const GraphShape& shape, const Bundle& bundle, Members members,
           absl::FunctionRef<double(PortNumber)> weight_of);

  std::bitset<kPortSlots> has_twin_;
  std::vector<std::vector<Member>> bundles_;
  // By Members and port: one more than the index of its bundle, or 0.
  std::array<std::array<std::uint8_t, kPortSlots>, 2> place_{};
};

}  // namespace plantain
