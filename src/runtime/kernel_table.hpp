// Follows one of the kernel's routing tables, and says which of its prefixes the host can deliver to.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <set>

#include "runtime/netlink.hpp"

namespace plantain {

class KernelTable {
 public:
  struct Changes {
    std::vector<IpPrefix> added;
    std::vector<IpPrefix> removed;
  };

  // Routes into `own_device` lead back to this router, and do not count.
  KernelTable(std::uint32_t table, std::string own_device)
      : table_(table), own_device_(std::move(own_device)) {}

  // Readable when update() has something to do.
  int descriptor() const { return notices_.descriptor(); }
  // Then update() should be called again at once: it reports what is known before it reads routes again.
  bool is_in_doubt() const { return !in_doubt_.empty(); }
  // Asks about the carriers whose notices may come late.
  void poll_carriers();
  // Since the last call.
  Changes update();

 private:
  static constexpr int kAll = 0;

  struct Way {
    IpPrefix prefix;
    std::uint32_t metric = 0;
    bool is_unicast = false;
    KernelRoute::NextHop next_hop;

    auto operator<=>(const Way&) const = default;
  };

  void read_again(int interface);
  void note(const RouteNotice& notice);
  void note(const InterfaceNotice& notice);
  void note(DoubtNotice /*notice*/) { in_doubt_.insert(kAll); }
  bool leads_out(int interface) const;
  bool can_deliver(const IpPrefix& prefix) const;

  std::uint32_t table_;
  std::string own_device_;
  KernelNotices notices_{KernelNotices::Topics::kInterfacesAndRoutes};
  std::map<int, KernelInterface> interfaces_;
  std::set<int> used_interfaces_;
  absl::btree_set<Way> ways_;
  absl::btree_set<IpPrefix> deliverable_;  // As last reported.
  std::vector<IpPrefix> touched_;
  std::set<int> in_doubt_{kAll};  // Interfaces whose routes must be read again.
};

}  // namespace plantain
