// What a router floods about how its bundles share flows (rule T14), so that any router can tell a flow's
// member. It travels in the load part, so it changes no link and no default route.
#pragma once

#include <vector>

#include "core/wire/advert.hpp"

namespace plantain {

struct MemberWeight {
  static constexpr double kStepsPerHalving = 16;

  PortNumber port{};
  std::uint8_t steps = 0;  // Below the heaviest of its bundle.

  bool operator==(const MemberWeight&) const = default;
};

// Of the members that are not the heaviest.
using MemberWeights = std::vector<MemberWeight>;

// Up to 1.
double weight_of(PortNumber port, const MemberWeights& weights);

// It adds nothing if there are none, or `content` has no room for them.
void add_member_weights(AdvertContent& content, const MemberWeights& weights);
MemberWeights decode_member_weights(const AdvertContent& content);

}  // namespace plantain
