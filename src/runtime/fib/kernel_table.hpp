// Says which prefixes of one of the kernel's routing tables the host can deliver to, for `advertise_table`.
#pragma once

#include "runtime/fib/circuit_groups.hpp"
#include "runtime/fib/table_copy.hpp"

namespace plantain {

class KernelTable {
 public:
  struct Changes {
    std::vector<IpPrefix> added;
    std::vector<IpPrefix> removed;
    std::vector<PrefixGroup> groups;  // Of `added`, which also has those that change group.
  };
  // Called as soon as a circuit has failed, long before a million of its prefixes are among the Changes.
  using Withdraw = std::function<void(const GroupSet& groups)>;

  // Prefixes beyond the first `limit` wait for room.
  KernelTable(std::uint32_t table, std::size_t limit, Withdraw withdraw);
  KernelTable(const KernelTable&) = delete;

  TableCopy& copy() { return copy_; }
  bool is_over_limit() const { return !waiting_.empty(); }
  // Whether the host takes IPv6 packets from the router's device. Otherwise it delivers none.
  void set_takes_ipv6(bool takes_ipv6);
  // Updates the copy. The changes are those since the last call.
  Changes update();

 private:
  using Via = TableCopy::Via;
  using Outcome = TableCopy::Outcome;
  enum class Delivery : std::uint8_t { kNone, kShare, kAll };

  bool can_deliver_by_source(const KernelRoutes& routes) const;
  Delivery delivery_of(const DumpPosition& position) const;
  Delivery delivery_by(const KernelRoute& taken, const KernelRoutes& routes, IpFamily family) const;
  std::optional<Via> circuit_of(const DumpPosition& position) const;
  PrefixGroup group_for(const DumpPosition& position, Delivery delivery);
  void close_failed_circuits();

  std::size_t limit_;
  Withdraw withdraw_;
  TableCopy copy_;
  bool takes_ipv6_ = true;
  CircuitGroups circuits_;
  std::map<Via, std::size_t> ungrouped_;  // How often a prefix of each has found it without a group.
  absl::btree_map<DumpPosition, PrefixGroup> reported_;
  absl::btree_set<DumpPosition> waiting_;
};

}  // namespace plantain
