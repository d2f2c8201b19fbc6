#include "core/control/route_keeper.hpp"

namespace plantain {
namespace {

// Under churn the next change comes sooner, so forgetting costs no table of its own.
constexpr Duration kLongestUnreviewed = 2s;

}  // namespace

void RouteKeeper::follow(const GraphShape& shape, const RouteTree& tree, Duration memory, Instant now) {
  auto routes = std::make_shared<RouteTable>(raw(shape.id_of(shape.node_count() - 1)) + 1);
  recent_until_.resize(routes->size());
  due_ = kNever;
  for (std::size_t node = 0; node < shape.node_count(); ++node) {
    const TreeNode& present = tree[node];
    if (present.first_port == PortNumber::kNone) continue;
    const std::size_t id = raw(shape.id_of(node));
    const DefaultRoute old = id < table_->size() ? (*table_)[id] : DefaultRoute{};
    const bool moves = old.port != present.first_port;
    if (moves) recent_until_[id] = old.port == PortNumber::kNone ? now : now + memory;
    const bool has_just_moved = now < recent_until_[id];
    if (has_just_moved) due_ = now + kLongestUnreviewed;
    const RouterId via = present.hops > 1 ? shape.id_of(shape.edges()[present.parent].from) : RouterId::kNone;
    (*routes)[id] = {.port = present.first_port,
                     .previous_port = moves ? old.port : old.previous_port,
                     .has_just_moved = has_just_moved,
                     .via = via,
                     .distance = static_cast<float>(present.distance)};
  }
  table_ = std::move(routes);
}

}  // namespace plantain
