// Fits a new set of prefixes into a router's advertised parts, a part at a time. A prefix stays in its part
// for as long as it is wanted, so that no router ever misses it in between.
#pragma once

#include <optional>
#include <vector>

#include "core/linkstate/prefix_set.hpp"

namespace plantain {

class PrefixLayout {
 public:
  explicit PrefixLayout(PrefixSet wanted) : wanted_(std::move(wanted)), placed_(wanted_.sorted().size()) {}

  // First, for each part as it stands.
  void note_placed(const std::vector<IpPrefix>& part);
  // Then for each again, and for new ones until all are placed: drops what is unwanted and fills the room.
  void refill(std::vector<IpPrefix>& part);
  bool all_placed() const { return next_ == placed_.size(); }

 private:
  std::optional<std::size_t> position_of(const IpPrefix& prefix) const;

  PrefixSet wanted_;
  std::vector<bool> placed_;
  std::size_t next_ = 0;  // All before this one are placed.
};

}  // namespace plantain
