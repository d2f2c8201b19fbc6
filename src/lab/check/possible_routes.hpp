// Whether a hop can have been on a default route. Where a router's traces do not say what it had heard, each
// link gets the lowest and the highest cost that it can lately have had in anyone's view.
#pragma once

#include <map>

#include "lab/check/heard_views.hpp"

namespace plantain {

// Any thread may ask.
class PossibleViews {
 public:
  struct Costs {
    std::vector<bool> is_informed;  // By router. Nothing is known of the others' views.
    CostRanges by_link;
  };

  PossibleViews(const Evidence& evidence, const Advertised& advertised)
      : evidence_(evidence), advertised_(advertised), heard_(evidence, advertised) {}

  const HeardViews& heard() const { return heard_; }
  // From `from` to `to`, among the routers that had long been joined to `member`.
  Costs costs_around(RouterIndex member, Duration from, Duration to) const;

 private:
  std::vector<bool> joined_throughout(RouterIndex member, Duration from, Duration to) const;
  CostRange true_range(LinkEnd end, Duration from, Duration to) const;

  const Evidence& evidence_;
  const Advertised& advertised_;
  HeardViews heard_;
};

// For one thread.
class PossibleRoutes {
 public:
  PossibleRoutes(const Evidence& evidence, const PossibleViews& views)
      : topology_(evidence.topology), max_mixtures_(evidence.options.max_mixtures), views_(views) {}

  // Nothing if the search gave up.
  std::optional<bool> allows(const Hop& hop, RouterIndex destination);
  // Whether the hop took a member of the bundle that this port names, with the same tags and risk groups.
  bool takes_bundle(const Hop& hop, PortNumber named);

 private:
  // One router's own view, or else anyone's in a step of time.
  struct Question {
    std::optional<HeardViews::Period> heard;
    std::int64_t step = 0;
    RouterIndex destination = 0;

    auto operator<=>(const Question&) const = default;
  };
  struct Answers {
    std::vector<bool> is_informed;
    std::vector<PortNumber> at_lowest;  // By router, like the next. Most hops take one of the two.
    std::vector<PortNumber> at_highest;
    std::map<LinkEnd, std::optional<bool>> searched;
  };

  Question question_of(const Hop& hop, RouterIndex destination) const;
  PossibleViews::Costs costs_for(const Question& question) const;

  const Topology& topology_;
  int max_mixtures_;
  const PossibleViews& views_;
  std::map<Question, Answers> known_;
  std::map<std::tuple<Question, LinkIndex, LinkIndex>, bool> bundled_;
};

}  // namespace plantain
