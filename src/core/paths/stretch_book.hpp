// The legacy stretches in a router's paths, each held once, and whether each is still the default
// route in each of the two views. A change rechecks only the stretches that it could have affected.
//
// A cheaper edge anywhere can break a stretch, and ruling that out takes a search. But nearly every such
// change is a repair, which only returns an edge to a cost it had before. So stretches are also judged on
// the floor: the graph of each edge's lowest cost so far. One that is the default route there, and whose
// own edges are at their floor, is firm: it is the default route whatever happens above the floor.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <optional>
#include <vector>

#include "core/paths/ball.hpp"
#include "core/paths/graph_change.hpp"

namespace plantain {

enum View : std::uint8_t { kLatest, kSettled };
inline constexpr std::array kViews{kLatest, kSettled};
using Views = std::array<GraphPtr, kViews.size()>;
using ViewChanges = std::array<std::vector<EdgeIndex>, kViews.size()>;

class StretchBook {
 public:
  using Id = std::uint32_t;
  using Flip = std::pair<Id, View>;

  // Call judge_new() before anything else but acquire() and release().
  Id acquire(EdgeSpan edges);
  void release(Id id);
  // `carried_in`, if not null, is a graph in which every new stretch is known to be a default route.
  void judge_new(const Views& views, const Graph* carried_in);

  EdgeSpan edges_of(Id id) const { return stretches_[id].edges; }
  bool is_carried(Id id, View view) const { return verdicts_[view][id].is_carried(); }

  // Each of these returns the stretches that it found broken or mended.
  // Follows a change to the costs of `changed`.
  std::vector<Flip> follow(const Views& before, const Views& after, const ViewChanges& changed);
  // `renumber` keeps every stretch that is still held, and `views` are in the new shape.
  std::vector<Flip> renumber(const Renumbering& renumber, const Views& views);

 private:
  using Layer = std::size_t;  // A view, or the floor.
  static constexpr Layer kFloor = kViews.size();

  using FewEdges = absl::InlinedVector<EdgeIndex, 6>;

  struct Stretch {
    FewEdges edges;
    FewEdges
        rivals;  // The edges of the routes that have beaten it, since it was last carried in every layer.
    std::uint32_t users = 0;
  };

  struct SweepVerdict {
    // A Bloom filter of its own edges and, if it is not carried, those of the route that beats it.
    // While those stay as they are, only a cheaper edge elsewhere can change the verdict. 0 if not held.
    std::uint64_t watched = 0;
    std::uint32_t cost = 0;  // 0 unless it is carried. kMaxHops clean edges fit.
    NodeIndex first = 0;
    NodeIndex last = 0;

    bool is_carried() const { return cost != 0; }
  };

  SweepVerdict if_carried(const Graph& graph, Id id) const;
  void judge(Id id, Layer layer, const Graph& graph);
  void follow_layer(std::span<const Id> ids, Layer layer, const Graph& before, const Graph& after,
                    EdgeSpan changed);
  void follow_floor(std::span<const Id> ids, const Views& views, const ViewChanges& changed);
  void add_suspects(std::span<const Id> ids, Layer layer, const Graph& graph, EdgeIndex cheaper,
                    std::vector<Id>& suspects);
  bool is_firm(Id id, Layer layer) const;
  std::vector<Id> held() const;
  void watch(EdgeIndex edge);
  // Those whose verdict the change may alter.
  std::vector<Id> concerned_by(const Views& views, const ViewChanges& changed);

  std::vector<Stretch> stretches_;
  std::array<std::vector<SweepVerdict>, kFloor + 1> verdicts_;
  absl::btree_multimap<std::uint32_t, Id> ids_;  // By the hash of the edges.
  std::vector<Id> free_;
  std::vector<Id> new_;
  GraphPtr floor_;  // No dearer than either view. Null until the first stretch.
  std::vector<Flip> flipped_;
  std::vector<bool> was_watched_;  // By edge: it has been a stretch's or a rival's.
  std::optional<std::vector<Id>>
      infirm_;  // Carried but not firm in some view. Null if that may have changed.
  Ball to_centre_;
  Ball from_centre_;
};

}  // namespace plantain
