#include "sim/load/drawn_stories.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "lab/sim/draws.hpp"

namespace plantain::sim {
namespace {

constexpr RouterIndex kSource = 0;
constexpr RouterIndex kOwner = 1;
// Of a way's rate. Traffic that needs more is not said to have room.
constexpr double kFullest = 0.8;
// Repair mends all of this.
constexpr double kSlightLoss = 0.03;

// And all of this, in the room that it leaves.
constexpr double kHiddenLoss = 0.15;

enum class Breadth : std::uint8_t { kNarrow, kWide, kHarsh };

// Two or three ways lead from the source to an owner, in order of cost. Only in a wide story may they share a
// link.
class Author {
 public:
  Author(Random& random, Breadth breadth)
      : random_(random),
        is_wide_(breadth >= Breadth::kWide),
        traffic_(random.chance(0.1) ? between(20, 30) : between(3, 8)) {
    story_.modes = {draw_mode(), draw_mode()};
    story_.demands = {{kSource, {kOwner}}};
    const double stated_share = one_of(random_, {0.0, 0.6, 1.0, 1.0});
    const std::size_t ways = 2 + random_.below(2);
    while (ways_.size() < ways) add_way(stated_share);
    if (is_wide_ && random_.chance(0.35)) add_class();
    if (random_.chance(0.2)) {
      surge(true);
    } else {
      start_traffic();
      // It has seen the first way carry all of it.
      for (const LinkIndex link : ways_[0]) lines_[link].is_known |= story_.modes[kSource] == Mode::kLegacy;
    }
    for (std::uint64_t left = random_.below(5) + (is_wide_ ? 2 : 0); left > 0; --left) {
      wait(3s, 6s);
      if (breadth == Breadth::kHarsh && random_.chance(0.35)) {
        (this->*one_of(random_, {&Author::starve, &Author::starve, &Author::spoil_unseen}))();
        continue;
      }
      if (is_wide_ && random_.chance(0.3)) {
        (this->*one_of(random_, {&Author::flap, &Author::flap, &Author::cut, &Author::drain}))();
        continue;
      }
      (this->*one_of(random_,
                     {&Author::shrink, &Author::shrink, &Author::spoil, &Author::mend, &Author::pass_surge,
                      &Author::pass_surge, &Author::overload_backwards, &Author::restart}))();
    }
  }

  const LoadStory& story() const { return story_; }

  // Default routes can pass over a way that is faulty, but not one that is only thin. An upgraded source can
  // also share its traffic among the ways to one owner.
  bool has_room() const {
    double shared = 0;
    bool can_be_default = true;
    for (const std::vector<LinkIndex>& way : ways_) {
      double rate = 1e9;
      bool is_lossy = false;
      bool is_faulty = false;
      for (const LinkIndex link : way) {
        const Line& line = lines_[link];
        const bool is_out =
            line.is_cut || drained_ == story_.links[link].b || starved_ == story_.links[link].b;
        const double share = line.loss > kHiddenLoss || is_out ? 0 : line.loss > kSlightLoss ? 0.7 : 1;
        rate = std::min(rate, share * line.mbps);
        is_lossy |= line.loss > 0;
        is_faulty |= is_out || line.loss > 0 || (line.is_known && line.mbps < story_.links[link].mbps);
      }
      if (can_be_default && fits(rate)) return true;
      can_be_default &= is_faulty;
      const bool is_branch = std::ranges::count(branches_, way.back()) > 0;
      shared += is_lossy || is_branch ? 0 : rate;
    }
    return story_.modes[kSource] == Mode::kMultipath && story_.demands[0].owners.size() == 1 && fits(shared);
  }

 private:
  struct Line {
    double mbps = 0;
    bool is_known = false;  // Its router can tell when it has shrunk.
    double loss = 0;
    bool is_cut = false;
  };

  bool fits(double mbps) const { return kWireFactor * traffic_ <= kFullest * mbps; }
  double between(double low, double high) { return low + (high - low) * random_.fraction(); }
  Mode draw_mode() { return random_.chance(0.4) ? Mode::kMultipath : Mode::kLegacy; }
  void wait(Duration least, Duration most) { now_ += random_.between(least, most); }
  void act(const auto& action) { story_.steps.push_back({now_, action}); }
  void start_traffic() { act(LoadStory::Offer{0, traffic_}); }

  void add_way(double stated_share) {
    const auto cost = static_cast<std::uint32_t>(20 + 2 * ways_.size());
    const double narrowest =
        traffic_ * (ways_.empty() ? one_of(random_, {0.8, 2.5, 2.5, 12.0})
                                  : one_of(random_, {0.04, 0.6, 0.8, 1.05, 1.5, 1.5, 2.5}));
    const auto add_link = [&](RouterIndex a, RouterIndex b, double mbps, std::uint32_t its_cost) {
      ways_.back().push_back(story_.links.size());
      story_.links.push_back({a, b, std::max(mbps, 1.0), random_.chance(stated_share), its_cost,
                              one_of(random_, {2ms, 2ms, 10ms, 40ms})});
      lines_.push_back({story_.links.back().mbps, story_.links.back().is_stated});
    };
    const bool has_own_owner = !ways_.empty() && random_.chance(0.15);
    if (is_wide_ && !ways_.empty() && ways_.back().size() == 2 && random_.chance(0.5)) {
      const LinkIndex trunk = ways_.back().front();
      ways_.push_back({trunk});
      branches_.push_back(story_.links.size());
      return add_link(story_.links[trunk].b, kOwner, narrowest, cost - story_.links[trunk].cost);
    }
    ways_.emplace_back();
    if (!has_own_owner && random_.chance(0.5)) return add_link(kSource, kOwner, narrowest, cost);
    const RouterIndex added = story_.modes.size();
    story_.modes.push_back(draw_mode());
    if (has_own_owner) {
      story_.demands[0].owners.push_back(added);
      return add_link(kSource, added, narrowest, cost);
    }
    const bool is_first_narrow = random_.chance(0.5);
    add_link(kSource, added, is_first_narrow ? narrowest : 100, cost / 2);
    add_link(added, kOwner, is_first_narrow ? 100 : narrowest, cost / 2);
  }

  // Faults mostly strike where they matter: on the first way that has none yet.
  LinkIndex link_to_strike() {
    const auto is_sound = [this](const std::vector<LinkIndex>& way) {
      return std::ranges::all_of(way, [this](LinkIndex link) {
        return lines_[link].loss == 0 && lines_[link].mbps == story_.links[link].mbps;
      });
    };
    const auto sound = std::ranges::find_if(ways_, is_sound);
    return pick(random_, sound != ways_.end() && random_.chance(0.7) ? *sound : pick(random_, ways_));
  }

  void shrink() {
    const LinkIndex link = link_to_strike();
    const double mbps = std::min(traffic_, story_.links[link].mbps) * between(0.3, 0.7);
    if (mbps >= 1) act(LoadStory::SetRate{link, lines_[link].mbps = mbps});
  }
  void spoil() {
    const LinkIndex link = link_to_strike();
    act(LoadStory::SetLoss{link, lines_[link].loss = one_of(random_, {kSlightLoss, kSlightLoss, 0.4})});
  }
  void spoil_unseen() {
    const LinkIndex link = link_to_strike();
    act(LoadStory::SetLoss{link, lines_[link].loss = kHiddenLoss});
  }
  // Or ends that.
  void starve() {
    if (starved_) return act(LoadStory::Starve{*std::exchange(starved_, std::nullopt)});
    const auto way = std::ranges::find(ways_, 2U, &std::vector<LinkIndex>::size);
    if (way == ways_.end()) return;
    act(LoadStory::Starve{starved_.emplace(story_.links[way->front()].b),
                          std::max(2.0, traffic_ * between(0.3, 0.8))});
  }
  void mend() {
    const LinkIndex link = random_.below(lines_.size());
    act(LoadStory::SetRate{link, lines_[link].mbps = story_.links[link].mbps});
    act(LoadStory::SetLoss{link, lines_[link].loss = 0});
  }
  void set_cut(LinkIndex link, bool is_cut) { act(LoadStory::SetCut{link, lines_[link].is_cut = is_cut}); }
  void cut() { set_cut(link_to_strike(), true); }
  void flap() {
    const LinkIndex link = link_to_strike();
    for (std::uint64_t left = 1 + random_.below(3); left > 0; --left) {
      set_cut(link, true);
      wait(100ms, 2s);
      set_cut(link, false);
      if (left > 1) wait(300ms, 2s);
    }
  }
  // Or ends the drain.
  void drain() {
    if (drained_) return act(LoadStory::SetDrain{*std::exchange(drained_, std::nullopt), false});
    const std::vector<LinkIndex>& way = pick(random_, ways_);
    if (way.size() == 2) act(LoadStory::SetDrain{drained_.emplace(story_.links[way.front()].b)});
  }
  void add_class() {
    const auto dscp = one_of<std::uint8_t>(random_, {46, 34, 4});
    story_.demands[0].dscp = dscp;
    story_.classes = {
        {{dscp}, one_of(random_, {PathChoice::kShortest, PathChoice::kFastest, PathChoice::kSpread})}};
  }
  void restart() { act(LoadStory::Restart{random_.below(story_.modes.size())}); }

  // The narrowest link of a way.
  const LoadStory::Link& link_to_fill() {
    return story_.links[std::ranges::min(pick(random_, ways_), {},
                                         [this](LinkIndex link) { return lines_[link].mbps; })];
  }
  std::size_t overload(RouterIndex from, RouterIndex to, double mbps) {
    story_.demands.push_back({from, {to}});
    act(LoadStory::Offer{story_.demands.size() - 1, std::min(mbps * between(1.3, 3), 30.0)});
    return story_.demands.size() - 1;
  }
  void pass_surge() { surge(false); }
  void surge(bool starts_traffic) {
    const LoadStory::Link& link = link_to_fill();
    const Duration began = now_;
    const bool is_tcp = random_.chance(0.25) && link.mbps < 30;
    const std::size_t demand = is_tcp ? 0 : overload(link.a, link.b, link.mbps);
    wait(1s, 4s);
    if (starts_traffic) {
      start_traffic();
      wait(1s, 5s);
    }
    if (is_tcp) story_.transfers.push_back({{link.a, link.b}, 4, began, now_});
    act(LoadStory::Offer{demand, is_tcp ? traffic_ : 0});
  }
  // It lasts. From a legacy router it stays on its link, which the first demand crosses only the other way.
  void overload_backwards() {
    const LoadStory::Link& link = link_to_fill();
    if (story_.modes[link.b] == Mode::kLegacy) overload(link.b, link.a, link.mbps);
  }

  Random& random_;
  bool is_wide_;
  double traffic_;
  LoadStory story_;
  std::vector<std::vector<LinkIndex>> ways_;
  std::vector<Line> lines_;          // By link, as they are now.
  std::vector<LinkIndex> branches_;  // The last links of ways that begin as another does.
  std::optional<RouterIndex> drained_;
  std::optional<RouterIndex> starved_;
  Duration now_{};
};

LoadStory draw(std::uint64_t seed, Breadth breadth) {
  Random random(seed);
  for (;;) {
    const Author author(random, breadth);
    if (!author.has_room()) continue;
    LoadStory story = author.story();
    story.seed = seed;
    return story;
  }
}

}  // namespace

LoadStory draw_story_with_room(std::uint64_t seed) { return draw(seed, Breadth::kNarrow); }
LoadStory draw_wide_story(std::uint64_t seed) { return draw(seed, Breadth::kWide); }
LoadStory draw_harsh_story(std::uint64_t seed) { return draw(seed, Breadth::kHarsh); }

}  // namespace plantain::sim
