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
  KernelRoute::NextHops next_hops;  // Only their interfaces, gateways and weights count.
  bool is_throw = false;            // A route with no next hop otherwise refuses its packets as unreachable.

  bool operator==(const WrittenRoute&) const = default;
};

// The packets that a route is for. Only IPv6 can select by source.
struct RouteKey {
  RouteKey() = default;
  RouteKey(const IpPrefix& to, const IpPrefix& from = {})
      : prefix(to), sources(from) {}  // NOLINT(*-explicit-*)

  IpPrefix prefix;
  IpPrefix sources;  // With a length of 0, all.

  auto operator<=>(const RouteKey&) const = default;
};

class RouteWriter {
 public:
  // Given a device, routes by any other interface are another router's, and a route whose gateway Linux
  // refuses goes in without one.
  explicit RouteWriter(std::uint32_t table, int device = 0);
  RouteWriter(const RouteWriter&) = delete;
  // Removes its routes.
  ~RouteWriter();

  void set(const RouteKey& key, std::optional<WrittenRoute> route);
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
  // Of its routes for exactly this prefix.
  std::vector<IpPrefix> sources_of(const IpPrefix& prefix) const;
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
    std::uint32_t seen_in = 0;  // The number of a check.
    bool is_refused = false;
  };

  void remove(const RouteKey& key, WrittenRoute route);
  int add(const RouteKey& key, WrittenRoute& route);
  void note_result(const RouteKey& key, Entry& entry, int result);
  void read_batch(RouteDump& dump);
  void check(const RouteKey& key, const WrittenRoute& found);
  void put_back_some(const RouteKey& first);

  const std::uint32_t table_;
  const int device_;
  const std::shared_ptr<nl_sock> socket_;
  absl::btree_map<RouteKey, Entry> entries_;
  std::size_t refused_ = 0;
  bool has_put_back_ = false;

  std::uint32_t checks_ = 0;
  Instant check_at_{};
  Duration effort_{};
  std::vector<IpFamily> unread_;
  std::optional<RouteDump> dump_;
  std::optional<RouteKey> put_back_from_;
};

// With the routers' protocol. It does nothing if Linux refuses.
void try_to_add_route(std::uint32_t table, const IpPrefix& prefix, const WrittenRoute& route);
// The routes with the routers' protocol that are picked, from one table or, with 0, from all. A route that
// has no next hop is shown with one by interface 0. It asks `is_called_off` before each few.
// A `type` of 0 stands for all.
void remove_routers_routes(std::uint32_t from,
                           const std::function<bool(std::uint32_t table, const KernelRoute&)>& is_picked,
                           const std::function<bool()>& is_called_off = nullptr, std::uint8_t type = 0);
// The same for those by a device, which Linux picks out quickly among many throws.
void remove_routers_routes_by(int device, std::uint32_t from,
                              const std::function<bool()>& is_called_off = nullptr);

}  // namespace plantain
