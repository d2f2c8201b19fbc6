// Holds one class's paths to every router, on the control thread (rules C2 to C4). A change strikes broken
// ones out at once, so that the spare takes over. The plan also knows what the lightest way to each router
// would weigh if all routers were upgraded. That tells it which egresses are worth a search, and after the
// search, where the class cannot be honoured.
#pragma once

#include "core/forward/class_table.hpp"
#include "core/paths/held_path.hpp"
#include "core/policy/class_weights.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {

class ClassPlan {
 public:
  struct Found {
    NodeIndex egress = 0;
    std::vector<EdgePath> paths;  // The best first.
  };

  ClassPlan(RouterId self, ClassSettings settings) : self_(self), settings_(std::move(settings)) {}

  // Returns whether links or delays have changed. The views hold this router.
  bool follow(const Views& views, const LinkDelays& delays);
  // Call it last. The same pointer until a route changes.
  const std::shared_ptr<const RoutedClass::Routes>& publish(const std::shared_ptr<const PathTable>& ordinary);

  void want_all_searched();
  bool wants_search() const { return wants_search_; }
  // The most urgent first.
  std::vector<NodeIndex> begin_search();
  // `found` may leave some out, which are then wanted again.
  void end_search(std::span<const Found> found, const Graph& searched);

  const ClassSettings& settings() const { return settings_; }
  const GraphPtr& graph() const { return context_.views[kLatest]; }
  const std::shared_ptr<const ClassWeights>& weights() const { return weights_; }
  // If not, the default route is always the best, and it is mended before any other.
  bool needs_spares() const { return settings_.paths == PathChoice::kFastest || has_link_to_avoid_; }

 private:
  enum class Search : std::uint8_t { kDone, kWanted, kOut };

  struct Standing {
    Weight weight = kUnusable;  // In the latest view, if the path is carriable there.
    bool is_usable = false;     // It is in the settled view too.
    bool lacks_delay = false;

    bool operator==(const Standing&) const = default;
  };

  struct Path : HeldPath {
    Standing standing;
  };

  // What a search is worth repeating for.
  struct Prospect {
    Weight ideal = kUnusable;
    Weight best = kUnusable;
    std::size_t whole_paths = 0;

    bool operator==(const Prospect&) const = default;
  };

  struct Egress {
    std::vector<Path> paths;
    Prospect prospect;
    Search search = Search::kDone;
    bool is_undecided = false;
    bool is_stale = true;
  };

  void carry_over(const Views& views);
  void follow_costs(const Views& views);
  void reweigh(const LinkDelays& delays);
  void assess(NodeIndex node);
  void want_search(Egress& egress);
  void adopt(const Found& found);
  Path hold(const EdgePath& edges);
  static bool is_in_use(const Path& path, const ClassRoute* route);
  const ClassRoute* published(RouterId egress) const;
  std::vector<const Path*> paths_to_use(const Egress& egress, const ClassRoute* before) const;
  ClassStatus status_of(const Egress& egress, std::span<const Path* const> used) const;
  ClassRoute route_to(NodeIndex node, const PathTable& ordinary) const;
  void allow(const Egress& egress, std::span<const PathInfo> ordinary, std::vector<const Path*>& used,
             ClassRoute& route) const;
  bool is_inert() const { return settings_.paths == PathChoice::kSpread && !has_link_to_avoid_; }

  RouterId self_;
  ClassSettings settings_;
  PathContext context_;
  NodeIndex source_ = 0;
  bool has_link_to_avoid_ = false;
  std::shared_ptr<const ClassWeights> weights_;
  std::uint64_t delays_version_ = 0;
  Graph weighted_;
  RouteTree ideal_;
  std::vector<Egress> egresses_;  // By node. None while the class is inert.
  bool wants_search_ = false;
  bool has_stale_routes_ = false;
  bool has_new_shape_ = false;
  std::shared_ptr<const PathTable> ordinary_;
  std::shared_ptr<const RoutedClass::Routes> routes_;
};

}  // namespace plantain
