// The latest changes anywhere in the network, found by comparing each advertisement with the one that it
// replaces. Nothing is flooded for it, so it works as well beside older routers. It has no clock and never
// asks to be woken. One thread calls it.
#pragma once

#include <absl/container/btree_set.h>

#include <boost/circular_buffer.hpp>

#include "core/forward/forwarding_table.hpp"
#include "core/linkstate/lsdb.hpp"
#include "core/routing/graph.hpp"
#include "daemon/history/event.hpp"
#include "daemon/history/prefix_tally.hpp"

namespace plantain {

class History {
 public:
  static constexpr std::size_t kMostEvents = 16'384;

  History(RouterId self, Instant now);

  // `database` has yet to store it. `installed` is the view that routes are computed on.
  void read(const Advert& advert, const Lsdb& database, const Graph& installed, Instant now);
  // Gives the cause of what this router advertises next.
  void note_port(const LinkChanged& change) { causes_[raw(change.port)] = change.cause; }
  void note(RouterNews::Kind kind, Instant now) { add(RouterNews{self_, kind}, now); }
  // For each table that is published.
  void note_table(const ForwardingTable& table, const Graph& installed, Instant now);
  // A change that moves no route is installed with no new table.
  void note_installed(const Graph& installed, Instant now);
  // Those since the last call, which is made at least every second.
  void note_losses(std::uint64_t dropped, std::uint64_t downgraded, Instant now);
  // Returns what it has found of routers that were lost or regained. Cheap enough to call at every turn.
  std::vector<ReachNews> advance(Instant now);

  // The latest, roughly in order: some are added a little after their time.
  std::vector<NetworkEvent> since(Instant time, std::size_t most) const;
  // Instant::min() while it has them all.
  Instant forgotten_before() const {
    return added_ > events_.size() ? events_.front().heard : Instant::min();
  }

 private:
  struct Source {
    const Advert& held;
    const Advert& advert;
    const Lsdb& database;
    const Graph& installed;
    Instant now;
  };
  // An event counts as installed once one link that it concerns has another cost.
  struct Awaited {
    std::uint64_t number;
    Address link;
    Cost cost;
    Instant heard;
  };

  void add(NetworkEvent::News news, Instant heard);
  void await(Address link, const Source& source);
  bool begins_new_life(const Advert& advert);
  bool is_just_back(RouterId router, Instant now) const;
  void read_router(const Source& source);
  void read_links(const Source& source);
  void read_link(const std::optional<AdvertLink>& was, const std::optional<AdvertLink>& is,
                 const Source& source);
  void read_load(const Advert& advert, const Lsdb& database, Instant now);
  bool hides_a_change(const RouteTable& next) const;
  void compare_reach();

  RouterId self_;
  boost::circular_buffer<NetworkEvent> events_{kMostEvents};
  std::uint64_t added_ = 0;
  std::vector<Awaited> awaited_;
  PrefixTally prefixes_;
  std::array<LinkCause, kPortSlots> causes_{};
  std::vector<Sequence> sequences_;  // By router id: the highest heard.
  absl::btree_set<Address> full_links_;
  Instant losses_noted_{};

  std::shared_ptr<const PrefixTable> prefix_table_;
  std::shared_ptr<const RouteTable> routes_;
  Instant routes_changed_ = kNever;  // Since they were last compared.
  Instant next_comparison_{};
  std::vector<ReachNews> untold_;  // By advance().
  enum class Reach : std::uint8_t { kNotYet, kReached, kLost };
  std::vector<Reach> reach_;                    // By router id.
  absl::btree_map<RouterId, Instant> returns_;  // The latest, from a restart or a partition.
  bool has_joined_ = false;
};

}  // namespace plantain
