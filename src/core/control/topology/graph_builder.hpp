// Turns the link-state database into a graph (rules T1 and T2).
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <vector>

#include "common/base/time.hpp"
#include "core/control/topology/false_alarm_monitor.hpp"
#include "core/control/topology/spacer.hpp"
#include "core/linkstate/lsdb.hpp"
#include "core/routing/graph.hpp"

namespace plantain {

class GraphBuilder {
 public:
  // When a change of shape is taken in.
  enum class Pace : std::uint8_t { kLater, kSpaced, kAtOnce };

  GraphBuilder(RouterId self, const Lsdb& database, Instant now);

  // The database stored this part, which holds links.
  void read(AdvertKey key, Instant now);
  // The same for a part for prefixes, which may hold notes instead.
  void read_labels(AdvertKey key);
  // Null if nothing has changed since the last call. `slowness` is 1 unless this router has been late.
  GraphPtr take_graph(Instant now, double slowness = 1, Pace pace = Pace::kSpaced);

  // The edges whose alarm came and went between two graphs (rule R10). Call it after take_graph().
  std::vector<EdgeIndex> take_missed_alarms() { return std::exchange(missed_alarms_, {}); }

  std::vector<RouterId> routers_without(std::uint32_t feature) const;
  FalseAlarmMonitor& alarms() { return alarms_; }
  bool is_idle() const { return !needs_reshape_; }

 private:
  // What the router at the start of an edge says about it.
  struct Listing {
    std::uint32_t cost = 0;  // Zero: not listed.
    LinkCondition condition{};
    std::uint8_t alarms = 0;
    bool standby = false;

    bool operator==(const Listing&) const = default;
  };

  // Appends the edges whose price may have changed to `relisted`.
  void list(NodeIndex node, const Advert& advert, Instant now, std::vector<EdgeIndex>* relisted = nullptr);
  void watch_alarm(EdgeIndex edge, const Listing& next, Instant now);
  Cost price(EdgeIndex edge) const;
  void reprice_link(EdgeIndex out);
  void read_accusations(const Advert& first_part);
  void read_features(const Advert& first_part);
  StatedLabels all_labels() const;
  void reshape(Instant now);
  bool is_catching_up(Instant now, double slowness);

  RouterId self_;
  const Lsdb& database_;
  Graph graph_;
  std::vector<Listing> listings_;                              // By edge.
  std::vector<bool> drained_;                                  // By node.
  absl::btree_map<RouterId, std::uint32_t> missing_features_;  // Of the routers that miss any.
  std::array<int, 32> routers_missing_{};                      // By feature.
  absl::btree_map<AdvertKey, StatedLabels> labels_;            // Of the parts that have any.
  absl::btree_set<RouterId> lost_;                             // As the edges are priced.
  absl::btree_map<RouterId, Sequence> last_accused_;
  FalseAlarmMonitor alarms_;
  std::vector<EdgeIndex> missed_alarms_;
  bool changed_ = false;
  bool needs_reshape_ = false;
  Spacer reshapes_;
  std::size_t reads_ = 0;  // While a reshape was needed, since one was last considered.
  Instant catching_up_until_{};
  Instant lull_at_{};  // Unless another new link is heard of first.
};

}  // namespace plantain
