#include "core/wire/member_weights.hpp"

#include <algorithm>
#include <cmath>

namespace plantain {
namespace {

constexpr std::uint8_t kWeightItem = 32;

}  // namespace

double weight_of(PortNumber port, const MemberWeights& weights) {
  const auto found = std::ranges::find(weights, port, &MemberWeight::port);
  return found == weights.end() ? 1 : std::exp2(-found->steps / MemberWeight::kStepsPerHalving);
}

void add_member_weights(AdvertContent& content, const MemberWeights& weights) {
  if (weights.empty()) return;
  content.items.push_back({kWeightItem, PortNumber::kNone, {}});
  for (const auto [port, steps] : weights) append(content.items.back().value, port, steps);
  if (Advert({.part = kLoadPart}, {}, content).bytes().size() > kMaxAdvertSize) content.items.pop_back();
}

MemberWeights decode_member_weights(const AdvertContent& content) {
  const auto item = std::ranges::find(content.items, kWeightItem, &AdvertItem::type);
  if (item == content.items.end()) return {};
  MemberWeights weights;
  for (ByteReader reader(item->value); !reader.at_end();) {
    const MemberWeight weight{reader.read<PortNumber>(), reader.read<std::uint8_t>()};
    if (!reader.ok()) break;
    weights.push_back(weight);
  }
  return weights;
}

}  // namespace plantain
