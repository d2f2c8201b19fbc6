#include "core/paths/member_choice.hpp"

#include <algorithm>
#include <map>

#include "common/base/mixing.hpp"
#include "core/routing/bundle.hpp"

namespace plantain {
namespace {

class Dealer {
 public:
  Dealer(const Graph& graph, EdgeSpan path)
      : graph_(graph),
        seed_(std::uint64_t{raw(graph.shape->near_end(path.front()).router)} << 48 |
              std::uint64_t{raw(graph.shape->far_end(path.back()).router)} << 32) {}

  EdgePath deal(EdgePath path) {
    for (EdgeIndex& edge : path) {
      if (Turns* turns = turns_of(edge)) edge = turns->members[turns->taken++ % turns->members.size()];
    }
    return path;
  }

  bool leaves_a_member_unused(EdgeSpan path) {
    return std::ranges::any_of(path, [&](EdgeIndex edge) {
      const Turns* turns = turns_of(edge);
      return turns != nullptr && turns->taken < turns->members.size();
    });
  }

 private:
  struct Turns {
    Bundle members;
    std::size_t taken = 0;
  };

  // Null where there is no choice.
  Turns* turns_of(EdgeIndex edge) {
    if (joins_legacy_routers(graph_, edge)) return nullptr;
    Bundle members = bundle_of(graph_, edge, Members::kWithSameLabels);
    if (members.size() == 1) return nullptr;
    const EdgeIndex name = members.front();
    std::ranges::sort(members, {}, [&](EdgeIndex member) {
      const auto [router, port] = graph_.shape->near_end(member);
      return mixed(seed_ | std::uint64_t{raw(router)} << 8 | raw(port));
    });
    return &turns_.try_emplace(name, Turns{std::move(members)}).first->second;
  }

  const Graph& graph_;
  std::uint64_t seed_;
  std::map<EdgeIndex, Turns> turns_;
};

}  // namespace

void deal_members(const Graph& graph, std::size_t most_paths, std::vector<EdgePath>& paths) {
  const GraphShape& shape = *graph.shape;
  const auto has_twin = [&](EdgeIndex edge) { return shape.has_twin(edge); };
  if (std::ranges::none_of(paths, [&](EdgeSpan path) { return std::ranges::any_of(path, has_twin); })) return;
  Dealer dealer(graph, paths.front());
  std::vector<EdgePath> dealt;
  const auto add = [&](const EdgePath& path) {
    if (EdgePath own = dealer.deal(path); std::ranges::count(dealt, own) == 0)
      dealt.push_back(std::move(own));
  };
  std::ranges::for_each(paths, add);
  const EdgePath& shortest =
      *std::ranges::min_element(paths, {}, [&](EdgeSpan path) { return clean_cost(graph, path); });
  while (dealt.size() < most_paths && dealer.leaves_a_member_unused(shortest)) add(shortest);
  // A pair may cross a bundle both ways.
  const bool loses_pair = paths.size() > 1 && !share_link(shape, paths[0], paths[1]) &&
                          (dealt.size() < 2 || share_link(shape, dealt[0], dealt[1]));
  if (!loses_pair) paths = std::move(dealt);
}

}  // namespace plantain
