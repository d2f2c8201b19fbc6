// Keeps a set of routes in one of the kernel's tables. It only ever removes routes that have the routers'
// protocol, and replaces none, so others' are safe.
//
// Linux drops routes without notice, and an earlier life may have left some. So it checks the table now and
// then, a batch at a time.
#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "runtime/netlink/netlink.hpp"

namespace plantain {

struct WrittenRoute {
  std::uint32_t metric = 0;
  int interface = 0;
  IpAddress gateway;      // 0.0.0.0 for none.
  bool is_throw = false;  // A route with no interface otherwise refuses its packets as unreachable.

  bool operator==(const WrittenRoute&) const = default;
};

// Of the unreachable routes that stand in for an absent border's single addresses. It sets them apart from
// those of another program with the same protocol number, and gives them a distance of 253 in FRR.
inline constexpr std::uint32_t kFenceMetric = 253U << 24 | 112;

class RouteWriter {
 public:
  // Given a device, routes by any other interface are somebody else's.
  explicit RouteWriter(std::uint32_t table, int device = 0);
  RouteWriter(const RouteWriter&) = delete;
  // Removes its routes.
  ~RouteWriter();

  // Where another program holds a route's metric, the route takes the next that is free.
  void share_table() { is_shared_ = true; }
  // The table's other routes are then somebody else's.
  void keep_to_throws() { keeps_to_throws_ = true; }
  void set(const IpPrefix& prefix, std::optional<WrittenRoute> route);
  // For one that is in the table already.
  void adopt(const IpPrefix& prefix, const WrittenRoute& route) { entries_[prefix] = {route, route.metric}; }
  // Writes the prefix's route once more, if it has one.
  void put_back(const IpPrefix& prefix);
  // Removes the routes of `first`, then as many others as it can in that time, and abandons the rest.
  void remove_all(std::span<const IpPrefix> first, Duration time) noexcept;
  // Leaves its routes in the table, and forgets them.
  void abandon() {
    entries_.clear();
    refused_ = 0;
  }
  bool has(const IpPrefix& prefix) const { return entries_.contains(prefix); }
  // Those that it has of the prefix and all inside it.
  std::vector<IpPrefix> prefixes_within(const IpPrefix& outer) const;
  // One step of the check, if one is due. Returns when the next is. Throws std::runtime_error.
  Instant mend();
  void check_now() { check_at_ = {}; }
  // Whether a check has had to put a route back since the last call.
  bool take_loss() { return std::exchange(has_put_back_, false); }

  std::size_t written() const { return entries_.size() - refused_; }
  std::size_t refused() const { return refused_; }

 private:
  struct Entry {
    WrittenRoute route;
    std::uint32_t wanted_metric = 0;
    std::uint32_t seen_in = 0;  // The number of a check.
    bool is_refused = false;
  };

  void remove(const IpPrefix& prefix, const WrittenRoute& route);
  int add(const IpPrefix& prefix, const WrittenRoute& route);
  int add_at_free_metric(const IpPrefix& prefix, WrittenRoute& route);
  void note_result(const IpPrefix& prefix, Entry& entry, int result);
  void read_batch(RouteDump& dump);
  void check(const IpPrefix& prefix, const WrittenRoute& found);
  void put_back_some(const IpPrefix& first);

  const std::uint32_t table_;
  const int device_;
  const std::shared_ptr<nl_sock> socket_;
  absl::btree_map<IpPrefix, Entry> entries_;
  std::size_t refused_ = 0;
  bool is_shared_ = false;
  bool keeps_to_throws_ = false;
  bool has_put_back_ = false;

  std::uint32_t checks_ = 0;
  Instant check_at_{};
  Duration effort_{};
  std::vector<IpFamily> unread_;
  std::optional<RouteDump> dump_;
  std::optional<IpPrefix> put_back_from_;
};

// With the routers' protocol. It does nothing if Linux refuses.
void try_to_add_route(std::uint32_t table, const IpPrefix& prefix, const WrittenRoute& route);
struct FoundRoute {
  std::uint32_t table = 0;
  IpPrefix prefix;
  WrittenRoute route;
};
using RouteTest = std::function<bool(const FoundRoute&)>;
// The routes with the routers' protocol that are picked, from one table or, with 0, from all. A `type` of 0
// stands for all.
std::vector<FoundRoute> routers_routes(std::uint32_t from, const RouteTest& is_picked, std::uint8_t type = 0);
// It asks `is_called_off` before each few.
void remove_routes(const std::vector<FoundRoute>& routes,
                   const std::function<bool()>& is_called_off = nullptr);
// Those by a device, which Linux picks out quickly among many throws.
void remove_routers_routes_by(int device, std::uint32_t from,
                              const std::function<bool()>& is_called_off = nullptr);

}  // namespace plantain
