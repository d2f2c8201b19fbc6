// Gives each circuit that many prefixes depend on a group, so that one flag withdraws them all (rule R13).
// A circuit that fails and returns gets another number. So whatever others still hold of its last generation
// stays withdrawn, and a flag never has to wait for the prefixes that it concerns.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "core/wire/prefix_groups.hpp"

namespace plantain {

class CircuitGroups {
 public:
  using Circuit = std::int64_t;
  // Fewer than this are withdrawn as quickly one by one.
  static constexpr std::size_t kFewPrefixes = 64;

  CircuitGroups();

  // How many prefixes a further circuit needs. It grows as numbers run out, so that the largest find one.
  std::size_t least_size() const;
  const std::map<Circuit, PrefixGroup>& open() const { return open_; }
  // Null if there are too many.
  std::optional<PrefixGroup> open(Circuit circuit);
  void close(Circuit circuit, bool withdraws);
  // Of the last few that have failed. Older ones have long been withdrawn prefix by prefix too.
  GroupSet withdrawn() const;

 private:
  std::map<Circuit, PrefixGroup> open_;
  // Oldest first.
  std::deque<PrefixGroup> withdrawn_;
  std::deque<PrefixGroup> free_;
};

}  // namespace plantain
