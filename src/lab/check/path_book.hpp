// Gives a number to each different path that one source's packets took.
#pragma once

#include <unordered_map>

#include "lab/check/journeys.hpp"

namespace plantain {

using PathNumber = std::uint32_t;

class PathBook {
 public:
  // Of the links that the journey is known to have taken from its ingress.
  PathNumber number_of(const Journey& journey) {
    scratch_.clear();
    for (const Hop& hop : std::span(journey.hops).first(journey.joined)) {
      if (hop.forwards()) scratch_.push_back(hop.link);
    }
    const auto [entry, is_new] = numbers_.try_emplace(scratch_, paths_.size());
    if (is_new) paths_.push_back(&entry->first);
    return entry->second;
  }

  const LinkPath& operator[](PathNumber number) const { return *paths_[number]; }

  // `uses` maps path numbers to anything.
  template <typename Map>
  bool has_disjoint_pair(const Map& uses) const {
    return has_pair(uses, [](const LinkPath& a, const LinkPath& b) { return share_no_link(a, b); });
  }

  template <typename Map, typename AreApart>
  bool has_pair(const Map& uses, const AreApart& are_apart) const {
    for (auto one = uses.begin(); one != uses.end(); ++one) {
      for (auto other = uses.begin(); other != one; ++other) {
        if (are_apart((*this)[one->first], (*this)[other->first])) return true;
      }
    }
    return false;
  }

 private:
  struct Hash {
    std::size_t operator()(const LinkPath& path) const {
      std::size_t hash = 0;
      for (const LinkIndex link : path) hash = (hash + link + 1) * 0x9E37'79B9'7F4A'7C15;
      return hash;
    }
  };

  std::unordered_map<LinkPath, PathNumber, Hash> numbers_;
  std::vector<const LinkPath*> paths_;
  LinkPath scratch_;
};

}  // namespace plantain
