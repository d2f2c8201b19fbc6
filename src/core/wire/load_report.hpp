// What a router floods about those of its links that are nearly full. It has a part of the router's
// advertisements to itself, so it changes no link and no route.
#pragma once

#include <vector>

#include "core/wire/advert.hpp"

namespace plantain {

struct LinkPrice {
  static constexpr double kStepsPerUnit = 64;

  PortNumber port{};
  std::uint8_t fullness_percent = 0;  // What the link was offered when the price was set. For operators.
  std::uint16_t steps = 0;

  // One unit asks sources to keep 1/e of the flows that they can move on the link.
  double price() const { return steps / kStepsPerUnit; }
  bool operator==(const LinkPrice&) const = default;
};

using LoadReport = std::vector<LinkPrice>;

// The content of kLoadPart.
AdvertContent encode_load_report(const LoadReport& report);
LoadReport decode_load_report(const AdvertContent& content);

}  // namespace plantain
