// A copy of one of the kernel's routing tables, and of what decides whether its next hops work.
//
// Notices change it. Where the kernel changes routes without notice, the copy follows at once as far as the
// outcome is known, and a reading checks it. Nothing waits for a reading to end.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <set>

#include "runtime/fib/table_reader.hpp"

namespace plantain {

class TableCopy {
 public:
  // An interface's index, or a next hop object's id with a minus sign.
  using Via = std::int64_t;
  // What a next hop does with a packet. A route does the last of these that any of its next hops does.
  enum class Outcome : std::uint8_t { kPassedOver, kBlackHoleObject, kLost, kDelivered };
  // Called as soon as is_working() may have changed, while the copy still has the routes by `lost`.
  using WaysChanged = std::function<void(std::optional<Via> lost)>;

  TableCopy(std::uint32_t table, WaysChanged ways_changed)
      : table_(table), ways_changed_(std::move(ways_changed)) {}

  // Routes into this interface lead back to the router, so they deliver nothing.
  void set_own_device(int index);

  // Readable when update() has something to do. It also needs calling every few tens of milliseconds.
  int descriptor() const { return notices_.descriptor(); }
  // Then update() should be called again at once.
  bool is_reading() const;
  // The updates so far amount to all its routes of that family, as far as Linux would list it.
  bool has_been_read(IpFamily family) const;
  // Asks about the carriers whose notices may come late, if that is due.
  void poll_carriers();
  // Returns the places whose routes, or their outcomes, may have changed.
  std::vector<DumpPosition> update();
  // Adds the places of its routes to those.
  void touch_users_of(Via via);
  void touch_ipv6_routes();

  const KernelRoutes* routes_at(const DumpPosition& position) const;
  // Adds those that it has routes for, of the prefix and all inside it. One may come twice.
  void list_within(const IpPrefix& outer, std::vector<IpPrefix>& prefixes) const;
  Outcome outcome_of(const KernelRoute::NextHop& hop, IpFamily family) const;
  Outcome outcome_of(const KernelRoute& route, IpFamily family) const;
  bool has_users(Via via, std::size_t count) const;
  bool is_working(Via via) const;

 private:
  void note(const RouteMessage& notice);
  void note(const InterfaceNotice& notice);
  void note(const AddressNotice& notice);
  void note(Ipv6Notice notice);
  void note(ObjectNotice notice);
  void note(SettingsNotice /*notice*/) { are_settings_stale_ = true; }
  void note(LostNotices notice);
  void lose_interface(int index, bool is_gone);
  void set_carrier(KernelInterface& known, const KernelInterface& now);
  void for_each_hop_by(int interface, const std::function<void(KernelRoute::NextHop&, IpFamily)>& visit);
  void lose_object(std::uint32_t id);

  void read_interfaces();
  void ask_about_interfaces();
  void watch_ipv6_of(int interface);
  void poll_ipv6();
  void read_settings();
  void read_objects();
  void read_routes();
  void read_routes(TableReader& reader);
  bool mark_revived(KernelRoutes& dumped) const;
  Instant next_check(const TableReader& reader) const;
  TableReader& reader_for(IpFamily family) { return readers_[family == IpFamily::kV6]; }

  void edit(const DumpPosition& position, const std::function<void(KernelRoutes&)>& change);
  void index(const DumpPosition& position, const KernelRoutes& routes, bool is_present);
  std::vector<DumpPosition> users_of(Via via) const;
  // IPv6 routes come after IPv4 ones.
  bool is_used(Via via, IpFamily from = IpFamily::kV4) const;
  void touch_expired();

  Outcome outcome_of(int interface, bool needs_ipv6) const;
  Outcome outcome_of(const NextHopObject& object) const;
  void judge_objects();
  std::vector<DumpPosition> take_touched();

  std::uint32_t table_;
  WaysChanged ways_changed_;
  int own_device_ = 0;
  KernelNotices notices_{KernelNotices::Topics::kInterfacesAndRoutes};
  bool has_all_notices_ = false;
  std::array<TableReader, 2> readers_{{{table_, IpFamily::kV4}, {table_, IpFamily::kV6}}};
  std::array<bool, 2> were_read_{};
  Instant ipv6_yields_until_{};
  Instant began_ = Instant::clock::now();
  Instant now_{};

  std::map<int, KernelInterface> interfaces_;
  bool are_interfaces_stale_ = true;
  std::set<int> doubted_interfaces_;
  std::set<int> interfaces_needing_ipv6_;  // Those that have had an IPv6 next hop.
  std::set<int> interfaces_of_dead_hops_;  // Since their carriers last returned.
  Instant poll_carriers_at_{};
  Instant poll_ipv6_at_{};
  LinkdownSettings linkdown_;
  bool are_settings_stale_ = true;
  std::map<std::uint32_t, NextHopObject> objects_;
  std::map<std::uint32_t, Outcome> object_outcomes_;
  std::set<int> interfaces_of_objects_;
  bool are_objects_stale_ = true;

  absl::btree_map<DumpPosition, KernelRoutes> routes_;
  absl::btree_set<std::pair<Via, DumpPosition>> users_;
  absl::btree_set<std::pair<Instant, DumpPosition>> endings_;
  std::map<std::uint32_t, std::size_t> preferred_sources_;  // How many routes have each.
  bool saw_lifetime_ = false;                               // Since the last check.

  std::vector<DumpPosition> touched_;
};

}  // namespace plantain
